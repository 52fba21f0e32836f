package baton.abi.run;

import baton.World;
import baton.abi.values.Context;
import baton.steps.calls.CallerBytes;
import java.time.Instant;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** What calls of {@link baton.Request} are compiled into. */
public final class Requests {
  /** It has no state of its own, so it may be passed around, and stays right across hops. */
  public enum Generator implements RandomGenerator {
    INSTANCE;

    @Override
    public long nextLong() {
      refuseInARead();
      return transaction().nextRandom();
    }
  }

  private Requests() {}

  public static String id() {
    refuseInARead();
    TransactionHeader transaction = transaction();
    String id = Objects.requireNonNull(transaction.requestId, "no request runs");
    return Execution.current().program.endpoint(transaction.endpoint).isHidden()
        ? World.internalRequestId(TimersAndEffects.position())
        : id;
  }

  /** See {@link CallerBytes#textsIn}. */
  public static String[] callerTexts() {
    byte[] caller = transaction().caller;
    if (caller == null) {
      throw new IllegalStateException(World.PROBLEM_WITH_CALLER);
    }
    return CallerBytes.textsIn(caller);
  }

  public static Instant time() {
    TransactionHeader transaction = transaction();
    transaction.hasReadTime = true;
    return Instant.ofEpochMilli(transaction.facts.timeMillis());
  }

  public static RandomGenerator random() {
    refuseInARead();
    return Generator.INSTANCE;
  }

  private static TransactionHeader transaction() {
    Execution execution = Execution.current();
    execution.refuseIfMigrating("Request");
    execution.conditions.refuseIfTesting();
    execution.localInputs++;
    return execution.transaction;
  }

  private static void refuseInARead() {
    if (Context.current() instanceof Execution execution) {
      execution.conditions.refuseIfTesting();
      execution.readOnly.refuseIfReading();
    }
  }
}
