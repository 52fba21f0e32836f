package baton.engine.cluster.code;

import baton.engine.cluster.control.Roster;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.ProgramLoader;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.FrameSender;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Accepts deploys on this worker, one at a time. */
public final class Deployer {
  private final WorkerClock clock;
  private final Telemetry telemetry;
  private final Supplier<Jobs> newJobs;
  private final Log log;
  private final ProgramLoader programLoader;
  private final FrameSender frameSender;
  private Deployment deployment;

  public Deployer(
      WorkerClock clock,
      Telemetry telemetry,
      Supplier<Jobs> newJobs,
      Log log,
      ProgramLoader programLoader,
      FrameSender frameSender) {
    this.clock = clock;
    this.telemetry = telemetry;
    this.newJobs = newJobs;
    this.log = log;
    this.programLoader = programLoader;
    this.frameSender = frameSender;
  }

  public void deploy(DeployRequest request, Consumer<DeployResult> callback) {
    if (!isBusy()) {
      deployment =
          new Deployment(
              clock, telemetry, newJobs, log, programLoader, frameSender, request, callback);
    } else if (!deployment.join(request, callback)) {
      callback.accept(DeployResult.refused("This worker is in the middle of another deploy."));
    }
  }

  public void giveUpIfStuck() {
    if (isBusy()) {
      deployment.giveUpIfStuck();
    }
  }

  /** Call it on each tick while this worker serves. */
  public void tick(
      Roster roster,
      ProgramCache.Loaded running,
      Snapshot latest,
      long settledPosition,
      long reminderMillis) {
    if (isBusy()) {
      deployment.tick(roster, running.code(), latest, settledPosition, reminderMillis);
    }
  }

  private boolean isBusy() {
    return deployment != null && !deployment.isDone();
  }
}
