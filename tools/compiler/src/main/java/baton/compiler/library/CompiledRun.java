package baton.compiler.library;

import baton.Cancelled;
import baton.Deletable;
import baton.Effect;
import baton.Entity;
import baton.Request;
import baton.RunStatus;
import baton.Sender;
import baton.abi.run.Conditions;
import baton.abi.run.Migrations;
import baton.abi.run.Refusals;
import baton.abi.run.TimersAndEffects;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;

/**
 * Takes the place of {@link baton.Run}: an entity with a timer, whose {@code run()} returns at each
 * wait, and is called again to go on from there. Generated code calls the methods that begin with
 * {@code baton}, and {@code HiddenRun} reads the fields by name.
 *
 * <p>The timer is due whenever the wait is over. A condition is code, and is never stored, so any
 * change to the run sets the timer to now, and the wake then tests the condition.
 */
public abstract class CompiledRun<R> extends Entity implements Sender {
  // These are stored, so they cannot change.
  private static final byte NEW = 0;
  private static final byte WAITING = 1;
  private static final byte DONE = 2;
  private static final byte CANCELLED = 3;
  private static final byte RUNNING = 4;

  private static final long NEVER = 0;

  private long $timer;
  private byte $runPhase;
  private StoredWait $runWait;

  /** In the form of a timer. Once the run has ended, this is the time of its deletion. */
  private long $runDeadline;

  /** Whether a method that may write was called before the start, and so may still be running. */
  private boolean $runIsChanged;

  private boolean $runRefusesCancel;
  private boolean $runIsCancelPending;

  /** How many waits a wake has ended. It tells such a wake from one that found nothing to do. */
  private int $runResumptions;

  /** By the IDs of their effects, or null if there are none. */
  @SuppressWarnings("rawtypes") // With a wildcard, any class would count as one that it may store.
  private Map<String, StoredAnswer> $runAsked;

  private R $runResult;

  protected CompiledRun(String key) {
    super(key);
  }

  protected abstract R run();

  protected Duration keepFor() {
    return Duration.ofDays(1);
  }

  public final void start() {
    Migrations.refuseInside("start()");
    if ($runPhase != NEW) {
      throw new IllegalStateException(toString() + RunStatus.PROBLEM_WITH_START);
    }
    try {
      runStretch();
    } finally {
      // The caller may catch what the first stretch throws, and start the run again.
      if ($runPhase == RUNNING) {
        $runPhase = NEW;
        $runResult = null;
      }
    }
  }

  public boolean cancel() {
    Migrations.refuseInside("cancel()");
    if (nameOfWait() == null || $runRefusesCancel) {
      return false;
    }
    $runRefusesCancel = true;
    $runIsCancelPending = true;
    batonNoteChange(false);
    return true;
  }

  public final String waitingAt() {
    Conditions.refuseInside();
    return nameOfWait();
  }

  public final Optional<R> result() {
    return Optional.ofNullable($runResult);
  }

  protected final void migrateResult(UnaryOperator<R> conversion) {
    if (!Migrations.isMigratingAnEntity()) {
      throw Refusals.unsupported(RunStatus.PROBLEM_WITH_RESULT);
    } else if ($runResult != null) {
      $runResult = conversion.apply($runResult);
    }
  }

  // The compiler replaces every call of these four that it does not refuse.

  protected final void sleep(String name, Duration time) {
    throw Refusals.unsupported(RunStatus.PROBLEM_WITH_WAIT);
  }

  protected final void await(String name, BooleanSupplier condition) {
    throw Refusals.unsupported(RunStatus.PROBLEM_WITH_WAIT);
  }

  protected final boolean await(String name, Instant deadline, BooleanSupplier condition) {
    throw Refusals.unsupported(RunStatus.PROBLEM_WITH_WAIT);
  }

  protected final <A> A await(String name, StoredAnswer<A> answer) {
    throw Refusals.unsupported(RunStatus.PROBLEM_WITH_WAIT);
  }

