package baton.engine.cluster.membership;

import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.ControlRecord;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Telemetry;
import baton.engine.waits.PauseStage;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Appends a member's claim, and then reads the control log to its end. Under load the log's tail
 * has megabytes of input, so most of that is read while the claim is on its way.
 */
final class ClaimAttempt {
  private final Jobs jobs;
  private final Log log;
  private final Telemetry telemetry;
  private final Consumer<ControlLogState> done;
  private boolean isAppended;

  /** Gives the state as of when it is called. Null until the early read has ended. */
  private Supplier<ControlLogState> lastRead;

  /** {@code done} is given a state that was read after the claim had been acknowledged. */
  ClaimAttempt(Jobs jobs, Log log, Telemetry telemetry, Consumer<ControlLogState> done) {
    this.jobs = jobs;
    this.log = log;
    this.telemetry = telemetry;
    this.done = done;
  }

  void start(ControlRecord claim, Snapshot latest) {
    // A log node often fails together with a worker, and Kafka takes longer to replace it.
    jobs.insist(
        _ -> claim.appendTo(log),
        _ -> {
          telemetry.pause().ended(PauseStage.CLAIM);
          isAppended = true;
          finishIfReady(latest);
        });
    jobs.attempt(
        () -> ControlLogState.readSince(log, latest),
        early -> {
          lastRead = () -> early.readOn(log);
          finishIfReady(latest);
        },
        () -> {
          lastRead = () -> ControlLogState.readSince(log, latest);
          finishIfReady(latest);
        });
  }

  /** A read that has failed may have left the early state half changed. */
  private void finishIfReady(Snapshot latest) {
    if (isAppended && lastRead != null) {
      Supplier<ControlLogState> read = lastRead;
      jobs.insist(
          failures -> failures == 0 ? read.get() : ControlLogState.readSince(log, latest), done);
    }
  }
}
