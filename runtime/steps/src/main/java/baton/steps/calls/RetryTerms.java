package baton.steps.calls;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.MalformedBytes;
import baton.steps.bytes.SipHash;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.regex.Pattern;

/**
 * What the first call under an ID said beyond its JSON, as the ID's record keeps it. A later call
 * is a retry if it has the same values and contradicts none of that. It may say less, since it may
 * come from another kind of client.
 *
 * <ul>
 *   <li>The first call decides which arrays are sets, and so may come in another order.
 *   <li>A client may give digests of what JSON does not show. Those that both calls have, counted
 *       from the first, must be equal.
 * </ul>
 *
 * <pre>
 * terms = the number of digests, a keyed hash of each, the bits of {@link SetPlaces}
 * </pre>
 *
 * Only the calls of a jar of 0.4.1 or later have terms. They are stored, so their meaning never
 * changes.
 */
public final class RetryTerms {
  private static final Pattern DIGESTS = Pattern.compile("[\\w-]{1,64}(\\.[\\w-]{1,64}){0,3}");

  private RetryTerms() {}

  /** Ends the arguments of a call that has a collection, so that its record names its sets. */
  static void append(ByteWriter call) {
    append(call, "");
  }

  /**
   * Adds a client's digests to a call that has no description or caller yet.
   *
   * @throws BadCall if they are malformed
   */
  public static byte[] withDigests(byte[] call, String digests) {
    if (!DIGESTS.matcher(digests).matches()) {
      throw BadCall.malformed("'digests' must be up to four short words, with dots between them");
    }
    ByteWriter out = new ByteWriter(call.length + digests.length() + 4);
    append(out.writeRaw(call, 0, call.length), digests);
    return out.toByteArray();
  }

  private static void append(ByteWriter call, String digests) {
    call.writeByte(CallBytes.TERMS).writeString(digests);
    call.array()[0] |= CallBytes.MAY_HAVE_TERMS;
  }

  /** Whether a retry of it that names other sets can be recognised only by guessing. */
  public static boolean needsGuesses(byte[] call) {
    return CallBytes.hasCollection(call) && digestsIn(call) == null;
  }

  /** What the record of that call keeps, or null if it has no terms. */
  public static byte[] of(byte[] call, long secretKey) {
    if (!(digestsIn(call) instanceof String[] digests)) {
      return null;
    }
    ByteWriter out = new ByteWriter().writeByte(digests.length);
    Arrays.stream(digests).forEach(digest -> out.writeLong(hashOf(digest, secretKey)));
    BitSet sets = CallBytes.hasCollection(call) ? SetPlaces.of(call) : new BitSet();
    return out.writeBytes(sets.toByteArray()).toByteArray();
  }

  /** Whether the call is a retry of the first, which has that fingerprint and those terms. */
  public static boolean admit(long firstFingerprint, byte[] terms, byte[] call, long secretKey) {
    ByteReader in = new ByteReader(terms);
    String[] digests = digestsIn(call);
    for (int i = 0, count = in.readByte(); i < count; i++) {
      long first = in.readLong();
      if (digests != null && i < digests.length && first != hashOf(digests[i], secretKey)) {
        return false;
      }
    }
    return CallBytes.fingerprint(call, secretKey) == firstFingerprint
        || (CallBytes.hasCollection(call)
            && CallBytes.fingerprint(
                    SetPlaces.impose(BitSet.valueOf(in.readBytes()), call), secretKey)
                == firstFingerprint);
  }

  /** Null if the call has no terms. */
  private static String[] digestsIn(byte[] call) {
    if (call.length == 0 || (call[0] & CallBytes.MAY_HAVE_TERMS) == 0) {
      return null;
    }
    try {
      ByteReader in = CallBytes.afterArguments(call);
      String text = null;
      while (in.skipIf(CallBytes.TERMS)) {
        text = in.readString();
      }
      return text == null ? null : text.isEmpty() ? new String[0] : text.split("\\.", -1);
    } catch (MalformedBytes _) {
      return null; // It will abort when it runs.
    }
  }

  private static long hashOf(String digest, long secretKey) {
    return SipHash.of(secretKey, ~secretKey, digest.getBytes(StandardCharsets.UTF_8));
  }
}
