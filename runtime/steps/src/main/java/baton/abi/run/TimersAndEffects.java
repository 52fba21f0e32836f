package baton.abi.run;

import baton.EffectIds;
import baton.Entity;
import baton.HttpText;
import baton.RunStatus;
import baton.World;
import baton.abi.Cell;
import baton.steps.calls.Catalogue;
import baton.steps.calls.HiddenState;
import baton.steps.calls.ResultTooLarge;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.function.IntFunction;

/**
 * The runtime's part of the methods that the compiler adds to entities that are {@code Timed}, a
 * {@code Sender} or {@code Deletable}. Each is called from inside the entity that it is about.
 */
public final class TimersAndEffects {
  /** A hash takes about as long as this many loop turns. */
  private static final int TICKS_FOR_AN_ID = 30;

  private TimersAndEffects() {}

  /** The value of the timer's field for that due time. */
  public static long timerFor(Instant due) {
    requireAlive();
    return World.dueMillis(due) + 1;
  }

  public static long timerAfter(Instant start, Duration length) {
    return timerFor(World.dueAfter(start, length));
  }

  /** For a run that has ended then, and asks to be kept for so long. */
  public static long timerOfDeletion(Instant end, Duration keepFor) {
    return timerAfter(end, RunStatus.timeKept(keepFor));
  }

  public static long noTimer() {
    Execution.current().refuseIfRemaking("a timer");
    requireAlive();
    return 0;
  }

  public static boolean isDue(long timer) {
    return timer != 0 && timer - 1 <= Requests.time().toEpochMilli();
  }

  public static long position() {
    Execution execution = Execution.current();
    execution.refuseIfMigrating("an effect");
    execution.localInputs++;
    return execution.host.position(execution.transaction.facts);
  }

  public static String effectId(long position, int count) {
    Execution execution = Execution.current();
    execution.meter.spendTicks(TICKS_FOR_AN_ID + execution.cell.key.length());
    return EffectIds.of(Requests.time().toEpochMilli(), position, count, execution.cell.toString());
  }

  public static void requireSendable(Object effect) {
    Execution.current().refuseIfMigrating("an effect");
    requireAlive();
    Objects.requireNonNull(effect, "effect");
  }

  public static String keyAsSent(String key) {
    if (key != null) {
      Execution.current().meter.spendTicks(TICKS_FOR_AN_ID + key.length());
    }
    return EffectIds.keyAsSent(key);
  }

  /**
   * The body of an effect's request. It is written when the effect is sent, and stored, so that no
   * later deploy can change what is delivered.
   */
  public static String jsonOf(Object effect) {
    requireSendable(effect);
    Execution execution = Execution.current();
    Catalogue catalogue = execution.program.catalogue();
    if (!catalogue.canAnswer(execution.cell.type.name(), effect.getClass().getSimpleName())) {
      throw execution.meter.unsupported(
          effect.getClass().getName() + " is not one of the application's own effects");
    }
    return metered(execution, maxBytes -> catalogue.jsonOf(effect, maxBytes));
  }

  /** The JSON body of an effect's own request. */
  public static String jsonOfValue(Object value) {
    Execution execution = Execution.current();
    return metered(
        execution, maxBytes -> execution.program.catalogue().jsonOfValue(value, maxBytes));
  }

  /** See {@link HttpText#of}. */
  public static String textOfRequest(String[] parts) {
    Execution.current().meter.spendTicks(HttpText.charsIn(parts));
    return HttpText.of(parts);
  }

  private static String metered(Execution execution, IntFunction<byte[]> writer) {
    try {
      byte[] json = writer.apply(execution.meter.limits().valueBytes());
      execution.meter.spendTicks(json.length);
      return new String(json, StandardCharsets.UTF_8);
    } catch (ResultTooLarge tooLarge) {
      throw execution.meter.limitExceeded(tooLarge.getMessage());
    }
  }

  /** The timer goes with the entity's state. */
  public static void delete() {
    Execution execution = Execution.current();
    execution.refuseIfMigrating("delete()");
    Entity entity = execution.owner();
    Cell cell = execution.cell;
    if (HiddenState.hasEffects(entity)) {
      throw new IllegalStateException(World.problemWithPending(cell.toString()));
    }
    execution.journal.delete(cell, execution.transaction.facts.position());
  }

  private static void requireAlive() {
    var _ = Execution.current().owner();
  }
}
