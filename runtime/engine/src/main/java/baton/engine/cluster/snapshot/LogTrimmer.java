package baton.engine.cluster.snapshot;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.settings.SnapshotSettings;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Periodic;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import java.util.stream.IntStream;

/**
 * Deletes what recovery no longer needs from the log, keeping one snapshot and one base in reserve.
 * It trims input up to the snapshot before the latest, and deltas up to the base or layer before
 * the latest. Both are committed, so even a deposed leader trims safely. It never goes past the
 * oldest {@link Checkpoint}.
 *
 * <p>Each stream is trimmed by itself, since Kafka confirms no trim while one of its replicas
 * cannot follow. The others have then dropped the records all the same.
 */
final class LogTrimmer {
  private final SnapshotSettings settings;
  private final Telemetry telemetry;
  private final Log log;
  private final Jobs jobs;
  private final Periodic turn;
  private final long[] allowed = new long[Streams.COUNT];
  private final long[] trimmed = new long[Streams.COUNT];
  private final boolean[] isBusy = new boolean[Streams.COUNT];

  LogTrimmer(
      SnapshotSettings settings, WorkerClock clock, Telemetry telemetry, Log log, Jobs jobs) {
    this.settings = settings;
    this.telemetry = telemetry;
    this.log = log;
    this.jobs = jobs;
    turn = new Periodic(clock);
    telemetry.count("trims_failed", 0); // An alert needs it from the start.
  }

  void committed(Snapshot previous, Snapshot latest) {
    for (int stream = 0; stream < Streams.COUNT; stream++) {
      if (Streams.isReplayed(stream)) {
        allowed[stream] = previous.streamOffsets().get(stream);
      } else if (Streams.isRestored(stream)) {
        allowed[stream] = latest.spare().firstNeededOffset(stream);
      }
      if (stream != Streams.CONTROL && !latest.checkpoints().isEmpty()) {
        allowed[stream] =
            Math.min(allowed[stream], latest.checkpoints().getFirst().marks().get(stream));
      }
    }
  }

  void tick() {
    if (IntStream.range(0, Streams.COUNT).anyMatch(this::isDue)
        && turn.isDue(settings.trimMillis())) {
      IntStream.range(0, Streams.COUNT).filter(this::isDue).forEach(this::trim);
    }
  }

  private boolean isDue(int stream) {
    return !isBusy[stream] && allowed[stream] > trimmed[stream];
  }

  private void trim(int stream) {
    long beforeOffset = allowed[stream];
    isBusy[stream] = true;
    jobs.attempt(
        () -> {
          log.trim(stream, beforeOffset);
          return beforeOffset;
        },
        _ -> {
          telemetry.count("streams_trimmed", 1);
          trimmed[stream] = beforeOffset;
          isBusy[stream] = false;
        },
        () -> {
          telemetry.count("trims_failed", 1);
          isBusy[stream] = false;
        });
  }
}
