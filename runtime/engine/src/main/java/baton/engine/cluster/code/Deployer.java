package baton.engine.cluster.code;

import baton.engine.cluster.control.Roster;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.ProgramLoader;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.FrameSender;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Accepts deploys on this worker, one at a time. A preview may run beside it, and keeps none out.
 */
public final class Deployer {
  private final WorkerClock clock;
  private final Telemetry telemetry;
  private final Supplier<Jobs> newJobs;
  private final Log log;
  private final ProgramLoader programLoader;
  private final FrameSender frameSender;

  /** The latest of each, by whether it is a preview. */
  private final Map<Boolean, Deployment> deployments = new TreeMap<>();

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
    boolean isPreview = request.mode() == DeployRequest.Mode.PREVIEW;
    Deployment deployment = deployments.get(isPreview);
    if (deployment == null || deployment.isDone()) {
      deployments.put(
          isPreview,
          new Deployment(
              clock, telemetry, newJobs, log, programLoader, frameSender, request, callback));
    } else if (!deployment.join(request, callback)) {
      callback.accept(DeployResult.refused("This worker is in the middle of another deploy."));
    }
  }

  public void giveUpIfStuck() {
    underWay().forEach(Deployment::giveUpIfStuck);
  }

  /** Call it on each tick while this worker serves. */
  public void tick(
      Roster roster,
      ProgramCache.Loaded running,
      Snapshot latest,
      long settledPosition,
      long reminderMillis) {
    for (Deployment deployment : underWay()) {
      deployment.tick(roster, running.code(), latest, settledPosition, reminderMillis);
    }
  }

  private List<Deployment> underWay() {
    deployments.values().removeIf(Deployment::isDone);
    return List.copyOf(deployments.values());
  }
}
