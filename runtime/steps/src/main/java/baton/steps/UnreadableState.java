package baton.steps;

/**
 * An entity's stored form cannot be decoded. That depends only on the bytes and the program, so a
 * request that needs the entity aborts alike on every worker and in every replay. The bytes are
 * left as they are, for a later version to read.
 */
public final class UnreadableState extends RuntimeException {
  public static final String PROBLEM = " cannot be read";

  public UnreadableState(String entity, RuntimeException cause) {
    // The cause's own message might differ between workers.
    super("the stored state of " + entity + PROBLEM, cause);
  }
}
