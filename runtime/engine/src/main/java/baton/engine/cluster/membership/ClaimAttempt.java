package baton.engine.cluster.membership;

import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.ControlReader;
import baton.engine.cluster.control.ControlRecord.Claim;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Telemetry;
import baton.engine.waits.PauseStage;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Makes a member's claim, and finds out who has won. Under load the log's tail has megabytes of
 * input, so only the winner reads it, and the one member that is expected to win.
 */
final class ClaimAttempt {
  private final Jobs jobs;
  private final Log log;
  private final ControlReader reader;
  private final Telemetry telemetry;
  private final ClusterMember self;
  private final Optional<Snapshot> latest;
  private final Consumer<ControlLogState> done;
  private int awaitedCount;

  /**
   * If the state that {@code done} is given shows this worker's claim, it has its batches, and was
   * read after that claim had been acknowledged.
   */
  ClaimAttempt(
      Jobs jobs,
      Log log,
      ControlReader reader,
      Telemetry telemetry,
      ClusterMember self,
      Snapshot latest,
      Consumer<ControlLogState> done) {
    this.jobs = jobs;
    this.log = log;
    this.reader = reader;
    this.telemetry = telemetry;
    this.self = self;
    this.latest = Optional.of(latest);
    this.done = done;
  }

  /** Reads most of the tail while the claim is on its way. */
  void claimAsFavourite(long deposed) {
    awaitedCount = 2;
    append(deposed, this::readTailOnceReady);
    jobs.attempt(() -> reader.tail(latest), _ -> readTailOnceReady(), this::readTailOnceReady);
  }

  /** Appends nothing if another worker has come first. */
  void claimUnlessBeaten(long deposed) {
    readOutline(
        outline -> {
          if (outline.generation() > deposed && !outline.isFreshlyClaimedBy(self)) {
            done.accept(outline);
          } else {
            append(deposed, this::findWinner);
          }
        });
  }

  /** Call it only once a claim has been made. */
  void findWinner() {
    readOutline(
        outline -> {
          if (outline.isFreshlyClaimedBy(self)) {
            readTail();
          } else {
            done.accept(outline);
          }
        });
  }

  /** A log node often fails together with a worker, and Kafka takes longer to replace it. */
  private void append(long deposed, Runnable then) {
    jobs.insist(
        _ -> new Claim(deposed, self).appendTo(log),
        _ -> {
          telemetry.pause().ended(PauseStage.CLAIM);
          then.run();
        });
  }

  private void readTailOnceReady() {
    if (--awaitedCount == 0) {
      readTail();
    }
  }

  private void readOutline(Consumer<ControlLogState> then) {
    jobs.insist(_ -> reader.outline(latest), reader::progress, then);
  }

  private void readTail() {
    jobs.insist(_ -> reader.tail(latest), reader::progress, done);
  }
}
