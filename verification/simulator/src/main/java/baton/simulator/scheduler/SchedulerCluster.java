package baton.simulator.scheduler;

import baton.engine.batch.Batch;
import baton.engine.batch.ClientRequest;
import baton.engine.batch.IdRules;
import baton.engine.batch.RequestAnswer;
import baton.engine.cluster.commit.CommitQueue;
import baton.engine.cluster.control.Manifest;
import baton.engine.pending.PendingIndex;
import baton.engine.run.CrashMarker;
import baton.engine.run.KeptWork;
import baton.engine.scheduler.Shard;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.BatchReport;
import baton.engine.scheduler.common.PeerMemory;
import baton.engine.scheduler.common.SchedulerCounter;
import baton.engine.scheduler.common.SchedulerTuning;
import baton.engine.scheduler.host.BatchHost;
import baton.engine.scheduler.host.HostDecoder;
import baton.engine.scheduler.host.HostEncoder;
import baton.engine.scheduler.order.PositionSequencer;
import baton.engine.scheduler.wire.ActorCodec;
import baton.engine.scheduler.wire.Envelope;
import baton.engine.scheduler.wire.Topology;
import baton.engine.settings.Tuning;
import baton.engine.state.Change;
import baton.engine.state.Overlay;
import baton.engine.state.Partitioner;
import baton.engine.state.Placement;
import baton.engine.state.StateKey;
import baton.engine.state.Store;
import baton.simulator.cluster.EventLoop;
import baton.steps.program.Program;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * One generation of the async scheduler. Every shard, host, decoder and encoder takes its turns at
 * its own pace, as if it had a thread, and only bytes pass between actors.
 */
public final class SchedulerCluster {
  /**
   * The log's time runs this much faster than the simulation's, so that keys made from it change
   * often.
   */
  private static final int MILLIS_IN_A_MILLI = 10;

  private static final int GENERATIONS_FOR_AN_AUDIT = 4;

  /**
   * @param budgets by shard. A host has those of the shard with its own index
   * @param isCalm whether no link or append stalls, and snapshots are cut only on request
   */
  record Setup(
      Topology topology,
      SchedulerTuning tuning,
      IntFunction<Tuning> budgets,
      Batch first,
      long fingerprintKey,
      LongSupplier timeMillis,
      boolean isCalm) {}

  /** Calls an actor's {@code advance} a little after its events, so that several may share it. */
  private final class Turns {
    private final LongSupplier advance;
    private long dueMicros = Long.MAX_VALUE;

    /** {@code advance} returns when to be called again, in nanoseconds. */
    Turns(LongSupplier advance) {
      this.advance = advance;
    }

    void soon() {
      by(loop.now() + loop.random.nextInt(200));
    }

    private void by(long micros) {
      if (micros < dueMicros) {
        dueMicros = micros;
        links.at(micros, () -> take(micros));
      }
    }

    private void take(long micros) {
      if (micros == dueMicros) {
        dueMicros = Long.MAX_VALUE;
        long nanos = advance.getAsLong();
        if (nanos != ActorContext.NEVER) {
          by(Math.max(loop.now(), Math.ceilDiv(nanos, 1_000)) + loop.random.nextInt(200));
        }
      }
    }
  }

  /** Makes each run on a slow host take time, in which that says nothing. */
  private final class Stalls {
    private final BatchHost host;
    private BatchHost.Output held;
    private long endMicros;

    Stalls(BatchHost host) {
      this.host = host;
    }

    BatchHost.Output advance() {
      boolean hasStalled = held != null;
      if (!hasStalled) {
        long runCount = host.counters().get(SchedulerCounter.VISITS);
        held = host.advance(nanos());
        endMicros =
            loop.now() + slowRunMicros * (host.counters().get(SchedulerCounter.VISITS) - runCount);
      }
      if (loop.now() < endMicros) {
        return new BatchHost.Output(List.of(), List.of(), 1_000 * endMicros);
      }
      BatchHost.Output output = held;
      held = null;
      return hasStalled
          ? new BatchHost.Output(output.closed(), output.envelopes(), nanos())
          : output;
    }
  }

