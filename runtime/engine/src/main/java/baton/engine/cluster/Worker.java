package baton.engine.cluster;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.admission.AdmissionQueue;
import baton.engine.cluster.admission.Headroom;
import baton.engine.cluster.admission.ReplyListener;
import baton.engine.cluster.code.DeployRequest;
import baton.engine.cluster.code.DeployResult;
import baton.engine.cluster.code.Deployer;
import baton.engine.cluster.code.ProgramCache;
import baton.engine.cluster.code.ProgramListener;
import baton.engine.cluster.control.Checkpoint;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.membership.MembershipState;
import baton.engine.cluster.membership.ProviderChanger;
import baton.engine.cluster.membership.VersionRaiser;
import baton.engine.cluster.pending.AskedWaits;
import baton.engine.cluster.pending.OverdueWork;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.port.Provider;
import baton.engine.cluster.port.WorkerPorts;
import baton.engine.cluster.quarantine.CrashReports;
import baton.engine.cluster.quarantine.ReleaseResult;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.storage.FillLink;
import baton.engine.cluster.storage.LocalSnapshotStore;
import baton.engine.cluster.storage.ReplyGate;
import baton.engine.cluster.support.ClusterClock;
import baton.engine.cluster.support.DeferredEvents;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Periodic;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.PacketEncoding;
import baton.engine.cluster.wire.PeerMessage;
import baton.engine.cluster.wire.PeerSender;
import baton.engine.state.Partitioner;
import baton.steps.bytes.MalformedBytes;
import baton.steps.calls.Catalogue;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The engine's entry point: one worker as a state machine with no threads, clocks or I/O of its
 * own. The server, or the simulator, feeds it ticks, peer messages and clients' submissions, and
 * provides its {@code port}s.
 *
 * <p>One thread must call every method, run the events that jobs return, and take every callback.
 * If any of that throws, the process must stop.
 */
public final class Worker {

  private final WorkerClock clock;
  private final Telemetry telemetry;
  private final DeferredEvents deferred = new DeferredEvents();
  private final SettingsInForce settings;
  private final PeerSender peerSender;
  private final AdmissionQueue admission;
  private final LocalSnapshotStore localStore;
  private final ReplyGate replyGate;
  private final ProgramCache programCache;
  private final Deployer deployer;
  private final VersionRaiser versionRaiser;
  private final ProviderChanger providerChanger;
  private final StatusBuilder statusBuilder;
  private final RoleStateMachine roles;
  private final Periodic leaveReminder;
  private final List<Runnable> leaveCallbacks = new ArrayList<>();

  public Worker(
      ClusterMember self,
      Settings ownSettings,
      WorkerPorts ports,
      ProgramListener programListener) {
    Platform platform = ports.platform();
    clock = new WorkerClock(platform);
    telemetry = new Telemetry(platform, ownSettings.process().delayMillis());
    settings = new SettingsInForce(ownSettings, ports.platform().heapBytes(), telemetry);
    Supplier<Jobs> newJobs = () -> new Jobs(clock, telemetry, platform);
    peerSender =
        new PeerSender(self, deferred, platform, peerMessage -> route(self.address(), peerMessage));
    admission = new AdmissionQueue(clock, telemetry, ownSettings.admission());
    localStore =
        new LocalSnapshotStore(
            ownSettings.snapshots().maxUncutBytes(),
            clock,
            telemetry,
            newJobs,
            ports.log(),
            ports.disk(),
            new FillLink(
                (address, message) -> peerSender.send(address, new PeerMessage.Fill(message)),
                platform::secretRandom),
            this::progressed);
    replyGate = new ReplyGate(ownSettings, clock, telemetry, newJobs.get(), localStore.witness());
    programCache = new ProgramCache(newJobs, ports.log(), ports.programLoader(), this::progressed);
    deployer =
        new Deployer(
            clock,
            telemetry,
            newJobs,
            ports.log(),
            ports.programLoader(),
            peerSender,
            this::passReadBarrier);
    versionRaiser = new VersionRaiser(clock, peerSender);
    providerChanger = new ProviderChanger(clock, peerSender);
    MembershipState membership = new MembershipState(self, clock);
    WorkerServices services =
        new WorkerServices(
            self,
            settings,
            clock,
            new ClusterClock(clock, telemetry),
            telemetry,
            deferred,
            newJobs,
            ports,
            peerSender,
            admission,
            localStore,
            replyGate,
            programCache,
            membership,
            new CrashReports(clock, telemetry, platform),
            new AskedWaits(clock),
            programListener,
            deployer::isBusy);
    statusBuilder = new StatusBuilder(clock, telemetry, admission, localStore);
    roles = new RoleStateMachine(services, deployer, statusBuilder::ended);
    leaveReminder = new Periodic(clock);
  }

