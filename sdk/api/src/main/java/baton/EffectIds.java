package baton;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** Names each effect that is sent, in the same way whether or not the code is compiled. */
public final class EffectIds {
  private static final int HASH_BYTES = 8;

  /** It has no full stop, which separates the key from the rest of what a signature covers. */
  private static final Pattern HEADER_SAFE_KEY = Pattern.compile("[!-~&&[^.]]{1,255}");

  private EffectIds() {}

  /**
   * @param count of the entity's earlier sends in the same transaction
   * @param entity as {@code Class/key}
   */
  public static String of(long timeMillis, long position, int count, String entity) {
    return timeMillis
        + "-"
        + position
        + "-"
        + count
        + "-"
        + HexFormat.of().formatHex(sha256(entity.getBytes(StandardCharsets.UTF_8)), 0, HASH_BYTES);
  }

  /**
   * The form in which an effect's own key is sent: itself if a header can carry it, and otherwise
   * its SHA-256. Null stays null.
   *
   * @throws IllegalArgumentException if it is blank, since all such effects would count as one
   */
  public static String keyAsSent(String key) {
    if (key == null || HEADER_SAFE_KEY.matcher(key).matches()) {
      return key;
    }
    if (key.isBlank()) {
      throw new IllegalArgumentException("an effect's idempotency key is blank");
    }
    return HexFormat.of().formatHex(sha256(distinctBytesOf(key)));
  }

  /** UTF-8 loses a lone surrogate, so such a key gives its chars after a byte that UTF-8 lacks. */
  private static byte[] distinctBytesOf(String key) {
    if (StandardCharsets.UTF_8.newEncoder().canEncode(key)) {
      return key.getBytes(StandardCharsets.UTF_8);
    }
    ByteBuffer bytes = ByteBuffer.allocate(1 + Character.BYTES * key.length());
    bytes.put((byte) 0xFF).asCharBuffer().put(key);
    return bytes.array();
  }

  private static byte[] sha256(byte[] bytes) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(bytes);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  /** The time of the transaction that sent it. */
  public static long timeMillisOf(String id) {
    return Long.parseLong(id, 0, id.indexOf('-'), 10);
  }

  /** The position of the transaction that sent it. */
  public static long positionOf(String id) {
    int start = id.indexOf('-') + 1;
    return Long.parseLong(id, start, id.indexOf('-', start + 1), 10);
  }
}
