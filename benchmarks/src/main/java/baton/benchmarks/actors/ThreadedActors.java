package baton.benchmarks.actors;

import baton.engine.batch.IdRules;
import baton.engine.cluster.commit.CommitQueue;
import baton.engine.cluster.control.Manifest;
import baton.engine.pending.PendingIndex;
import baton.engine.run.CrashMarker;
import baton.engine.scheduler.Shard;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.BatchReport;
import baton.engine.scheduler.common.SchedulerCounters;
import baton.engine.scheduler.host.BatchHost;
import baton.engine.scheduler.host.HostDecoder;
import baton.engine.scheduler.host.HostEncoder;
import baton.engine.scheduler.order.PositionSequencer;
import baton.engine.scheduler.wire.Envelope;
import baton.engine.scheduler.wire.Topology;
import baton.engine.state.Change;
import baton.engine.state.Overlay;
import baton.engine.state.Partitioner;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * One generation, with a thread for each shard, host and encoder, and one for the sequencer. The
 * log is only a wait, and snapshots go to a hash map on a thread of its own.
 */
final class ThreadedActors implements AutoCloseable {
  private static final long SNAPSHOT_NANOS = 700_000_000;

  private record Counted(ActorThread thread, SchedulerCounters counters) {}

  private final ActorContext context;
  private final long logNanos;
  private final CompletableFuture<Void> end = new CompletableFuture<>();
  private final List<ActorThread> threads = new ArrayList<>();
  private final List<Consumer<Envelope>> mailboxes = new ArrayList<>();
  private final List<Counted> counted = new ArrayList<>();
  private final ActorThread storeThread = newThread("store");
  private final ActorThread sequencerThread = newThread("sequencer");
  private volatile Burst burst = new Burst(List.of());
  private volatile int windowOfAShard;

  // Only the sequencer's thread uses these.
  private final PositionSequencer sequencer;
  private final CommitQueue commits;
  private Manifest inFlight;
  private long committedAtNanos;
  private int unstoredParts;
  private long cutPosition;
  private long cutAtNanos = System.nanoTime();

  ThreadedActors(ActorContext context, long logNanos) {
    this.context = context;
    this.logNanos = logNanos;
    Topology topology = context.topology();
    for (int address = 0; address < topology.sequencer(); address++) {
      if (topology.isShard(address)) {
        addShard(address);
      } else {
        addHost(address, topology.isSlowHost(address) ? "slow host " : "host ");
      }
    }
    sequencer = new PositionSequencer(context);
    commits = new CommitQueue(context.first(), 0);
    mailboxes.add(envelope -> sequencerThread.post(() -> sequencer.receive(envelope)));
    counted.add(new Counted(sequencerThread, sequencer.counters()));
    sequencerThread.advanceBy(this::advanceSequencer);
    threads.forEach(ActorThread::start);
  }

  /** Returns once every call is answered. At most about {@code window} are open at a time. */
  void run(Burst calls, int window) {
    windowOfAShard = Math.ceilDiv(window, context.topology().shardCount());
    burst = calls;
    threads.forEach(thread -> thread.post(() -> {}));
    CompletableFuture.anyOf(calls.answered, end).join();
  }

  /** By each thread's name. */
  Map<String, Long> cpuNanos() {
    Map<String, Long> nanos = new LinkedHashMap<>();
    threads.forEach(thread -> nanos.put(thread.name(), thread.cpuNanos()));
    return nanos;
  }

  Map<String, Long> counters() {
    Map<String, Long> totals = new TreeMap<>();
    for (Counted each : counted) {
      var added = CompletableFuture.runAsync(() -> each.counters.addTo(totals), each.thread::post);
      CompletableFuture.anyOf(added, end).join();
    }
    return totals;
  }

  @Override
  public void close() {
    end.complete(null);
  }

  private ActorThread newThread(String name) {
    threads.add(new ActorThread(name, end));
    return threads.getLast();
  }

