package baton;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** Names each effect that is sent, in the same way whether or not the code is compiled. */
public final class EffectIds {
  private static final int HASH_BYTES = 8;
  private static final Pattern HEADER_SAFE_KEY = Pattern.compile("[!-~]{1,255}");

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
        + HexFormat.of().formatHex(sha256(entity), 0, HASH_BYTES);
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
    return HexFormat.of().formatHex(sha256(key));
  }

  private static byte[] sha256(String text) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(text.getBytes(StandardCharsets.UTF_8));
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
