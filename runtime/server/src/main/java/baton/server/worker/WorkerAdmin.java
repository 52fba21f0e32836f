package baton.server.worker;

import baton.engine.cluster.WorkerStatus;
import baton.engine.cluster.code.DeployRequest;
import baton.engine.cluster.code.DeployResult;
import baton.engine.cluster.membership.VersionRaiser;
import baton.engine.cluster.pending.EffectBacklog;
import baton.engine.cluster.port.Bucket;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.Crash;
import baton.engine.cluster.port.Provider;
import baton.engine.cluster.quarantine.ReleaseResult;
import baton.server.archive.LogReader;
import baton.server.disk.HashDisk;
import baton.server.effects.ReceiverTable;
import baton.server.files.PurgeableLog;
import baton.server.http.backend.Admin;
import baton.server.kafka.KafkaLog;
import baton.server.kafka.LateAppends;
import baton.server.kafka.LogNodeMonitor;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Carries an operator's requests to the engine thread, and tells what the worker knows. */
final class WorkerAdmin implements Admin {
  /** Time for the last replies to get out, the operator's among them. */
  private static final long LEAVE_GRACE_MILLIS = 300;

  /** Long enough for the log to replace a node. */
  private static final Duration LOG_TIMEOUT = Duration.ofSeconds(15);

  record MemberView(
      String name, String address, int newestVersion, int partitions, LoadPoller.Report report) {}

  private final EngineThread engine;
  private final Departure departure;
  private final ClusterMember self;
  private final LoadPoller loadPoller;
  private final PendingCollector pending;
  private final RecentEvents events;
  private final WorkerMetrics metrics;
  private final LogReader logReader;
  private final Supplier<List<LogNodeMonitor.LogNode>> logNodes;
  private final Supplier<Optional<LateAppends.Window>> lateAppends;
  private final boolean hasLogNodes;
  private final Purger purger;
  private final ReceiverTable receivers;

  WorkerAdmin(
      EngineThread engine,
      Departure departure,
      ClusterMember self,
      LoadPoller loadPoller,
      PendingCollector pending,
      RecentEvents events,
      PurgeableLog log,
      HashDisk disk,
      CodeVersions codeVersions,
      ReceiverTable receivers) {
    this.receivers = receivers;
    logReader = new LogReader(log, LOG_TIMEOUT);
    purger = new Purger(engine, log, logReader, disk, self.name());
    if (!engine.isScratch()) {
      Thread.ofPlatform()
          .name("purge schedule")
          .daemon()
          .start(new PurgeSchedule(engine, self, purger, logReader, disk, codeVersions));
      if (log.bucket().orElse(null) instanceof Bucket bucket) {
        Thread.ofPlatform()
            .name("copy watch")
            .daemon()
            .start(new CopyWatch(engine, self, purger, logReader, bucket));
      }
    }
    this.engine = engine;
    this.departure = departure;
    this.self = self;
    this.loadPoller = loadPoller;
    this.pending = pending;
    this.events = events;
    hasLogNodes = log instanceof KafkaLog;
    logNodes = log instanceof KafkaLog kafka ? kafka.monitor()::nodes : List::of;
    lateAppends = log instanceof KafkaLog kafka ? kafka::lateAppends : Optional::empty;
    metrics = new WorkerMetrics(engine, self, logNodes, codeVersions);
  }

  Purger purger() {
    return purger;
  }

  @Override
  public Map<String, Object> status() {
    WorkerStatus status = engine.status();
    if (status == null) {
      return Map.of();
    }
    loadPoller.ask(status.members());
    List<MemberView> members = members(status);
    Map<String, Object> fields =
        new HashMap<>(
            Map.of(
                "name", self.name(),
                "phase", status.phase().name().toLowerCase(Locale.ROOT),
                "generation", status.generation(),
                "codeHash", status.codeHash(),
                "members", members,
                "hasLogNodes", hasLogNodes,
                "logNodes", logNodes.get(),
                "counters", status.counters(),
                "gauges", status.gauges(),
                "events", events.list()));
    fields.put(
        "effectBacklogs",
        EffectBacklog.sum(
            members.stream()
                .filter(member -> member.report() != null)
                .flatMap(member -> member.report().effectBacklogs().stream())));
    fields.put(
        "hasAllReports",
        status.ready()
            && members.stream()
                .map(MemberView::report)
                .allMatch(report -> report != null && report.hasBacklogsOf(status.generation())));
    lateAppends.get().ifPresent(window -> fields.put("lateAppends", window));
    return fields;
  }

