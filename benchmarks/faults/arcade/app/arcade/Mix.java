package arcade;

/**
 * Folds values into a digest that depends on their order, so that one lost or moved effect shows
 * for good.
 */
public final class Mix {
  private Mix() {}

  public static long of(long digest, long value) {
    long mixed = (digest ^ value) * 0x9E3779B97F4A7C15L + 1;
    return mixed ^ (mixed >>> 29);
  }

  public static long of(long digest, String text) {
    return of(digest, text.hashCode());
  }
}
