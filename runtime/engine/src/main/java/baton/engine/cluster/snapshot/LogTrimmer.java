package baton.engine.cluster.snapshot;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.settings.SnapshotSettings;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Periodic;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;

/**
 * Deletes what recovery no longer needs from the log, keeping one snapshot and one base in reserve.
 * It trims input up to the snapshot before the latest, and deltas up to the base or layer before
 * the latest. Both are committed, so even a deposed leader trims safely. It never goes past the
 * oldest {@link Checkpoint}.
 */
final class LogTrimmer {
  private final SnapshotSettings settings;
  private final Telemetry telemetry;
  private final Log log;
  private final Jobs jobs;
  private final Periodic turn;
  private final long[] allowed = new long[Streams.COUNT];
  private long[] trimmed = new long[Streams.COUNT];
  private boolean changed;
  private boolean busy;

  LogTrimmer(
      SnapshotSettings settings, WorkerClock clock, Telemetry telemetry, Log log, Jobs jobs) {
    this.settings = settings;
    this.telemetry = telemetry;
    this.log = log;
    this.jobs = jobs;
    turn = new Periodic(clock);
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
    changed = true;
  }

  void tick() {
    if (busy || !changed || !turn.isDue(settings.trimMillis())) {
      return;
    }
    long[] from = trimmed;
    long[] to = allowed.clone();
    busy = true;
    changed = false;
    jobs.attempt(
        () -> trim(from, to),
        count -> {
          telemetry.count("streams_trimmed", count);
          trimmed = to;
          busy = false;
        },
        () -> {
          changed = true;
          busy = false;
        });
  }

  /** Runs in a job. */
  private int trim(long[] from, long[] to) {
    int count = 0;
    for (int stream = 0; stream < Streams.COUNT; stream++) {
      if (to[stream] > from[stream]) {
        log.trim(stream, to[stream]);
        count++;
      }
    }
    return count;
  }
}
