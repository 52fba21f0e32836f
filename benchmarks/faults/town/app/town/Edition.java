package town;

/** Which deploy this is. editions.py rewrites it for each deploy, and again for the replay. */
public final class Edition {
  public record Stamped(int edition, Object value) {}

  public static int number() {
    return 1; // edition number
  }

  public static Stamped stamp(Object value) {
    return new Stamped(number(), value);
  }

  /** Folds an event into a digest, so that order and edition show. Callers stamp their replies. */
  public static long fold(long digest, long event) {
    return (digest * 31 + event + number()) % 1_000_000_007L;
  }

  /** Baton aborts here by itself, since an entity is left holding what cannot be stored. */
  public static void commitUnstorable() {
    // replay only: throw new IllegalStateException("unstorable");
  }
}
