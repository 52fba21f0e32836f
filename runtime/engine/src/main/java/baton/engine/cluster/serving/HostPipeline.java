package baton.engine.cluster.serving;

import baton.engine.cluster.port.CodecThread;
import baton.engine.cluster.port.Job;
import baton.engine.cluster.port.Platform;
import baton.engine.run.CrashMarker;
import baton.engine.run.HostKind;
import baton.engine.run.KeptWork;
import baton.engine.run.VisitFailure;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.SchedulerCounters;
import baton.engine.scheduler.host.BatchHost;
import baton.engine.scheduler.host.Contention;
import baton.engine.scheduler.host.HostBatch;
import baton.engine.scheduler.host.HostDecoder;
import baton.engine.scheduler.host.HostEncoder;
import baton.engine.scheduler.wire.Envelope;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Runs a {@link BatchHost} on a thread of its own, between its decoder and its encoders. While the
 * host is relieved, one other thread decodes, and two take turns at encoding.
 *
 * <p>The host's thread has two kinds of job. One takes a delivery in, and the other is a turn,
 * which runs one batch at most. A turn that leaves work queues the next. So the host never waits
 * for the worker's thread, and a delivery waits for only one batch.
 *
 * <p>A host's envelopes leave in the order that it sent them, whichever encoder ends first. Only
 * its seals go ahead, since nothing else is for the sequencer. The gains are in journal page 521.
 */
final class HostPipeline {
  /**
   * Some envelopes for the host, or none if it only is to take a turn.
   *
   * @param isRelieved may differ from that of the last delivery only once a {@link Turn} has
   *     reported that one
   */
  record Delivery(List<Envelope> envelopes, long nanos, boolean allowsHeavy, boolean isRelieved) {}

  /**
   * What the host has done since its last turn.
   *
   * @param wakeAtNanos when it needs a delivery at the latest
   */
  record Turn(
      List<HostBatch> closed,
      int deliveryCount,
      long workedNanos,
      double fullness,
      long wakeAtNanos,
      boolean awaitsCommit,
      boolean hasBacklog) {}

  /** Is called on the worker's thread, and never once the pipeline is closed. */
  interface Listener {
    void sealed(List<Envelope> seals);

    void turnEnded(Turn turn, HostEncoder.Output output);

    void failed(VisitFailure failure);
  }

  private record Encoder(CodecThread thread, HostEncoder encoder) {}

  private final Platform platform;
  private final HostKind kind;
  private final boolean isSlow;
  private final int sequencer;
  private final Listener listener;
  private final HostDecoder decoder;
  private final BatchHost host;
  private final HostEncoder ownEncoder;
  private final List<Encoder> otherEncoders;
  private final EventOrder sealOrder = new EventOrder();
  private final EventOrder turnOrder = new EventOrder();

  /** The host's thread reads it, so that it begins no run for a generation that has ended. */
  private volatile boolean isClosed;

  // Only the host's thread uses these.
  private boolean isRelieved;
  private boolean isTurnQueued;
  private boolean hasFailed;
  private int nextEncoder;
  private int deliveryCount;
  private long deliveredNanos = Long.MIN_VALUE;
  private long workedNanos;

  HostPipeline(
      ActorContext context,
      int address,
      Platform platform,
      HostKind kind,
      CrashMarker marker,
      Listener listener) {
    this.platform = platform;
    this.kind = kind;
    this.listener = listener;
    isSlow = context.topology().isSlowHost(address);
    sequencer = context.topology().sequencer();
    decoder = new HostDecoder(context);
    host = new BatchHost(context, address, marker);
    ownEncoder = new HostEncoder(context, address);
    otherEncoders =
        isSlow
            ? List.of()
            : List.of(
                new Encoder(CodecThread.FIRST_ENCODER, new HostEncoder(context, address)),
                new Encoder(CodecThread.SECOND_ENCODER, new HostEncoder(context, address)));
  }

  void deliver(Delivery delivery) {
    if (delivery.isRelieved) {
      platform.convert(
          CodecThread.DECODER,
          () -> {
            BatchHost.Input input = decode(delivery);

            queue(() -> takeIn(delivery, input));
            return Job.NO_EVENT;
          });
    } else {
      queue(() -> takeIn(delivery, decode(delivery)));
    }
  }

  /** Any thread may call it, as it may {@link #contention}. */
  SchedulerCounters counters() {
    return host.counters();
  }

  Contention.Report contention() {
    return host.contention();
  }

  void close() {
    isClosed = true;
  }

  /**
   * Closes it, and calls back on the worker's thread with what the host has kept. An encoder may
   * still be at work then, but only on a batch that is never reported, and so spoils all the rest.
   */
  void handOver(Consumer<Optional<KeptWork>> done) {
    close();
    platform.host(
        kind,
        () -> {
          Optional<KeptWork> work = keptWork();
          return () -> done.accept(work);
        });
  }

