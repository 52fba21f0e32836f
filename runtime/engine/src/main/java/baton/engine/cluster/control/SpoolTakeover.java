package baton.engine.cluster.control;

import baton.engine.cluster.control.OpenSpools.Opened;
import baton.engine.cluster.control.SpoolReadings.Reading;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Spool;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Telemetry;
import java.util.List;

/**
 * What the winner of a claim does first, if the last leader has left spools open. It seals them,
 * and adopts the manifests that they hold and the control stream lacks. A leader that follows
 * itself has those in memory, which is quicker (journal page 514).
 */
public final class SpoolTakeover {
  private static final int FAILURES_BEFORE_PREPARING = 20;

  private final Telemetry telemetry;
  private final Jobs jobs;
  private final Log log;
  private final ControlLogState logState;
  private final OpenSpools inherited;
  private final SpoolReadings readings;
  private List<SpooledManifest> adopted = List.of();
  private boolean isOver;

  /** The state must end with this worker's claim. The jobs must be for this alone. */
  public SpoolTakeover(Telemetry telemetry, Jobs jobs, Log log, ControlLogState logState) {
    this.telemetry = telemetry;
    this.jobs = jobs;
    this.log = log;
    this.logState = logState;
    inherited = logState.openSpools();
    readings = new SpoolReadings(inherited);
  }

  /**
   * Calls back, at once if it can, when the state has every manifest that will ever count.
   *
   * @param own what this worker has left as a leader
   */
  public void start(SpoolTail own, Runnable done) {
    if (readings.areEnough()) {
      adopt(List.of(), done);
      return;
    } else if (own.covers(inherited)) {
      telemetry.count("own_spools_adopted", 1);
      adopt(inherited.runAmong(own.manifests()), done);
      return;
    }
    for (Opened opened : inherited.all()) {
      jobs.insist(
          failures -> sealAndRead(opened, failures),
          reading -> {
            readings.add(reading);
            if (readings.areEnough()) {
              adopt(readings.after(inherited), done);
            }
          });
    }
  }

  /**
   * Records the adopted manifests, and that the spools are closed. Call it just before the roster.
   * Until then a disk that has more may still come back, and so nothing is given up.
   */
  public void recordIn(ControlLogWriter controlLog) {
    for (SpooledManifest manifest : adopted) {
      controlLog.recordCopy(
          manifest, new OpenSpools(inherited.series(), manifest.number() + 1, inherited.all()));
    }
    if (!inherited.isEmpty()) {
      controlLog.recordWithNext(List.of(OpenSpools.NONE), 0);
    }
  }

  public void tick() {
    if (!isOver) {
      jobs.tick();
    }
  }

  public long troubleMillis() {
    return isOver ? 0 : jobs.troubleMillis();
  }

  public void close() {
    isOver = true;
    jobs.close();
  }

  /** Runs in a job. Rule 5: after the seal, this spool commits nothing more for the last leader. */
  private Reading sealAndRead(Opened opened, int failures) {
    if (failures > 0 && failures % FAILURES_BEFORE_PREPARING == 0) {
      var _ = log.prepareSpools(); // Spools that an operator has deleted count as empty disks.
    }
    try (Spool spool = log.spool(opened.node())) {
      var _ = spool.append(SpooledManifest.seal());
      return Reading.of(inherited, opened, spool);
    }
  }

  private void adopt(List<SpooledManifest> run, Runnable done) {
    close();
    adopted = run;
    if (!adopted.isEmpty()) {
      telemetry.count("manifests_adopted", adopted.size());
    }
    logState.adopt(adopted);
    done.run();
  }
}
