package baton;

import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import java.util.Objects;

/**
 * How far a {@link Run} has come, as Baton's tools see it whether or not the code is compiled.
 *
 * @param at the name of its wait, or null
 * @param deadline that of its wait, or null
 * @param result null unless it is done
 */
public record RunStatus(State state, String at, Instant deadline, Object result) {
  /** Every way of running gives the same words for these mistakes. */
  public static final String PROBLEM_WITH_ANSWER = "there is no answer yet";

  public static final String PROBLEM_WITH_START = " has already started";
  public static final String PROBLEM_WITH_DELETE = " has not ended";
  public static final String PROBLEM_WITH_RESULT =
      "migrateResult() outside a migration of its own run's fields";
  public static final String PROBLEM_WITH_WAIT =
      "a wait outside the run() of its own run, which only start() may call";
  public static final String PROBLEM_WITH_CONDITION =
      "the condition of a wait changed something, or used another entity, Request or waitingAt()";

  /** A wait for a run is answered within half of this, so it cannot miss the result. */
  private static final Duration LEAST_TIME_KEPT = Duration.ofMinutes(1);

  /** How long a run stays after its end, if its {@code keepFor()} gives that. */
  public static Duration timeKept(Duration keepFor) {
    return Objects.requireNonNull(keepFor, "keepFor()").compareTo(LEAST_TIME_KEPT) < 0
        ? LEAST_TIME_KEPT
        : keepFor;
  }

  /** The states that a run can have between transactions. Compiled runs store the ordinal. */
  public enum State {
    NEW,
    WAITING,
    DONE,
    CANCELLED;

    /** Its name in JSON. */
    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
