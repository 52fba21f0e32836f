package baton.server.net;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.MalformedBytes;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * The first frame on a connection: the address of the worker that made it, and proof that it can
 * read this cluster's log. That keeps out strays and other clusters. Only TLS keeps out someone who
 * can watch the network.
 */
record Hello(String from) {
  static final int MAX_BYTES = 512;
  private static final int VERSION = 6;
  private static final String ALGORITHM = "HmacSHA256";

  byte[] encode(String to, String clusterKey) {
    ByteWriter out = new ByteWriter().writeByte(VERSION).writeString(from);
    return out.writeBytes(proof(to, clusterKey)).toByteArray();
  }

  static Hello decode(byte[] frame, String to, String clusterKey) {
    ByteReader in = new ByteReader(frame);
    if (in.readByte() != VERSION) {
      throw new MalformedBytes("it speaks another version of the protocol");
    }
    Hello hello = new Hello(in.readString());
    if (!MessageDigest.isEqual(in.readBytes(), hello.proof(to, clusterKey))) {
      throw new MalformedBytes("it is no worker of this cluster");
    }
    return hello;
  }

  private byte[] proof(String to, String clusterKey) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(clusterKey.getBytes(StandardCharsets.UTF_8), ALGORITHM));
      return mac.doFinal((from + " " + to).getBytes(StandardCharsets.UTF_8));
    } catch (GeneralSecurityException impossible) {
      throw new IllegalStateException("Every JDK has " + ALGORITHM, impossible);
    }
  }
}
