package baton.steps.calls;

import baton.abi.values.CloneSources;
import java.lang.reflect.Method;

/**
 * The names of what the compiler adds to entities that are {@code Timed}, {@code Sender}s or runs.
 */
public final class HiddenMembers {
  /** A long: one more than the due time in milliseconds, so that zero means no timer. */
  public static final String TIMER = "$timer";

  /** The pending effects, or null if there are none. */
  public static final String OUTBOX = "$outbox";

  /** A workflow that returns whether the timer was due. */
  public static final String WAKE = "$wake";

  /**
   * With an effect's simple name after it, a workflow whose parameters are the effect's ID and any
   * answer. It is a static method of the effect's class, which only declares their types. In a jar
   * of 0.2 each sender has one for each effect, which does the work of {@link #TAKE_ANSWER} too.
   */
  public static final String ANSWER = "$answer$";

  /**
   * A workflow of every sender, which takes the ID of any effect and its answer, and returns
   * whether the effect was pending.
   */
  public static final String TAKE_ANSWER = "$takeAnswer";

  /** The same for an effect that expects nothing. */
  public static final String TAKE_EMPTY_ANSWER = "$takeEmptyAnswer";

  /** A workflow of every entity class, which the runtime carries out by itself. */
  public static final String REWRITE = "$rewrite";

  /** A workflow of an index's nodes, which returns whether any fence had kept a removed key. */
  public static final String RENEW_FENCES = "$renewFences";

  /** Begins the name of each field that {@link HiddenRun} reads. */
  public static final String RUN_FIELD_PREFIX = "$run";

  /** A read-only workflow of every run, which gives its state, and its wait or its result. */
  public static final String RUN_STATUS = "$status";

  /**
   * A workflow of every run, which takes whether to use force, and returns whether it cancelled.
   */
  public static final String RUN_CANCEL = "$cancel";

  /** Gives {@link #REWRITE} a method to be described by. */
  private interface Rewritable {
    @SuppressWarnings("unused")
    boolean $rewrite();
  }

  private HiddenMembers() {}

  static Method rewriteMethod() {
    return Rewritable.class.getDeclaredMethods()[0];
  }

  public static boolean isField(String name) {
    return name.equals(TIMER)
        || name.equals(OUTBOX)
        || name.startsWith(RUN_FIELD_PREFIX)
        || name.endsWith(CloneSources.SUFFIX);
  }

  /** Whether it is the field by which Baton tells one lock from another. */
  static boolean isLockId(String name) {
    return name.equals("batonLockId");
  }

  /** Whether it is the class that holds the pending effects. */
  public static boolean isOutbox(Class<?> type) {
    return type.getName().equals("baton.library.Outbox");
  }

  /** Whether it serves a route of runs. It is called like any workflow, but never by its name. */
  public static boolean isRunRoute(String name) {
    return name.equals(RUN_STATUS) || name.equals(RUN_CANCEL);
  }

  public static boolean isWorkflow(String name) {
    return name.equals(WAKE)
        || name.equals(REWRITE)
        || name.equals(RENEW_FENCES)
        || name.equals(TAKE_ANSWER)
        || name.equals(TAKE_EMPTY_ANSWER)
        || name.startsWith(ANSWER);
  }
}
