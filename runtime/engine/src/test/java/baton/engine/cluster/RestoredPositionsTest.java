package baton.engine.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.IdRules;
import baton.engine.cluster.commit.ManifestWriter;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.ControlLogWriter;
import baton.engine.cluster.control.ControlRecord;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.StreamOffsets;
import baton.engine.cluster.control.Timeline;
import baton.engine.cluster.port.Job;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.port.WorkerPorts;
import baton.engine.cluster.scheduling.SchedulerContext;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.MemberChannel;
import baton.engine.state.Partitioner;
import baton.steps.release.CompilerRelease;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A cluster skips two million positions in each batch, and its batches take no time. */
class RestoredPositionsTest {
  private static final long START_MICROS = 1_800_000_000_000_000L;
  private static final long BATCH_POSITIONS = 2_000_000;
  private static final int BATCH_COUNT = 30;

  private record Timer(long dueMicros, Runnable event) {}

  /** How far the log had got at some moment. */
  private record Commit(long micros, long endPosition) {}

  private final Queue<Timer> timers = new PriorityQueue<>(Comparator.comparing(Timer::dueMicros));
  private final Queue<Job> jobs = new ArrayDeque<>();
  private final List<Commit> commits = new ArrayList<>();
  private long micros = START_MICROS;
  private ManifestWriter manifests;

  @Test
  void aSecondRestoreNeverUsesThePositionsOfTheFirst() {
    runFrom(Timeline.EMPTY.restoredAt(10, 10, 10, START_MICROS - 5_000_000).nextPosition(10));

    assertThat(commits)
        .allMatch(
            commit ->
                Timeline.EMPTY
                    .restoredAt(10, 10, 10, commit.micros)
                    .isAbandonedEnd(commit.endPosition));
  }

  @Test
  void aRestoreWhoseClockWasAYearAheadCostsOnlyAMicrosecondForEachPosition() {
    runFrom(START_MICROS + 365L * 86_400_000_000L);

    assertThat(micros).isEqualTo(START_MICROS + BATCH_COUNT * BATCH_POSITIONS);
  }

  @Test
  void aClusterThatWasNeverRestoredNeverWaits() {
    runFrom(0);

    assertThat(micros).isEqualTo(START_MICROS);
  }

  @Test
  void aBatchThatNobodyAwaitsSharesTheNextManifestOrIsCommittedLater() {
    manifests = newWriter(0);
    manifests.replayed(0, "", CompilerRelease.NEWEST);
    strikeAll(0);
    assertThat(jobs).isEmpty();

    settle(BATCH_POSITIONS);
    jobs.remove().run().run();
    assertThat(manifests.settledPosition()).isEqualTo(2 * BATCH_POSITIONS);

    strikeAll(2 * BATCH_POSITIONS);
    runUntilIdle();
    assertThat(manifests.settledPosition()).isEqualTo(3 * BATCH_POSITIONS);
  }

  private void runFrom(long position) {
    manifests = newWriter(position);
    manifests.replayed(0, "", CompilerRelease.NEWEST);
    LongStream.range(0, BATCH_COUNT)
        .map(number -> position + number * BATCH_POSITIONS)
        .forEach(first -> settle(first));
    runUntilIdle();
    assertThat(commits).hasSize(BATCH_COUNT);
  }

  private void runUntilIdle() {
    while (!jobs.isEmpty() || !timers.isEmpty()) {
      if (jobs.isEmpty()) {
        micros = timers.element().dueMicros;
        timers.remove().event.run();
      } else {
        jobs.remove().run().run();
      }
    }
  }

  private void strikeAll(long first) {
    manifests.placed(manifests.first().movedTo(first, 0, IdRules.NONE), first + BATCH_POSITIONS);
    manifests.reportedUnawaited(first, new long[0], 0, LoggedBatch.UNKNOWN_RUNNER);
  }

  private void settle(long first) {
    manifests.placed(manifests.first().movedTo(first, 0, IdRules.NONE), first + BATCH_POSITIONS);
    manifests.reported(first, new long[0], List.of(), 0, 0, LoggedBatch.UNKNOWN_RUNNER);
  }

  /** One manifest may commit several batches. */
  private void noteCommits(long firstPosition) {
    for (long end = firstPosition + (commits.size() + 1) * BATCH_POSITIONS;
        end <= manifests.settledPosition();
        end += BATCH_POSITIONS) {
      commits.add(new Commit(micros, end));
    }
  }

  private ManifestWriter newWriter(long position) {
    Platform platform = platform();
    WorkerClock clock = new WorkerClock(platform);
    Telemetry telemetry = new Telemetry(platform, Long.MAX_VALUE);
    MemoryLog log = new MemoryLog();
    new ControlRecord.Claim(ControlLogState.NO_GENERATION, Samples.roster(1, 1).member(0))
        .appendTo(log);
    Timeline restored = new Timeline(List.of(), List.of(new Timeline.Gap(0, 0, position)));
    new ControlRecord.LeaderAppend(0, 0, List.of(restored)).appendTo(log);
    ControlLogState logState = ControlLogState.read(log);
    Snapshot first = Snapshot.first(1, 0, Partitioner.UNKEYED);
    return new ManifestWriter(
        new SchedulerContext(
            Settings.DEFAULT,
            clock,
            telemetry,
            /* deferred= */ null,
            new WorkerPorts(platform, log, null, null),
            new Jobs(clock, telemetry, platform),
            (MemberChannel)
                Proxy.newProxyInstance(
                    MemberChannel.class.getClassLoader(),
                    new Class<?>[] {MemberChannel.class},
                    (_, _, _) -> Samples.roster(1, 1)),
            /* admission= */ null,
            first,
            /* ready= */ null),
        new ControlLogWriter(
            clock, telemetry, () -> new Jobs(clock, telemetry, platform), log, logState),
        new StreamOffsets(first),
        logState,
        _ -> noteCommits(position));
  }

  private Platform platform() {
    return (Platform)
        Proxy.newProxyInstance(
            Platform.class.getClassLoader(),
            new Class<?>[] {Platform.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "start" -> jobs.add((Job) arguments[0]);
                  case "after" ->
                      timers.add(
                          new Timer(micros + (long) arguments[0] / 1_000, (Runnable) arguments[1]));
                  case "wallMillis" -> micros / 1_000;
                  default -> 0L;
                });
  }
}