  private final EventLoop loop;
  private final SchedulerHistory history;
  private final Setup setup;
  private final boolean isTracing;
  private final Consumer<RequestAnswer> clients;
  private final ActorContext context;
  private final Topology topology;
  private final SeededLinks links;
  private final List<Shard> shards = new ArrayList<>();
  private final List<Overlay> overlays = new ArrayList<>();
  private final List<BatchHost> hosts = new ArrayList<>();
  private final List<HostEncoder> encoders = new ArrayList<>();
  private final List<Consumer<Envelope>> mailboxes = new ArrayList<>();
  private final List<Turns> turns = new ArrayList<>();
  private final long[] sentBytes;
  private final PositionSequencer sequencer;
  private final CommitQueue commits;
  private final long cutPeriodMicros;
  private final double slowAppendChance;
  private long nextCutMicros;
  private long slowRunMicros;
  private long logStalledUntilMicros;

  // The snapshot under way. There is none while the list is null.
  private List<List<Change>> parts;
  private long cutPosition;

  /** The counters when the latest committed snapshot was cut, and when the one under way was. */
  private Map<String, Long> safeTotals = Map.of();

  private Map<String, Long> totalsAtCut;

  /** Recovers from the history. The numbers of shards and hosts, and who owns what, are random. */
  public SchedulerCluster(
      EventLoop loop,
      SchedulerHistory history,
      SchedulerTuning tuning,
      Tuning budgets,
      boolean isTracing,
      Consumer<RequestAnswer> clients) {
    this(loop, history, drawSetup(loop, history, tuning, budgets), isTracing, clients);
  }

  SchedulerCluster(
      EventLoop loop,
      SchedulerHistory history,
      Setup setup,
      boolean isTracing,
      Consumer<RequestAnswer> clients) {
    this.loop = loop;
    this.history = history;
    this.setup = setup;
    this.isTracing = isTracing;
    this.clients = clients;
    topology = setup.topology;
    context = contextOf(0);
    sentBytes = new long[topology.shardCount()];
    links = new SeededLinks(loop, setup.isCalm);
    for (int address = 0; address < topology.sequencer(); address++) {
      if (topology.isShard(address)) {
        addShard(address);
      } else {
        addHost(address);
      }
    }
    sequencer = new PositionSequencer(context);
    commits = new CommitQueue(setup.first, 0);
    mailboxes.add(sequencer::receive);
    turns.add(new Turns(this::advanceSequencer));
    slowAppendChance = setup.isCalm ? 0 : 0.1 * loop.random.nextInt(3);
    cutPeriodMicros = setup.isCalm ? 86_400 * EventLoop.SECOND : loop.span(2_000, 200_000);
    slowRunMicros = setup.isCalm || loop.random.nextBoolean() ? 0 : loop.random.nextInt(1_000);
    nextCutMicros = loop.now() + cutPeriodMicros;
    turns.getLast().soon();
    loop.trace(
        "cluster",
        "%d shards, %d hosts, %d slow; %s"
            .formatted(
                topology.shardCount(),
                topology.hostCount(),
                topology.slowHostCount(),
                setup.tuning));
  }

  private static Setup drawSetup(
      EventLoop loop, SchedulerHistory history, SchedulerTuning tuning, Tuning budgets) {
    SplittableRandom random = loop.random;
    int shardCount = 1 + random.nextInt(random.nextInt(8) == 0 ? 32 : 6);
    int hostCount = 1 + random.nextInt(shardCount);
    Topology topology =
        new Topology(
            new Placement(Partitioner.UNKEYED, shardCount, _ -> random.nextInt(shardCount)),
            hostCount,
            1 + random.nextInt(hostCount));
    Batch next = history.recover();
    Batch first =
        new Batch(
            next.firstPosition(),
            next.timeMillis(),
            random.nextLong(),
            random.nextLong(),
            next.limits());
    return new Setup(
        topology,
        tuning,
        _ -> budgets,
        first,
        SchedulerHistory.FINGERPRINT_KEY,
        () -> MILLIS_IN_A_MILLI * loop.now() / EventLoop.MILLI,
        /* isCalm= */ false);
  }

  /** How long each run on a slow host takes from now on. */
  public void setSlowRunMicros(long micros) {
    slowRunMicros = micros;
  }

  /** To any shard. */
  public void submit(ClientRequest request) {
    int shard = loop.random.nextInt(shards.size());
    links.later(() -> submit(shard, request));
  }

  void submit(int shard, ClientRequest request) {
    shards.get(shard).submit(request, nanos());
    turns.get(shard).soon();
  }

  void allowHeavyRequests(boolean allowed) {
    hosts.forEach(host -> host.allowHeavyRequests(allowed));
  }

  void cutSoon() {
    nextCutMicros = loop.now();
    turns.getLast().soon();
  }

