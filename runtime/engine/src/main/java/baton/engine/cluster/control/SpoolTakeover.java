package baton.engine.cluster.control;

import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Periodic;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * What the winner of a claim does first, if the last leader has left spools open. It seals them,
 * and adopts the manifests that they hold and the control stream lacks.
 */
public final class SpoolTakeover {
  private static final long REREAD_MILLIS = 200;

  private final WorkerClock clock;
  private final Telemetry telemetry;
  private final Jobs jobs;
  private final Log log;
  private final ControlLogState logState;
  private final OpenSpools inherited;
  private final SpoolReadings readings;
  private final Periodic rereads;

  /** Their spools may yet get a note, or restart on another disk. */
  private final List<SpoolReader> idleReaders = new ArrayList<>();

  private OptionalLong lossFoundAt = OptionalLong.empty();
  private Runnable done;
  private List<SpooledManifest> adopted = List.of();
  private boolean isOver;

  /** The state must end with this worker's claim. The jobs must be for this alone. */
  public SpoolTakeover(
      WorkerClock clock, Telemetry telemetry, Jobs jobs, Log log, ControlLogState logState) {
    this.clock = clock;
    this.telemetry = telemetry;
    this.jobs = jobs;
    this.log = log;
    this.logState = logState;
    inherited = logState.openSpools();
    readings = new SpoolReadings(inherited);
    rereads = new Periodic(clock);
  }

  /** Calls back, at once if it can, when the state has every manifest that will ever count. */
  public void start(Runnable done) {
    this.done = done;
    if (readings.areEnough()) {
      adopt(List.of());
      return;
    }
    inherited.all().forEach(opened -> read(new SpoolReader(log, inherited, opened)));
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
    if (isOver) {
      return;
    }
    jobs.tick();
    if (!idleReaders.isEmpty() && rereads.isDue(REREAD_MILLIS)) {
      idleReaders.forEach(this::read);
      idleReaders.clear();
    }
  }

  public long troubleMillis() {
    return isOver
        ? 0
        : Math.max(jobs.troubleMillis(), clock.now() - lossFoundAt.orElse(clock.now()));
  }

  public void close() {
    isOver = true;
    jobs.close();
  }

  private void read(SpoolReader reader) {
    jobs.insist(
        _ -> reader.sealAndRead(),
        reader::progress,
        reading -> {
          readings.add(reading);
          if (readings.areEnough()) {
            adopt(readings.after(inherited));
          } else if (!reading.isUnbroken()) {
            idleReaders.add(reader);
            readings.describeLoss().ifPresent(this::reportLoss);
          }
        });
  }

  private void reportLoss(String description) {
    if (lossFoundAt.isEmpty()) {
      lossFoundAt = OptionalLong.of(clock.now());
      telemetry.notice(LifecycleEvent.AWAITING_OPERATOR, description);
    }
  }

  private void adopt(List<SpooledManifest> run) {
    close();
    adopted = run;
    if (!adopted.isEmpty()) {
      telemetry.count("manifests_adopted", adopted.size());
    }
    logState.adopt(adopted);
    done.run();
  }
}
