package baton.steps.run;

import java.time.Instant;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** The compiled meaning of {@link baton.Request}. */
public final class Requests {
  /** It has no state of its own, so it may be passed around, and stays right across hops. */
  public enum Generator implements RandomGenerator {
    INSTANCE;

    @Override
    public long nextLong() {
      return transaction().nextRandom();
    }
  }

  private Requests() {}

  public static String id() {
    return Objects.requireNonNull(transaction().requestId, "no request runs");
  }

  public static Instant time() {
    Transaction transaction = transaction();
    transaction.hasReadTime = true;
    return Instant.ofEpochMilli(transaction.facts.timeMillis());
  }

  public static RandomGenerator random() {
    return Generator.INSTANCE;
  }

  private static Transaction transaction() {
    Execution execution = Execution.current();
    execution.localInputs++;
    return execution.transaction;
  }
}