  /**
   * Call it every {@link Settings#TICK_MILLIS}, in turn with the peer messages that have arrived.
   */
  public void tick() {
    clock.tick();
    admission.tick();
    localStore.tick();
    replyGate.tick();
    programCache.tick();
    roles.tick();
    deferred.runAll();

    advanceDeployment();
    Optional<Roster> serving =
        roles.generation().filter(Generation::isServing).map(Generation::roster);
    versionRaiser.tick(serving, settings.current().membership());
    providerChanger.tick(serving, settings.current().membership());
    advanceLeaving();
  }

  /**
   * Call it after each run of events, before waiting for more. It runs deferred events, and asks
   * for a batch if requests are waiting.
   */
  public void flush() {
    do {
      deferred.runAll();
      roles.generation().ifPresent(generation -> generation.memberRole().flush());
    } while (!deferred.isEmpty());
  }

  public void receive(String fromAddress, byte[] peerMessage) {
    PeerMessage decoded;
    try {
      decoded = PacketEncoding.decode(peerMessage);
    } catch (MalformedBytes e) {
      telemetry.notice(LifecycleEvent.BAD_FRAME, "from " + fromAddress + ": " + e.getMessage());
      return;
    }
    route(fromAddress, decoded);
    deferred.runAll();
  }

  /** Nothing listens at that address. Report a refused connection, not a merely broken one. */
  public void refused(String address) {
    roles.generation().ifPresent(generation -> generation.refused(address));
  }

  /**
   * Calls back once, with a reply for each submission in order. A null reply means "retry": the
   * submission was refused or timed out, and may or may not run.
   *
   * @param client tells its connection from the others, with which it shares each batch fairly
   */
  public void submit(
      long client, List<Submission> submissions, Consumer<SubmissionReply[]> replies) {
    submit(
        client,
        submissions,
        null,
        0,
        ReplyListener.gathering(submissions.size(), replies),
        () -> true);
  }

  /**
   * The same in parts, for calls that a catalogue has read. One whose workflow a deploy changes is
   * refused. Once {@code isAwaited} is false, those that have not begun may be handed back.
   *
   * @param waitedMillis how long ago their client first sent them, which counts in an overload
   */
  public void submit(
      long client,
      List<Submission> submissions,
      Catalogue readWith,
      long waitedMillis,
      ReplyListener listener,
      BooleanSupplier isAwaited) {
    if (room() <= 0
        || submissions.isEmpty()
        || admission.shedsLoad(client, submissions.size(), waitedMillis)) {
      telemetry.count("submissions_refused", submissions.size());
      listener.refuseAll(submissions.size());
    } else {
      admission.admit(
          client,
          submissions,
          readWith,
          (indexes, part) -> replyGate.pass(part, passed -> listener.answered(indexes, passed)),
          isAwaited);
    }
  }

  public Headroom headroom() {
    return admission.headroom();
  }

  /** Calls back once every worker runs that code, or it has been refused, or a dry run is over. */
  public void deploy(DeployRequest request, Consumer<DeployResult> callback) {
    deploy(request, callback, () -> true);
  }

  /** The same, but no switch is asked for once {@code isAwaited} is false. */
  public void deploy(
      DeployRequest request, Consumer<DeployResult> callback, BooleanSupplier isAwaited) {
    deployer.deploy(request, callback, isAwaited);
  }

  /** Raises the cluster version to the newest that the members support. */
  public void raiseVersion(Consumer<VersionRaiser.Result> callback) {
    versionRaiser.raise(callback);
  }

  /** See {@link ProviderChanger#change}. */
  public void changeProvider(String key, List<Provider> next, Consumer<Optional<String>> callback) {
    providerChanger.change(key, next, callback);
  }

  /** Takes a request ID out of quarantine. Calls back once the log has that. */
  public void release(String requestId, Consumer<ReleaseResult> callback) {
    roles
        .generation()
        .filter(Generation::isServing)
        .ifPresentOrElse(
            generation -> generation.memberRole().quarantine().release(requestId, callback),
            () -> callback.accept(ReleaseResult.IN_DOUBT));
  }

  /** Hands this worker's partitions over, and calls back when the process may exit. */
  public void leave(Runnable left) {
    leaveCallbacks.add(left);
  }

