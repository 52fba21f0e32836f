package baton.server.net;

import baton.engine.cluster.format.ProtoCodec;
import baton.steps.bytes.MalformedBytes;
import baton.steps.bytes.Tag;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * The first peer message on a connection: the address of the worker that made it, and proof that it
 * can read this cluster's log. That keeps out strays and other clusters. Only TLS keeps out someone
 * who can watch the network.
 */
record Hello(String from) {
  static final int MAX_BYTES = 512;
  private static final String ALGORITHM = "HmacSHA256";
  private static final ProtoCodec<Signed> CODEC = ProtoCodec.of(Signed.class);

  /** Workers of different versions accept each other's. The roster decides who may be a member. */
  private record Signed(@Tag(1) String from, @Tag(2) byte[] proof) {}

  byte[] encode(String to, String clusterKey) {
    return CODEC.encode(new Signed(from, proof(to, clusterKey)));
  }

  static Hello decode(byte[] peerMessage, String to, String clusterKey) {
    Signed signed = CODEC.decode(peerMessage);
    Hello hello = new Hello(signed.from());
    if (!MessageDigest.isEqual(signed.proof(), hello.proof(to, clusterKey))) {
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
