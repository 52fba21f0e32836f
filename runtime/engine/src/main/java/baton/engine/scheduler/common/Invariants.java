package baton.engine.scheduler.common;

/** Stops the process when a rule of the protocol is broken, so that a seed fails near its cause. */
public final class Invariants {
  private Invariants() {}

  public static void require(boolean holds, String rule) {
    require(holds, rule, null);
  }

  /** The subject is printed only if the rule is broken, and may be null. */
  public static void require(boolean holds, String rule, Object subject) {
    if (!holds) {
      throw new IllegalStateException(
          "a broken rule: " + rule + (subject == null ? "" : " (" + subject + ")"));
    }
  }
}