  /**
   * Asks the leader to write bases, so that the log can drop all state from before the snapshot of
   * that number. The request is forgotten when the generation ends, so repeat it until the log
   * shows the result.
   */
  public void purgeBefore(long number) {
    roles
        .generation()
        .map(Generation::roster)
        .ifPresent(
            roster ->
                peerSender.send(
                    roster.member(BroadcastTree.LEADER),
                    new PeerMessage.Purge(roster.generation(), number)));
  }

  /**
   * Lets the log be trimmed up to those offsets once two more bases have been written, and asks for
   * the first. Only a leader does this, and it forgets both with the generation.
   */
  public void renewLog(long[] ends, boolean needsBase) {
    roles.generation().ifPresent(generation -> generation.renewLog(ends, needsBase));
  }

  /** Lets the log drop the history before that snapshot. Only a leader does this. */
  public void startFeedAt(Checkpoint start) {
    roles.generation().ifPresent(generation -> generation.startFeedAt(start));
  }

  /**
   * Whether every partition on this worker's disk has either reached that snapshot or been erased.
   */
  public boolean hasNoStateBefore(long number) {
    return localStore.hasNothingBefore(number);
  }

  /** Cheaper than {@link #status}. */
  public WorkerStatus.Phase phase() {
    if (roles.hasRetired()) {
      return WorkerStatus.Phase.LEFT;
    }
    if (roles.generation().filter(Generation::isServing).isPresent()) {
      return WorkerStatus.Phase.SERVING;
    }
    return roles.isInside() ? WorkerStatus.Phase.RECOVERING : WorkerStatus.Phase.JOINING;
  }

  /**
   * Finds the oldest late timers and unanswered effects of its own entities. It answers only while
   * it serves.
   */
  public void findOverdue(int limit, Consumer<List<OverdueWork>> answer) {
    roles
        .generation()
        .filter(Generation::isServing)
        .ifPresent(generation -> generation.memberRole().findOverdue(limit, answer));
  }

  /** Empty outside a generation. */
  public Optional<Roster> roster() {
    return roles.generation().map(Generation::roster);
  }

  /** That of its cluster. It is present whenever {@link #roster} is. */
  public Optional<Partitioner> partitioner() {
    return roles.generation().map(own -> own.memberRole().latestSnapshot().partitioner());
  }

  /** Its own settings, with the values of its latest leader for those that must agree. */
  public Settings settings() {
    return settings.current();
  }

  public WorkerStatus status() {
    return statusBuilder.status(
        phase(), room(), settings.current().membership().expectedWorkers(), roles.generation());
  }

  private int room() {
    return roles.isInside() && leaveCallbacks.isEmpty() && !replyGate.isFull()
        ? admission.room()
        : 0;
  }

  private void route(String fromAddress, PeerMessage peerMessage) {
    roles.receive(fromAddress, peerMessage);
  }

  private void progressed() {
    roles.generation().ifPresent(generation -> generation.memberRole().progressed());
  }

  private void advanceDeployment() {
    deployer.giveUpIfStuck();
    roles.generation().filter(Generation::isServing).ifPresent(this::advanceDeploymentIn);
  }

  private void advanceDeploymentIn(Generation generation) {
    MemberRole memberRole = generation.memberRole();
    deployer.tick(
        generation.roster(),
        memberRole.runningCode().orElseThrow(),
        memberRole.latestSnapshot(),
        generation.scheduler().progress().ranPosition(),
        settings.current().membership().heartbeatMillis());
  }

  /** A reply follows its own manifest, and so all that were committed before it was asked for. */
  private void passReadBarrier(Consumer<OptionalLong> callback) {
    submit(
        0,
        List.of(new Submission.Inspect("", "")),
        all ->
            callback.accept(
                all[0] == null ? OptionalLong.empty() : OptionalLong.of(all[0].position())));
  }

  private void advanceLeaving() {
    if (leaveCallbacks.isEmpty()) {
      return;
    }
    Optional<Generation> generation = roles.generation();
    boolean isLast = generation.filter(own -> own.roster().size() == 1).isPresent();
    if (isLast && admission.heldCount() > 0) {
      return; // Nobody else could answer those calls.
    } else if (roles.isDispensable() || (isLast && !generation.get().isServing())) {
      roles.retire();
      if (replyGate.isEmpty()) {
        leaveCallbacks.forEach(Runnable::run);
        leaveCallbacks.clear();
      }
    } else if (generation.isPresent()
        && leaveReminder.isDue(settings.current().membership().heartbeatMillis())) {
      Roster roster = generation.get().roster();
      peerSender.send(
          roster.member(BroadcastTree.LEADER),
          new PeerMessage.Leave(roster.generation(), generation.get().self()));
    }
  }
}