  private void addShard(int address) {
    ActorThread thread = newThread("shard " + address);
    Map<ByteBuffer, byte[]> store = new ConcurrentHashMap<>();
    Overlay overlay = new Overlay(key -> store.get(ByteBuffer.wrap(key)), Partitioner.UNKEYED);
    Shard shard = new Shard(context, address, overlay, new PendingIndex(overlay), CrashMarker.NONE);
    counted.add(new Counted(thread, shard.counters()));
    List<Envelope> inbox = new ArrayList<>();
    mailboxes.add(envelope -> thread.post(() -> inbox.add(envelope)));
    thread.advanceBy(
        () -> {
          long nowNanos = System.nanoTime();
          shard.receiveAll(new ArrayDeque<>(inbox), nowNanos);
          inbox.clear();
          Burst calls = burst;
          calls
              .take(Math.max(0, windowOfAShard - shard.openCount()), nowNanos)
              .forEach(request -> shard.submit(request, nowNanos));
          Shard.Output output = shard.advance(nowNanos);
          send(output.envelopes(), output.reports());
          calls.note(output.answers(), nowNanos);
          if (output.part() != null) {
            storeThread.post(
                () -> {
                  for (Change change : output.part().changes()) {
                    store.compute(ByteBuffer.wrap(change.key()), (_, _) -> change.value());
                  }
                  thread.post(overlay::dropOldestCut);
                  sequencerThread.post(() -> unstoredParts--);
                });
          }
          return output.answers().isEmpty() ? output.wakeAtNanos() : nowNanos;
        });
  }

  private void addHost(int address, String kind) {
    ActorThread thread = newThread(kind + address);

    ActorThread encoding = newThread("encoder " + address);
    BatchHost host = new BatchHost(context, address, CrashMarker.NONE);
    HostDecoder decoder = new HostDecoder(context);
    HostEncoder encoder = new HostEncoder(context, address);
    counted.add(new Counted(thread, host.counters()));
    mailboxes.add(envelope -> thread.post(() -> host.receive(decoder.decode(envelope))));
    thread.advanceBy(
        () -> {
          BatchHost.Output output = host.advance(System.nanoTime());
          if (!output.closed().isEmpty() || !output.envelopes().isEmpty()) {
            encoding.post(
                () -> {
                  HostEncoder.Output encoded = encoder.encode(output);
                  send(encoded.envelopes(), encoded.reports());
                });
          }
          return output.wakeAtNanos();
        });
  }

  private void send(List<Envelope> envelopes, List<BatchReport> reports) {
    context
        .topology()
        .spread(envelopes)
        .forEach(envelope -> mailboxes.get(envelope.to()).accept(envelope));
    for (BatchReport report : reports) {
      sequencerThread.post(
          () -> {
            sequencer.reported(report.firstPosition(), report.answerCount());
            commits.reported(
                report.firstPosition(), report.sources(), List.of(), report.digest(), 0);
          });
    }
  }

  private long advanceSequencer() {
    long nowNanos = System.nanoTime();
    if (inFlight != null && nowNanos >= committedAtNanos) {
      commits.committed();
      sequencer.committed(
          inFlight.settledPosition(),
          inFlight.batches().stream().mapToLong(Manifest.Listed::firstPosition).toArray());
      inFlight = null;
    }
    if (nowNanos >= cutAtNanos + SNAPSHOT_NANOS
        && unstoredParts == 0
        && commits.settledPosition() >= cutPosition
        && sequencer.allowsCut()) {
      cutAtNanos = nowNanos;
      unstoredParts = context.topology().shardCount();
      cutPosition = sequencer.cut();
    }
    sequencer.place(System.currentTimeMillis(), IdRules.NONE, Long.MAX_VALUE);
    PositionSequencer.Output output = sequencer.take();
    for (PositionSequencer.Range range : output.ranges()) {
      commits.placed(range.batch(), range.endPosition());
      if (range.isVoid()) {
        commits.reported(range.batch().firstPosition(), new long[0], List.of(), 0, 0);
      }
    }
    send(output.envelopes(), List.of());
    if (commits.nextManifest().orElse(null) instanceof Manifest manifest) {
      inFlight = manifest;
      committedAtNanos = nowNanos + logNanos;
    }
    return inFlight == null ? ActorContext.NEVER : committedAtNanos;
  }
}
