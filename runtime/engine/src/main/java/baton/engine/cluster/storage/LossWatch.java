package baton.engine.cluster.storage;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Periodic;
import baton.engine.cluster.support.WorkerClock;
import java.util.List;
import java.util.SortedSet;

/**
 * Stops a leader whose log has lost records, whereupon no other can lead. It repeats the {@link
 * ReferenceCheck}, for which a failover does not wait, and keeps reading the objections, since an
 * outsider's would end no generation.
 */
public final class LossWatch {
  private static final long PERIOD_MILLIS = 1_000;

  private final Log log;
  private final Jobs jobs;
  private final Periodic turn;
  private final ReferenceCheck references;
  private boolean isReading;
  private long readOffset;

  public LossWatch(WorkerClock clock, Jobs jobs, Log log, ReferenceCheck references) {
    this.log = log;
    this.jobs = jobs;
    turn = new Periodic(clock);
    this.references = references;
  }

  public void tick(Snapshot latest) {
    if (!isReading && turn.isDue(PERIOD_MILLIS)) {
      isReading = true;
      long from = Math.max(readOffset, latest.streamOffsets().get(Streams.OBJECTIONS));
      jobs.attempt(
          () -> {
            long end = readObjections(latest, from);
            references.checkAll();
            return end;
          },
          end -> {
            readOffset = end;
            isReading = false;
          },
          () -> isReading = false);
    }
  }

  /** Runs in a job, and returns how far it has read. */
  private long readObjections(Snapshot latest, long from) {
    List<Log.Entry> unread = log.readFrom(Streams.OBJECTIONS, from);
    if (unread.isEmpty()) {
      return from;
    }
    SortedSet<String> objectors = Objections.forLossIn(latest, log).read();
    if (!objectors.isEmpty()) {
      throw new FatalException(SeenLoss.describe(objectors));
    }
    return unread.getLast().offset() + 1;
  }
}