  private List<MemberView> members(WorkerStatus status) {
    return IntStream.range(0, status.members().size())
        .mapToObj(
            index -> {
              ClusterMember member = status.members().get(index);
              int partitions = status.partitionCounts().get(index);
              return new MemberView(
                  member.name(),
                  member.address(),
                  member.newestVersion(),
                  partitions,
                  loadPoller.reportOf(member));
            })
        .toList();
  }

  @Override
  public CompletableFuture<String> purge(String id, PurgeScope scope) {
    return purger.purge(id, scope);
  }

  @Override
  public LogReader logReader() {
    return logReader;
  }

  @Override
  public CompletableFuture<Pending> pending(int limit) {
    WorkerStatus status = engine.status();
    return status == null || status.members().isEmpty()
        ? CompletableFuture.failedFuture(new Refused(self.name() + " is not serving"))
        : pending.ask(status.members(), limit);
  }

  @Override
  public void refresh(MeterRegistry registry) {
    metrics.refresh(registry);
  }

  /** A restore knows a deploy only by the position before it, so no two may have the same. */
  @Override
  public CompletableFuture<DeployResult> deploy(DeployRequest request, BooleanSupplier isAwaited) {
    CompletableFuture<DeployResult> result = new CompletableFuture<>();
    engine.post(
        worker ->
            worker.deploy(
                request, outcome -> result.complete(withMissingReceivers(outcome)), isAwaited));
    return result.thenCompose(
        outcome ->
            request.mode() == DeployRequest.Mode.SWITCH && outcome.refusal().isEmpty()
                ? engine.takePosition().thenApply(_ -> outcome)
                : result);
  }

  private DeployResult withMissingReceivers(DeployResult outcome) {
    return outcome.with(
        outcome.effectNames().stream()
            .filter(name -> outcome.refusal().isEmpty() && !receivers.has(name))
            .map(
                "The effect %s has no receiver, and will wait for `baton effect set %<s URL`."
                    ::formatted)
            .toList());
  }

  @Override
  public ReceiverTable receivers() {
    return receivers;
  }

  @Override
  public CompletableFuture<Void> changeProvider(String key, List<Provider> next) {
    CompletableFuture<Optional<String>> result = new CompletableFuture<>();
    engine.post(worker -> worker.changeProvider(key, next, result::complete));
    return result.thenAccept(
        problem -> {
          if (problem.isPresent()) {
            throw new Refused(problem.get());
          }
        });
  }

  @Override
  public CompletableFuture<String> raiseVersion() {
    CompletableFuture<VersionRaiser.Result> result = new CompletableFuture<>();
    engine.post(worker -> worker.raiseVersion(result::complete));
    return result.thenApply(
        outcome -> {
          if (!outcome.isDone()) {
            throw new Refused(outcome.message());
          }
          return outcome.message();
        });
  }

  @Override
  public Optional<List<Crash.Suspect>> quarantined() {
    return Optional.ofNullable(engine.status())
        .filter(WorkerStatus::ready)
        .map(WorkerStatus::quarantined);
  }

  @Override
  public CompletableFuture<ReleaseResult> release(String requestId) {
    CompletableFuture<ReleaseResult> result = new CompletableFuture<>();
    engine.post(worker -> worker.release(requestId, result::complete));
    return result;
  }

  @Override
  public CompletableFuture<String> leave() {
    WorkerStatus status = engine.status();
    if (status != null && status.members().equals(List.of(self))) {
      return CompletableFuture.failedFuture(
          new Refused(self.name() + " is the only worker, so nobody could take over."));
    }
    CompletableFuture<String> left = departure.begin().thenApply(_ -> self.name() + " has left.");
    var _ =
        left.thenRunAsync(
            () -> engine.end().complete(null),
            CompletableFuture.delayedExecutor(LEAVE_GRACE_MILLIS, TimeUnit.MILLISECONDS));
    return left;
  }
}