  protected final <A> StoredAnswer<A> ask(Effect<A> effect) {
    send(effect);
    StoredAnswer<A> answer = new StoredAnswer<>();
    if ($runAsked == null) {
      $runAsked = new LinkedHashMap<>();
    }
    $runAsked.put(batonLastEffectId(), answer);
    return answer;
  }

  protected final void refuseCancel() {
    Migrations.refuseInside("refuseCancel()");
    $runRefusesCancel = true;
  }

  /** Generated along with the outbox. */
  protected abstract String batonLastEffectId();

  /** Generated along with the outbox. */
  protected abstract boolean batonHasEffects();

  /** Generated for each class that waits. Each wait has a number. */
  protected StoredWait batonNewWait(int number) {
    throw Refusals.unsupported(RunStatus.PROBLEM_WITH_WAIT);
  }

  /** A class with earlier versions of {@code run()} overrides it, to call the one of the wait. */
  protected R batonResume() {
    return run();
  }

  /**
   * Generated for a class with migrations. It calls the one for that wait, and gives the new wait.
   */
  protected StoredWait batonMovedWait(StoredWait old) {
    throw Refusals.unsupported(RunStatus.PROBLEM_WITH_WAIT);
  }

  /**
   * Applies the migration of the run's wait, and returns whether there was one. The caller sees to
   * the timer.
   */
  protected final boolean batonMove() {
    if ($runPhase != WAITING || !$runWait.isMoved()) {
      return false;
    }
    $runPhase = RUNNING;
    $runWait = batonMovedWait($runWait);
    $runPhase = WAITING;

    return true;
  }

  /** Takes the place of the poll at a wait that has a migration. */
  protected final void batonSuspend() {
    $runPhase = WAITING;
  }

  protected final void batonClearDeadline() {
    $runDeadline = NEVER;
  }

  /** The wait that {@code run()} is to go on from, or null if it is to begin. */
  protected final StoredWait batonResumedWait() {
    return $runWait;
  }

  protected final void batonBeginSleep(Duration time) {
    $runDeadline =
        TimersAndEffects.timerAfter(Request.time(), Objects.requireNonNull(time, "time"));
  }

  protected final void batonBeginWait(Instant deadline) {
    $runDeadline = TimersAndEffects.timerFor(Objects.requireNonNull(deadline, "deadline"));
  }

  protected final void batonPollSleep() {
    throwIfCancelled();
    settle($runWait != null && TimersAndEffects.isDue($runDeadline));
  }

  /** Precedes the code of a condition, which is called in place, and not by way of a lambda. */
  protected final void batonBeginCondition() {
    throwIfCancelled();
    Conditions.begin();
  }

  /** {@code endsTheWait} is whether the condition has held, or has thrown. */
  protected final void batonEndCondition(boolean endsTheWait) {
    Conditions.end();
    settle(endsTheWait || TimersAndEffects.isDue($runDeadline));
  }

  /** Returns the answer if it is ready. */
  protected final Object batonPollAnswer(StoredAnswer<?> answer) {
    throwIfCancelled();
    settle(Objects.requireNonNull(answer, "answer").isReady());
    return answer.isReady() ? answer.get() : null;
  }

  /** Whether the last poll has found that {@code run()} must return. */
  protected final boolean batonMustWait() {
    return $runPhase == WAITING;
  }

  /** Returns the object to keep the variables in, or null if they are stored already. */
  protected final StoredWait batonStoreWait(int number) {
    if ($runWait != null) {
      return null;
    }
    $runWait = batonNewWait(number);
    return $runWait;
  }

  /**
   * Comes first in each of the run's methods that may write, and last in each constructor. A method
   * that starts the run may go on to change it, so a change counts before the start too.
   */
  protected final void batonNoteChange(boolean countsBeforeStart) {
    if (Conditions.isInARead()) {
      return;
    } else if ($runPhase == NEW) {
      $runIsChanged = $runIsChanged || countsBeforeStart;
    } else if ($runPhase == WAITING && ($runIsCancelPending || $runWait.hasCondition())) {
      // A timer that is due already moves too, which ends the backoff of a stretch that fails.
      $timer = TimersAndEffects.timerFor(Request.time());
    }
  }