  private Optional<KeptWork> keptWork() {
    List<HostEncoder> encoders = new ArrayList<>(List.of(ownEncoder));
    otherEncoders.forEach(each -> encoders.add(each.encoder));
    try {
      return hasFailed ? Optional.empty() : Optional.of(host.handOver(encoders));
    } catch (VisitFailure _) {
      return Optional.empty(); // A replay meets it again, if it comes of a committed request.
    }
  }

  private BatchHost.Input decode(Delivery delivery) {

    BatchHost.Input input = decoder.decode(delivery.envelopes);
    delivery.envelopes.clear();
    return input;
  }

  /** Runs the job on the host's thread, unless the host has ended by then. */
  private void queue(Job job) {
    platform.host(
        kind,
        () -> {
          if (hasFailed || isClosed) {
            return Job.NO_EVENT;
          }
          long startNanos = platform.monotonicNanos();
          try {
            return job.run();
          } catch (VisitFailure failure) {
            hasFailed = true;
            return reportOf(failure);
          } finally {
            workedNanos += platform.monotonicNanos() - startNanos;
          }
        });
  }

  /** What has just come asks for its positions before the next batch runs, and not after it. */
  private Runnable takeIn(Delivery delivery, BatchHost.Input input) {
    deliveryCount++;
    deliveredNanos = delivery.nanos;
    isRelieved = delivery.isRelieved;
    host.allowHeavyRequests(delivery.allowsHeavy);
    host.setClock(delivery.nanos);
    host.receive(input);
    List<Envelope> seals = !isSlow && host.hasWork() ? host.seal(nowNanos()) : List.of();
    if (seals.isEmpty() && !isTurnQueued) {
      return takeTurn();
    }
    queueTurn();
    return eventOf(seals);
  }

  private void queueTurn() {
    if (!isTurnQueued) {
      isTurnQueued = true;
      queue(this::takeTurn);
    }
  }

  private Runnable takeTurn() {
    isTurnQueued = false;
    long nowNanos = nowNanos();
    BatchHost.Output output = host.advance(nowNanos);
    // A slow host's next run may be long, so it first hears the answers to what it has sent.
    boolean mayGoOn = !isSlow || (output.closed().isEmpty() && output.envelopes().isEmpty());
    if (mayGoOn && output.wakeAtNanos() <= nowNanos) {
      queueTurn();
    }
    Turn turn =
        new Turn(
            output.closed(),
            deliveryCount,
            workedNanos,
            host.fullness(),
            isTurnQueued ? ActorContext.NEVER : output.wakeAtNanos(),
            host.awaitsCommit(),
            host.hasBacklog());
    deliveryCount = 0;
    workedNanos = 0;

    Runnable sealed = eventOf(takeSeals(output.envelopes()));
    if (isRelieved && !output.closed().isEmpty()) {
      Encoder other = otherEncoders.get(nextEncoder);
      nextEncoder = (nextEncoder + 1) % otherEncoders.size();
      platform.convert(other.thread, turnOrder.inTurn(() -> encode(other.encoder, turn, output)));
      return sealed;
    }
    Runnable ended = turnOrder.inTurn(() -> encode(ownEncoder, turn, output)).run();
    return () -> {
      sealed.run();
      ended.run();
    };
  }

  /** A lease that counted from before a long wait or run would be over as it began. */
  private long nowNanos() {
    return Math.max(deliveredNanos, platform.monotonicNanos());
  }

  private List<Envelope> takeSeals(List<Envelope> envelopes) {
    List<Envelope> seals = new ArrayList<>(1);
    envelopes.removeIf(envelope -> envelope.to() == sequencer && seals.add(envelope));
    return seals;
  }

  private Runnable eventOf(List<Envelope> seals) {
    return seals.isEmpty()
        ? Job.NO_EVENT
        : sealOrder.inTurn(() -> unlessClosed(() -> listener.sealed(seals))).run();
  }

  private Runnable encode(HostEncoder encoder, Turn turn, BatchHost.Output output) {
    try {
      HostEncoder.Output encoded = encoder.encode(output);
      return unlessClosed(() -> listener.turnEnded(turn, encoded));
    } catch (VisitFailure failure) {
      return reportOf(failure);
    }
  }

  /** Nothing that follows it may leave, since some of the host's envelopes are lost. */
  private Runnable reportOf(VisitFailure failure) {
    return unlessClosed(
        () -> {
          close();
          listener.failed(failure);
        });
  }

  private Runnable unlessClosed(Runnable event) {
    return () -> {
      if (!isClosed) {
        event.run();
      }
    };
  }
}
