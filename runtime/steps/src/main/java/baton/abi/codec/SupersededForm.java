package baton.abi.codec;

/**
 * A stored form holds an object from before a migration that has ended. The sweep has stored that
 * entity anew, so only a reader of the log's history meets one, and a later form replaces it.
 */
public final class SupersededForm extends RuntimeException {
  SupersededForm(String className) {
    super("it holds a " + className + " from before an earlier migration", null, false, false);
  }

  public static boolean isCauseOf(RuntimeException failure) {
    return failure instanceof SupersededForm || failure.getCause() instanceof SupersededForm;
  }
}
