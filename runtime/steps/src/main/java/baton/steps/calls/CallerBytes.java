package baton.steps.calls;

import baton.Caller;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.TreeMap;

/**
 * The end of a call that a signed-in user has sent: the subject, and then a name and a value for
 * each value of each claim. It is logged with the call, so a replay needs no issuer.
 */
public final class CallerBytes {
  private static final int BYTES_IN_AN_UNDATED_ID = 16;

  private CallerBytes() {}

  /** What a user's request is known by. Stored replies depend on this, so it must never change. */
  public static byte[] hashOf(String subject, String requestId) {
    byte[] both = new ByteWriter().writeString(subject).writeString(requestId).toByteArray();
    try {
      return MessageDigest.getInstance("SHA-256").digest(both);
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  public static String undatedId(byte[] hash) {
    return "user-" + HexFormat.of().formatHex(hash, 0, BYTES_IN_AN_UNDATED_ID);
  }

  public static byte[] of(Caller caller) {
    ByteWriter out = new ByteWriter().writeString(caller.subject());
    new TreeMap<>(caller.claims())
        .forEach((name, values) -> values.forEach(each -> out.writeString(name).writeString(each)));
    return out.toByteArray();
  }

  /** The subject, and then names and values in turn. */
  public static String[] textsIn(byte[] caller) {
    List<String> texts = new ArrayList<>();
    for (ByteReader in = new ByteReader(caller); in.hasMore(); ) {
      texts.add(in.readString());
    }
    return texts.toArray(String[]::new);
  }

  /** Nothing may be added to the call afterwards. */
  public static byte[] attach(byte[] call, byte[] caller) {
    ByteWriter out = new ByteWriter(call.length + caller.length + 8);
    out.writeRaw(call, 0, call.length).writeByte(CallBytes.CALLER).writeBytes(caller);
    out.array()[0] |= CallBytes.HAS_CALLER;
    return out.toByteArray();
  }

  /** Returns null if the call has none. */
  public static byte[] in(byte[] call) {
    if (!isIn(call)) {
      return null;
    }
    ByteReader in = CallBytes.afterArguments(call);
    CallBytes.skipTerms(in);
    if (in.skipIf(CallBytes.DESCRIPTION)) {
      in.skipString();
    }
    in.skip(1);
    return in.readBytes();
  }

  /** An internal call begins with the same bit. */
  static boolean isIn(byte[] call) {
    return call.length > 0
        && (call[0] & CallBytes.HAS_CALLER) != 0
        && !InternalCall.isInternal(call);
  }
}
