package baton;

import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;

/**
 * An entity with one method, {@link #run}, that may wait. Each stretch between two waits is one
 * transaction, and a waiting run locks nothing. Its other methods are its signals: they set the
 * fields that a wait's condition reads.
 *
 * <p>A wait is in {@code run()}, or in a private method that one call leads to from there. Its name
 * is a literal, by which routes and migrations know it. Its condition is a lambda or a method
 * reference, written in place, that only reads the run's own fields and variables.
 *
 * <p>Across deploys, a waiting run keeps the code of {@code run()} and of those methods, unless a
 * {@link Migration} moves it.
 *
 * @param <R> the result, or {@code Void}
 */
public abstract class Run<R> extends Entity implements Sender {
  final PlainRun<R> plain = new PlainRun<>(this);

  protected Run(String key) {
    super(key);
  }

  /**
   * An exception undoes only its stretch, which is then tried again. So to fail for good, return a
   * value.
   */
  protected abstract R run();

  /**
   * How long a run that is also {@link Deletable} stays after its end. Any other run stays. It is
   * called as the run ends, and may depend on {@link #result}. Less than a minute counts as a
   * minute, so that whoever waits for the result gets it.
   */
  protected Duration keepFor() {
    return Duration.ofDays(1);
  }

  /**
   * Runs the first stretch, as part of the caller's transaction.
   *
   * @throws IllegalStateException if the run has already started
   */
  public final void start() {
    plain.start();
  }

  /**
   * Makes the present wait throw {@link Cancelled}, even if its condition holds. Returns false, and
   * does nothing, if the run is not waiting, was cancelled before, or has called {@link
   * #refuseCancel}.
   */
  public boolean cancel() {
    return plain.cancel();
  }

  /** The name of the present wait, or null if the run is not waiting. */
  public final String waitingAt() {
    return plain.waitingAt();
  }

  /** What {@link #run} has returned, unless that was null. */
  public final Optional<R> result() {
    return plain.result();
  }

  /**
   * For a {@link Migration} of this class: replaces the result, if the run has one, as by the same
   * amount in a new unit. Anywhere else it aborts the request.
   */
  protected final void migrateResult(UnaryOperator<R> conversion) {
    throw new Unsupported(RunStatus.PROBLEM_WITH_RESULT);
  }

  /** Ends the transaction, even if the time is zero. */
  protected final void sleep(String name, Duration time) {
    plain.sleep(name, time);
  }

  /** Waits until the condition holds. If it does already, the transaction goes on. */
  protected final void await(String name, BooleanSupplier condition) {
    plain.await(name, null, condition);
  }

  /** Waits until the condition holds or the deadline has come, and returns whether it holds. */
  protected final boolean await(String name, Instant deadline, BooleanSupplier condition) {
    return plain.await(name, Objects.requireNonNull(deadline, "deadline"), condition);
  }

  /** Waits until the answer is ready, and returns it. */
  protected final <A> A await(String name, Answer<A> answer) {
    plain.await(name, null, Objects.requireNonNull(answer, "answer")::isReady);
    return answer.get();
  }

  /** Sends the effect, and does not wait. Its answer also fills what this returns. */
  protected final <A> Answer<A> ask(Effect<A> effect) {
    return plain.ask(effect);
  }

  /** Marks the point of no return: from here on, {@link #cancel} returns false. */
  protected final void refuseCancel() {
    plain.refuseCancel();
  }
}
