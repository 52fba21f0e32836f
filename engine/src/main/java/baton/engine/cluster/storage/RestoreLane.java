package baton.engine.cluster.storage;

import static baton.engine.cluster.support.Environment.NEVER;

import baton.engine.cluster.support.Environment;
import baton.engine.cluster.support.Jobs;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Runs one {@link Restore} at a time. A large one takes minutes, so a failed read costs it only
 * that step, and the next step that succeeds ends the trouble for which a worker would step aside.
 */
final class RestoreLane {
  private final Environment environment;
  private final Jobs jobs;
  private final Consumer<Restore> restored;
  private final Consumer<Restore> dropped;

  /** Null while the lane is free. */
  private Restore restore;

  private boolean hasStepFailed;
  private long failingSince = NEVER;

  RestoreLane(
      Environment environment, Jobs jobs, Consumer<Restore> restored, Consumer<Restore> dropped) {
    this.environment = environment;
    this.jobs = jobs;
    this.restored = restored;
    this.dropped = dropped;
  }

  boolean isBusy() {
    return restore != null;
  }

  void start(Restore next) {
    restore = next;
    step();
  }

  void tick(Predicate<Restore> isWorthResuming) {
    if (!hasStepFailed) {
      return;
    }
    hasStepFailed = false;
    if (isWorthResuming.test(restore)) {
      environment.count("restores_resumed", 1);
      step();
    } else {
      end(dropped);
    }
  }

  long troubleMillis() {
    return Math.max(0, environment.now() - failingSince);
  }

  void forgetTrouble() {
    failingSince = NEVER;
  }

  private void step() {
    Restore running = restore;
    jobs.attempt(
        () -> running.step(environment.log, environment.disk),
        isLast -> {
          forgetTrouble();
          if (isLast) {
            end(restored);
          } else {
            step();
          }
        },
        () -> {
          failingSince = Math.min(failingSince, environment.now());
          hasStepFailed = true;
        });
  }

  private void end(Consumer<Restore> listener) {
    Restore ended = restore;
    restore = null;
    listener.accept(ended);
  }
}