  /** Returns whether the timer was due. A wake that finds nothing to do only sets it again. */
  protected final boolean batonWake() {
    if (!TimersAndEffects.isDue($timer)) {
      return false;
    }
    $timer = NEVER;
    if (nameOfWait() != null) {
      runStretch();
    } else if ($runPhase == WAITING) {
      endByForce();
    } else if (!batonHasEffects()) {
      ((Deletable) this).delete();
    }
    return true;
  }

  /** Follows the removal of the effect from the outbox, and precedes its {@code onAnswer}. */
  @SuppressWarnings("unchecked")
  protected final void batonAnswered(String effectId, Object value) {
    if ($runAsked != null && $runAsked.containsKey(effectId)) {
      $runAsked.remove(effectId).fill(value);
      $runAsked = $runAsked.isEmpty() ? null : $runAsked;
    }
    if ($runPhase == DONE || $runPhase == CANCELLED) {
      $timer = $runDeadline;
    } else {
      batonNoteChange(true);
    }
  }

  protected final boolean batonCancel(boolean force) {
    if (!force) {
      return cancel();
    }
    boolean wasWaiting = nameOfWait() != null;
    if ($runPhase == WAITING) {
      endByForce();
    }
    return wasWaiting;
  }

  /** The members of the JSON that the route of a run gives. */
  protected final Map<String, Object> batonStatus() {
    Map<String, Object> status = new LinkedHashMap<>();
    if (nameOfWait() != null) {
      status.put("state", "waiting");
      status.put("at", nameOfWait());
    } else if ($runPhase == DONE) {
      status.put("state", "done");
      status.put("result", $runResult);
    } else {
      status.put("state", $runPhase == NEW ? "new" : "cancelled");
    }
    return status;
  }

  protected final void batonRequireEnded() {
    if ($runPhase == NEW || $runPhase == RUNNING || nameOfWait() != null) {
      throw new IllegalStateException(toString() + RunStatus.PROBLEM_WITH_DELETE);
    }
  }

  /** A run is still at its old wait while its migration moves it. */
  private String nameOfWait() {
    boolean isMoving = $runPhase == RUNNING && $runWait != null && $runWait.isMoved();
    return $runPhase == WAITING || isMoving ? $runWait.name() : null;
  }

  private void runStretch() {
    R returned;
    try {
      do {
        $runPhase = RUNNING;
        returned = batonResume();
      } while (batonMove() && ($runWait.hasCondition() || $runIsCancelPending));
    } catch (Cancelled cancelled) {
      end(CANCELLED, timeOfDeletion());
      return;
    }
    if ($runPhase == WAITING) {
      Conditions.requireNoStoredArrayWritten();
      Conditions.forget();
      $timer = $runDeadline;
      if ($runIsChanged) {
        $runIsChanged = false;
        batonNoteChange(false);
      }
    } else {
      $runResult = returned; // keepFor() may depend on it.
      end(DONE, timeOfDeletion());
    }
  }

  private void throwIfCancelled() {
    if ($runIsCancelPending) {
      $runIsCancelPending = false;
      settle(true);
      throw new Cancelled(toString());
    }
  }

  private void settle(boolean isOver) {
    if (isOver) {
      Conditions.forget();
      $runResumptions += $runWait == null ? 0 : 1;
      $runWait = null;
      $runDeadline = NEVER;
    } else {
      $runPhase = WAITING;
    }
  }

  /** A forced cancel drops the wait, as a deploy may. So every version knows a dropped wait. */
  private void endByForce() {
    $runWait = new StoredWait();
    long deletion;
    try {
      deletion = timeOfDeletion();
    } catch (RuntimeException thrown) {
      deletion = NEVER; // Force must end any run, and no default time is safe, so the run stays.
    }
    end(CANCELLED, deletion);
  }

  private long timeOfDeletion() {
    return this instanceof Deletable
        ? TimersAndEffects.timerOfDeletion(Request.time(), keepFor())
        : NEVER;
  }

  private void end(byte phase, long deletion) {
    $runDeadline = deletion;
    $timer = $runDeadline;
    $runPhase = phase;
    $runWait = null;
    $runIsChanged = false;
    $runIsCancelPending = false;
  }
}
