package baton.engine.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.Batch;
import baton.engine.cluster.batching.Sequencer;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.port.WorkerPorts;
import baton.engine.cluster.scheduling.SchedulerContext;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.MemberChannel;
import baton.engine.schedule.BatchResult;
import baton.steps.Limits;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;

/** It may open no batch here, and no part of one reaches the log. */
class SequencerTest {
  private static final long SKIPPED = 1_000_000;

  private final Platform zeros =
      (Platform)
          Proxy.newProxyInstance(
              Platform.class.getClassLoader(), new Class<?>[] {Platform.class}, (_, _, _) -> 0L);
  private final MemberChannel channel =
      (MemberChannel)
          Proxy.newProxyInstance(
              MemberChannel.class.getClassLoader(),
              new Class<?>[] {MemberChannel.class},
              (_, _, _) -> Samples.roster(1, 1));
  private final Sequencer sequencer =
      new Sequencer(
          new SchedulerContext(
              Settings.DEFAULT.with("maxUnsnapshotted", 200),
              new WorkerClock(zeros),
              new Telemetry(zeros, Long.MAX_VALUE),
              /* deferred= */ null,
              new WorkerPorts(zeros, null, null, null),
              /* jobs= */ null,
              channel,
              /* admission= */ null,
              Snapshot.first(1, 1),
              /* ready= */ null),
          /* batches= */ null,
          /* controlLog= */ null,
          /* streamOffsets= */ null,
          ControlLogState.read(new MemoryLog()),
          /* clusterClock= */ null);

  @Test
  void skippedPositionsDoNotCallForASnapshot() {
    settle(99, SKIPPED);
    assertThat(sequencer.progress().needsCut()).isFalse();

    settle(1, 0);
    assertThat(sequencer.progress().needsCut()).isTrue();
  }

  @Test
  void thoseBeforeASnapshotDoNotPutOffTheNext() {
    settle(10, SKIPPED);
    long cutPosition = sequencer.progress().ranPosition();
    settle(99, SKIPPED);
    sequencer.snapshotted(cutPosition);
    assertThat(sequencer.progress().needsCut()).isFalse();

    settle(1, 0);
    assertThat(sequencer.progress().needsCut()).isTrue();
  }

  private void settle(int requestCount, long skipped) {
    long first = sequencer.progress().ranPosition();
    sequencer.settled(
        new BatchResult(
            new Batch(first, 0, 0, 0, Limits.DEFAULT),
            first + requestCount + skipped,
            List.of(),
            List.of(),
            new byte[0],
            List.of(),
            new BatchResult.Totals(0, 1, 0, false, skipped),
            List.of()));
  }
}
