package baton;

import baton.RunStatus.State;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * What a {@link Run} means. Its method keeps its place on a thread of its own. The compiler's
 * {@code CompiledRun} must give the same results.
 */
final class PlainRun<R> {
  /** The deadline is null for a wait that has none. */
  private record Wait(String name, Instant deadline, BooleanSupplier condition) {}

  private final Run<R> run;
  private final World world = World.current();
  private final Map<String, Answer<?>> asked = new HashMap<>();

  /** It is {@code WAITING} during a stretch too, but then there is no wait. */
  private State state = State.NEW;

  private Coroutine body;
  private Wait wait;
  private boolean refusesCancel;
  private boolean isCancelPending;
  private R result;
  private Instant deleteTime;

  PlainRun(Run<R> run) {
    this.run = run;
  }

  void start() {
    if (state != State.NEW) {
      throw new IllegalStateException(run + RunStatus.PROBLEM_WITH_START);
    }
    beforeChange();
    state = State.WAITING;
    body = new Coroutine(world.threads(), this::runToEnd);
    world.watch(run);
    try {
      body.resume();
    } finally {
      // The caller may catch what the first stretch throws, and start the run again.
      if (body.hasThrown()) {
        state = State.NEW;
        result = null;
      }
    }
  }

  boolean cancel() {
    if (wait == null || refusesCancel) {
      return false;
    }
    refuseCancel();
    isCancelPending = true;
    return true;
  }

  boolean cancelByForce() {
    if (wait == null) {
      return false;
    }
    beforeChange();
    wait = null;
    Instant deletion;
    try {
      deletion = timeOfDeletion();
    } catch (RuntimeException thrown) {
      deletion = null; // Force must end any run, and no default time is safe, so the run stays.
    }
    end(State.CANCELLED, deletion);
    return true;
  }

  void refuseCancel() {
    if (!refusesCancel) {
      beforeChange();
      refusesCancel = true;
    }
  }

  String waitingAt() {
    world.refuseInACondition();
    return wait == null ? null : wait.name;
  }

  Optional<R> result() {
    world.noteUse(run);
    return Optional.ofNullable(result);
  }

  RunStatus status() {
    return wait == null
        ? new RunStatus(state, null, null, result)
        : new RunStatus(state, wait.name, wait.deadline, null);
  }

  void sleep(String name, Duration time) {
    requireOwnThread();
    Instant deadline = World.dueAfter(world.time(), Objects.requireNonNull(time, "time"));
    suspend(new Wait(name, rounded(deadline), () -> false));
  }

  boolean await(String name, Instant deadline, BooleanSupplier condition) {
    requireOwnThread();
    Wait wanted = new Wait(name, deadline == null ? null : rounded(deadline), condition);
    boolean holds = world.test(condition);
    if (holds || hasCome(wanted.deadline)) {
      return holds;
    }
    suspend(wanted);
    return world.test(condition);
  }

  <A> Answer<A> ask(Effect<A> effect) {
    String id = world.send(run, effect).id();
    Answer<A> answer = new Answer<>();
    asked.put(id, answer);
    world.onUndo(() -> asked.remove(id));
    return answer;
  }

  void answered(String effectId, Object value) {
    Answer<?> answer = asked.remove(effectId);
    if (answer != null) {
      answer.fill(value);
      world.onUndo(
          () -> {
            answer.empty();
            asked.put(effectId, answer);
          });
    }
  }

  /** The earliest time at which a wake would do anything. It follows from the state alone. */
  Optional<Instant> dueTime() {
    if (wait == null) {
      return Optional.ofNullable(deleteTime).filter(time -> world.sentBy(run).isEmpty());
    }
    return !hasCome(wait.deadline) && (isCancelPending || world.holdsOrThrows(wait.condition))
        ? Optional.of(world.time())
        : Optional.ofNullable(wait.deadline);
  }

  /** Whether no wake will ever do anything again, unless the request in progress is undone. */
  boolean isOver() {
    return wait == null && deleteTime == null;
  }

  /** Only for a run that is due. */
  void wake() {
    if (wait == null) {
      ((Deletable) run).delete();
    } else {
      world.forbidUndo();
      body.resume();
    }
  }

  void requireEnded() {
    if (state == State.NEW || state == State.WAITING) {
      throw new IllegalStateException(run + RunStatus.PROBLEM_WITH_DELETE);
    }
  }

  private void suspend(Wait next) {
    wait = next;
    body.suspend();
    wait = null;
    if (isCancelPending) {
      isCancelPending = false;
      throw new Cancelled(run.toString());
    }
  }

  private void runToEnd() {
    world.enter();
    State last = State.DONE;
    try {
      result = run.run();
    } catch (Cancelled cancelled) {
      last = State.CANCELLED;
    }
    end(last, timeOfDeletion());
  }

  /** Null if the run is to stay. */
  private Instant timeOfDeletion() {
    return run instanceof Deletable
        ? rounded(World.dueAfter(world.time(), RunStatus.timeKept(run.keepFor())))
        : null;
  }

  private void end(State last, Instant deletion) {
    deleteTime = deletion;
    state = last;
    isCancelPending = false;
  }

  private void requireOwnThread() {
    world.refuseInACondition();
    if (body == null || !body.isCurrent()) {
      throw world.aborting(new Unsupported(RunStatus.PROBLEM_WITH_WAIT));
    }
  }

  private boolean hasCome(Instant time) {
    return time != null && !time.isAfter(world.time());
  }

  private static Instant rounded(Instant time) {
    return Instant.ofEpochMilli(World.dueMillis(time));
  }

  /**
   * Lets the world undo all that the request does to the run from here on, short of resuming it.
   */
  private void beforeChange() {
    State oldState = state;
    Wait oldWait = wait;
    boolean didRefuseCancel = refusesCancel;
    boolean wasCancelPending = isCancelPending;
    R oldResult = result;
    Instant oldDeleteTime = deleteTime;
    world.onUndo(
        () -> {
          state = oldState;
          wait = oldWait;
          refusesCancel = didRefuseCancel;
          isCancelPending = wasCancelPending;
          result = oldResult;
          deleteTime = oldDeleteTime;
          if (!isOver()) {
            world.watch(run);
          }
        });
  }
}