  void stallLogUntil(long micros) {
    logStalledUntilMicros = micros;
  }

  /** The counters of that shard, and of the hosts with its index. */
  Map<String, Long> totalsOf(int shard) {
    Map<String, Long> totals = new HashMap<>();
    totals.put("packet_bytes_sent", sentBytes[shard]);
    totals.put("held_reply_bytes", shards.get(shard).heldReplyBytes());
    totals.put("lent_bytes", shards.get(shard).lentBytes());
    shards.get(shard).counters().addTo(totals);
    for (int address = topology.host(0); address < topology.sequencer(); address++) {
      if (indexOf(address) == shard) {
        hosts.get(address - topology.host(0)).counters().addTo(totals);
      }
    }
    return totals;
  }

  /** Whether every loan is back, and every stamp has been forgotten. */
  public boolean isIdle() {
    return shards.stream().allMatch(Shard::isIdle) && hosts.stream().allMatch(BatchHost::isIdle);
  }

  /** Ends the generation, and adds up its counters. A crash also notes which paths it has met. */
  public void end(boolean isCrash) {
    links.close();
    shards.forEach(Shard::discard);
    if (isCrash && context.keepsWork()) {
      List<KeptWork> works =
          IntStream.range(0, topology.hostCount())
              .mapToObj(index -> hosts.get(index).handOver(List.of(encoders.get(index))))
              .toList();
      history.auditRecoveryWith(new RepairAudit(loop, setup.first.seedHigh(), works));
    }
    totals()
        .forEach(
            (name, total) -> {
              loop.count(name, total);
              if (isCrash && total > safeTotals.getOrDefault(name, 0L)) {
                loop.count(exposedNameOf(name), 1);
              }
            });
    loop.count(exposedNameOf("snapshots"), isCrash && parts != null ? 1 : 0);
  }

  /** The name for the crashes that came after such an event, and before a snapshot held it. */
  public static String exposedNameOf(String counterName) {
    return "crashes_met_by_" + counterName;
  }

  public Map<String, Long> totals() {
    Map<String, Long> totals = new HashMap<>();
    shards.forEach(shard -> shard.counters().addTo(totals));
    hosts.forEach(host -> host.counters().addTo(totals));
    sequencer.counters().addTo(totals);
    return totals;
  }

  /** An actor's number among those of its kind. */
  private int indexOf(int address) {
    return topology.isShard(address) || address == topology.sequencer()
        ? address % topology.sequencer()
        : address - (topology.isSlowHost(address) ? topology.slowHost(0) : topology.host(0));
  }

  /** An audit encodes each entity at each run, so only some generations have one. */
  private Program programOf(int address) {
    boolean isAudited =
        !setup.isCalm
            && !topology.isShard(address)
            && setup.first.seedLow() % GENERATIONS_FOR_AN_AUDIT == 0;
    return isAudited ? UndoAudit.of(history.program()) : history.program();
  }

  private ActorContext contextOf(int address) {
    ActorContext own =
        new ActorContext(
            programOf(address),
            topology,
            setup.tuning,
            setup.budgets.apply(indexOf(address)),
            setup.first,
            setup.fingerprintKey);
    int last = topology.sequencer() - 1;
    boolean isSmaller =
        own.budgets().budgetBytes() < setup.budgets.apply(indexOf(last)).budgetBytes();
    return isSmaller ? own.withPeers(PeerMemory.below(last)) : own;
  }

  private void addShard(int address) {
    Store store =
        key -> {
          StateKey name = StateKey.decode(key);
          if (topology.ownerOf(name.key()) != address) {
            throw new AssertionError("shard " + address + " does not own " + name);
          }
          return history.snapshot().get(name);
        };
    Overlay overlay = new Overlay(store, Partitioner.UNKEYED);
    overlays.add(overlay);
    Shard shard =
        new Shard(
            contextOf(address), address, overlay, new PendingIndex(overlay), CrashMarker.NONE);
    shards.add(shard);
    mailboxes.add(envelope -> shard.receive(envelope, nanos()));
    turns.add(new Turns(() -> advance(shard, address)));
  }

  private long advance(Shard shard, int address) {
    Shard.Output output = shard.advance(nanos());
    send(output.envelopes(), output.reports());
    output.answers().forEach(clients);
    if (output.part() != null) {
      links.send(
          address,
          topology.sequencer(),
          () -> {
            parts.add(output.part().changes());
            turns.getLast().soon();
          });
    }
    return output.wakeAtNanos();
  }

