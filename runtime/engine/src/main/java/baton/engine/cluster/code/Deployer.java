package baton.engine.cluster.code;

import baton.engine.cluster.control.Roster;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.ProgramLoader;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.PeerMessage;
import baton.engine.cluster.wire.PeerMessage.SearchReport.Finding;
import baton.engine.cluster.wire.PeerSender;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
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
  private final PeerSender peerSender;
  private final ReadBarrier readBarrier;

  /** The latest of each, by whether it is a preview. */
  private final Map<Boolean, Deployment> deployments = new TreeMap<>();

  public Deployer(
      WorkerClock clock,
      Telemetry telemetry,
      Supplier<Jobs> newJobs,
      Log log,
      ProgramLoader programLoader,
      PeerSender peerSender,
      ReadBarrier readBarrier) {
    this.clock = clock;
    this.telemetry = telemetry;
    this.newJobs = newJobs;
    this.log = log;
    this.programLoader = programLoader;
    this.peerSender = peerSender;
    this.readBarrier = readBarrier;
  }

  public void deploy(
      DeployRequest request, Consumer<DeployResult> callback, BooleanSupplier isAwaited) {
    DeployCaller caller = new DeployCaller(callback, isAwaited);
    boolean isPreview = request.mode() == DeployRequest.Mode.PREVIEW;
    Deployment deployment = deployments.get(isPreview);
    if (deployment != null && !deployment.isDone()) {
      if (deployment.join(request, caller)) {
        return;
      }
      deployment.giveUpIfAbandoned();
    }
    if (deployment == null || deployment.isDone()) {
      deployments.put(
          isPreview,
          new Deployment(
              clock,
              telemetry,
              newJobs,
              log,
              programLoader,
              peerSender,
              readBarrier,
              request,
              caller));
    } else {
      callback.accept(DeployResult.refused("This worker is in the middle of another deploy."));
    }
  }

  public boolean isBusy() {
    return !underWay().isEmpty();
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

  /** As {@link TrailingSearch#advanceTo}, if this worker is searching the state for that code. */
  public long searchAhead(String codeHash, Snapshot latest) {
    return searchFor(codeHash).map(search -> search.advanceTo(latest)).orElse(Long.MAX_VALUE);
  }

  public void finishSearch(String leaderAddress, PeerMessage.FinishSearch question) {
    Consumer<Finding> report =
        finding ->
            peerSender.send(
                leaderAddress,
                new PeerMessage.SearchReport(
                    question.codeHash(), question.snapshot().number(), finding));
    searchFor(question.codeHash())
        .ifPresentOrElse(
            search -> search.finishAt(question.snapshot(), report),
            () -> report.accept(Finding.NOT_PASSED));
  }

  private Optional<TrailingSearch> searchFor(String codeHash) {
    return underWay().stream().flatMap(each -> each.searchFor(codeHash).stream()).findFirst();
  }

  private List<Deployment> underWay() {
    deployments.values().removeIf(Deployment::isDone);
    return List.copyOf(deployments.values());
  }
}
