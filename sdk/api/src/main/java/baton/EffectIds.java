package baton;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** Names each effect that is sent, in the same way whether or not the code is compiled. */
public final class EffectIds {
  private static final int HASH_BYTES = 8;

  private EffectIds() {}

  /**
   * @param count of the entity's earlier sends in the same transaction
   * @param entity as {@code Class/key}
   */
  public static String of(long timeMillis, long position, int count, String entity) {
    try {
      byte[] hash =
          MessageDigest.getInstance("SHA-256").digest(entity.getBytes(StandardCharsets.UTF_8));
      return timeMillis
          + "-"
          + position
          + "-"
          + count
          + "-"
          + HexFormat.of().formatHex(hash, 0, HASH_BYTES);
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
