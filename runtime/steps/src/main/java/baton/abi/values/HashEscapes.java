package baton.abi.values;

/**
 * Notes the classes whose hash codes escape, so that a deploy cannot change them unnoticed. A hash
 * code that one of Baton's own tables asks for does not escape, since those are rehashed after a
 * deploy. Any other may end up in stored state, and so does one that its class keeps in a field.
 */
public final class HashEscapes {
  /** The value of {@link Context#hashing} while a hash code goes straight to a table. */
  private static final int FOR_A_TABLE = 1;

  private HashEscapes() {}

  /** The compiler puts this at the start of each {@code hashCode}. */
  public static void asked(Object value) {
    if (Context.current() instanceof Context context && context.hashing != FOR_A_TABLE) {
      context.noteEscapedHash(
          value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass());
    }
  }

  /**
   * Takes the place of {@link #asked} in a {@code hashCode} that may keep its result. The hash
   * codes of the parts go into that result, so they escape too, until {@link #kept}.
   */
  public static void keeping(Object value) {
    if (Context.current() instanceof Context context && context.hashing >= FOR_A_TABLE) {
      context.hashing++;
    }
    asked(value);
  }

  /** Precedes each return of such a method. If it throws instead, more escapes, which is safe. */
  public static void kept() {
    if (Context.current() instanceof Context context && context.hashing > FOR_A_TABLE) {
      context.hashing--;
    }
  }

  /** Says that a table is about to hash a key, and returns what to give to {@link #endTable}. */
  public static int beginTable(Context context) {
    int outer = context.hashing;
    context.hashing = FOR_A_TABLE;
    return outer;
  }

  public static void endTable(Context context, int outer) {
    context.hashing = outer;
  }
}
