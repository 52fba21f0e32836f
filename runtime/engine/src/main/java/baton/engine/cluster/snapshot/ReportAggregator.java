package baton.engine.cluster.snapshot;

import static baton.engine.cluster.support.WorkerClock.NEVER;

import baton.engine.cluster.control.KindSet;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.settings.MembershipSettings;
import baton.engine.cluster.storage.SnapshotPart;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.Links;
import baton.engine.cluster.wire.MemberChannel;
import baton.engine.cluster.wire.Message.Report;
import baton.engine.cluster.wire.Message.Task;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * Collects reports that a restore, a delta, a base or a layer is finished. Once this worker and all
 * its children in the tree have reported, it sends one combined report to its parent. Only one task
 * of each kind is under way at a time, so a later one means that the one before was given up.
 */
public final class ReportAggregator {
  private static final int TIMEOUT_FACTOR = 3;

  private static final class PartialReport {
    final Set<Integer> missing = new TreeSet<>();
    final List<SnapshotPart> parts = new ArrayList<>();
    long number;
    long lastingBytes;
    KindSet storedKinds = KindSet.EMPTY;
    long mostReportedAt = NEVER;
  }

  private final MembershipSettings settings;
  private final WorkerClock clock;
  private final MemberChannel channel;
  private final Supplier<KindSet> ownStoredKinds;
  private final Map<Task, PartialReport> partials = new EnumMap<>(Task.class);

  public ReportAggregator(
      MembershipSettings settings,
      WorkerClock clock,
      MemberChannel channel,
      Supplier<KindSet> ownStoredKinds) {
    this.ownStoredKinds = ownStoredKinds;
    this.settings = settings;
    this.clock = clock;
    this.channel = channel;
  }

  public void add(int worker, Report report) {
    PartialReport partial =
        partials.compute(
            report.task(),
            (_, old) ->
                old == null || old.number < report.number() ? expectAll(report.number()) : old);
    if (partial.number > report.number()) {
      return;
    }
    partial.missing.remove(worker);
    partial.parts.addAll(report.parts());
    partial.lastingBytes += report.lastingBytes();
    partial.storedKinds =
        partial.storedKinds.union(
            worker == channel.self() ? ownStoredKinds.get() : report.storedKinds());
    if (partial.missing.isEmpty()) {
      partials.remove(report.task());
      channel.sendUp(
          new Report(
              report.task(),
              report.number(),
              partial.parts,
              partial.lastingBytes,
              partial.storedKinds));
    } else if (2 * partial.missing.size() <= channel.children().size()) {
      partial.mostReportedAt = Math.min(partial.mostReportedAt, clock.now());
    }
  }

  /**
   * A worker whose disk or log is far slower than the others' holds up every snapshot, and in the
   * end every batch. One with children of its own gets time to blame them first.
   */
  public void blameLaggards(Links.Trouble trouble) {
    PartialReport delta = partials.get(Task.DELTA);
    long timeoutMillis = (long) TIMEOUT_FACTOR * settings.slownessMillis();
    if (delta == null || clock.now() - delta.mostReportedAt < timeoutMillis) {
      return;
    }
    for (int worker : delta.missing) {
      boolean isLeaf = worker == channel.self() || channel.tree().childrenOf(worker).isEmpty();
      if (isLeaf || clock.now() - delta.mostReportedAt >= 2 * timeoutMillis) {
        trouble.suspect(worker, LifecycleEvent.SUSPECTED_SLOW);
      }
    }
  }

  private PartialReport expectAll(long number) {
    PartialReport partial = new PartialReport();
    partial.number = number;
    partial.missing.add(channel.self());
    partial.missing.addAll(channel.children());
    return partial;
  }
}