  /** The links of its two other threads have numbers that no actor has. */
  private void addHost(int address) {
    BatchHost host = new BatchHost(contextOf(address), address, CrashMarker.NONE);
    HostDecoder decoder = new HostDecoder(context);
    HostEncoder encoder = new HostEncoder(context, address);
    int helper = topology.sequencer() + 1;
    hosts.add(host);
    encoders.add(encoder);
    mailboxes.add(
        envelope -> {
          BatchHost.Input input = decoder.decode(envelope);
          links.send(
              helper,
              address,
              () -> {
                host.receive(input);
                turns.get(address).soon();
              });
        });
    Stalls stalls = new Stalls(host);
    turns.add(
        new Turns(
            () -> {
              BatchHost.Output output =
                  topology.isSlowHost(address) ? stalls.advance() : host.advance(nanos());
              if (!output.closed().isEmpty() || !output.envelopes().isEmpty()) {
                links.send(
                    address,
                    helper,
                    () -> {
                      HostEncoder.Output encoded = encoder.encode(output);
                      send(encoded.envelopes(), encoded.reports());
                    });
              }
              return output.wakeAtNanos();
            }));
  }

  /** A report may first wait for its input to reach the log, so reports keep no order. */
  private void send(List<Envelope> envelopes, List<BatchReport> reports) {
    for (Envelope envelope : topology.spread(envelopes)) {
      sentBytes[indexOf(envelope.from())] +=
          indexOf(envelope.from()) == indexOf(envelope.to()) ? 0 : envelope.bytes().length();
      links.send(envelope.from(), envelope.to(), () -> deliver(envelope));
    }
    reports.forEach(report -> links.at(loop.now() + appendMicros(), () -> reported(report)));
  }

  private long appendMicros() {
    return loop.chance(slowAppendChance) ? loop.random.nextLong(20_000) : links.delayMicros();
  }

  private void deliver(Envelope envelope) {
    if (isTracing) {
      new ActorCodec(context.types())
          .decode(envelope)
          .forEach(message -> loop.trace(envelope.from() + " > " + envelope.to(), "" + message));
    }
    mailboxes.get(envelope.to()).accept(envelope);
    turns.get(envelope.to()).soon();
  }

  private void reported(BatchReport report) {
    history.reported(report);
    sequencer.reported(report.firstPosition(), report.answerCount());
    commits.reported(report.firstPosition(), report.sources(), List.of(), report.digest(), 0);
    turns.getLast().soon();
  }

  private long advanceSequencer() {
    if (parts != null
        && parts.size() == shards.size()
        && commits.settledPosition() >= cutPosition) {
      history.commitSnapshot(cutPosition, parts);
      overlays.forEach(Overlay::dropOldestCut);
      safeTotals = totalsAtCut;
      parts = null;
      nextCutMicros = loop.now() + cutPeriodMicros;
    }
    if (parts == null && loop.now() >= nextCutMicros && sequencer.allowsCut()) {
      parts = new ArrayList<>();
      totalsAtCut = totals();
      cutPosition = sequencer.cut();
    }
    // Positions begin at the time in microseconds, as after a restore.
    sequencer.place(setup.timeMillis.getAsLong(), IdRules.NONE, loop.now());
    PositionSequencer.Output output = sequencer.take();
    for (PositionSequencer.Range range : output.ranges()) {
      commits.placed(range.batch(), range.endPosition());
      if (range.isVoid()) {
        commits.reported(range.batch().firstPosition(), new long[0], List.of(), 0, 0);
      }
    }
    send(output.envelopes(), List.of());
    commits.nextManifest().ifPresent(manifest -> links.later(() -> append(manifest)));
    return parts == null && loop.now() < nextCutMicros ? 1_000 * nextCutMicros : ActorContext.NEVER;
  }

  private void append(Manifest manifest) {
    if (loop.now() <= logStalledUntilMicros) {
      links.at(logStalledUntilMicros + 1, () -> append(manifest));
      return;
    }
    history.commit(manifest);
    if (loop.chance(0.25)) {
      history.requireRecoverable();
    }
    links.later(
        () -> {
          commits.committed();
          sequencer.committed(
              manifest.settledPosition(),
              manifest.batches().stream().mapToLong(Manifest.Listed::firstPosition).toArray());
          turns.getLast().soon();
        });
  }

  private long nanos() {
    return 1_000 * loop.now();
  }
}
