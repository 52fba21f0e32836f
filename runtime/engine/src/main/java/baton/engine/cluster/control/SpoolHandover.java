package baton.engine.cluster.control;

import baton.engine.cluster.control.OpenSpools.Opened;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Spool;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Telemetry;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/**
 * Rule 11. A leader that has stepped down keeps its {@link SpoolTail} until a later generation has
 * begun. It also appends that to the spools, so that whoever follows needs none that is away.
 */
public final class SpoolHandover {
  private final Telemetry telemetry;
  private final Jobs jobs;
  private final Log log;
  private final ControlReader reader;
  private final SpoolTail tail;

  /** Only the job uses it. */
  private final Set<Integer> servedNodes = new HashSet<>();

  private boolean hasStarted;

  /** The jobs must be for this alone. */
  public SpoolHandover(Telemetry telemetry, Jobs jobs, Log log, SpoolTail tail) {
    this.telemetry = telemetry;
    this.jobs = jobs;
    this.log = log;
    this.tail = tail;
    reader = new ControlReader(log, jobs::isClosed);
  }

  public SpoolTail tail() {
    return tail;
  }

  /** Call it once this worker is not about to lead again. */
  public void start() {
    if (!hasStarted) {
      hasStarted = true;
      jobs.insist(_ -> appendToSpools(), count -> telemetry.count("spools_handed_a_tail", count));
    }
  }

  public void tick() {
    jobs.tick();
  }

  public void close() {
    jobs.close();
  }

  /**
   * Runs in a job. The spools of a later leader are left alone, since an append would seal them.
   */
  private int appendToSpools() {
    OpenSpools listed = reader.outline(Optional.empty()).openSpools();
    if (listed.isEmpty() || !tail.covers(listed)) {
      return servedNodes.size();
    }
    String lastFailure = "";
    for (Opened opened : listed.all()) {
      try {
        appendTo(opened.node(), listed);
      } catch (LogUnavailable failure) {
        lastFailure = failure.getMessage();
      }
    }
    // A successor can do without any one log node.
    if (servedNodes.size() < Math.min(listed.all().size(), SpoolWriter.QUORUM)) {
      throw new LogUnavailable("cannot hand on the last manifests: " + lastFailure);
    }
    return servedNodes.size();
  }

  private void appendTo(int node, OpenSpools listed) {
    if (servedNodes.contains(node)) {
      return;
    }
    try (Spool spool = log.spool(node)) {
      for (SpooledManifest manifest : listed.runAmong(tail.manifests())) {
        var _ = spool.append(manifest.toBytes());
      }
      var _ = spool.append(tail.end().toBytes());
    }
    servedNodes.add(node);
  }
}
