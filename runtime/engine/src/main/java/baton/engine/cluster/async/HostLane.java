package baton.engine.cluster.async;

import baton.engine.async.common.AsyncContext;
import baton.engine.async.common.AsyncCounters;
import baton.engine.async.host.BatchHost;
import baton.engine.async.host.Contention;
import baton.engine.async.host.HostDecoder;
import baton.engine.async.host.HostEncoder;
import baton.engine.async.wire.Envelope;
import baton.engine.cluster.port.Platform;
import baton.engine.run.CrashMarker;
import baton.engine.run.RehearsalLane;
import baton.engine.run.VisitFailure;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs a {@link BatchHost} on a lane's thread. The worker's thread gathers its envelopes, and hands
 * them over as one job whenever none is under way, so only one thread touches the host at a time.
 */
final class HostLane {
  /** A job's results wait for its end, so it runs only a few batches. */
  private static final int MAX_TURNS_IN_A_JOB = 4;

  /** Is told on the worker's thread what a job has produced. */
  interface Results {
    void encoded(HostEncoder.Output output);

    void failed(VisitFailure failure);
  }

  private final Platform platform;
  private final RehearsalLane lane;
  private final Results results;
  private final HostDecoder decoder;
  private final BatchHost host;
  private final HostEncoder encoder;
  private List<Envelope> inbox = new ArrayList<>();
  private long wakeAtNanos = AsyncContext.NEVER;
  private boolean isRunning;
  private boolean isClosed;

  HostLane(
      AsyncContext context,
      int address,
      Platform platform,
      RehearsalLane lane,
      CrashMarker marker,
      Results results) {
    this.platform = platform;
    this.lane = lane;
    this.results = results;
    decoder = new HostDecoder(context);
    host = new BatchHost(context, address, marker);
    encoder = new HostEncoder(context, address);
  }

  void receive(Envelope envelope) {
    inbox.add(envelope);
  }

  /** Starts a job if one is due, and returns when to be called again at the latest. */
  long advance(long nowNanos, boolean allowsHeavy) {
    if (!isRunning && (!inbox.isEmpty() || wakeAtNanos <= nowNanos)) {
      List<Envelope> envelopes = inbox;
      inbox = new ArrayList<>();
      isRunning = true;
      platform.rehearse(lane, () -> unlessClosed(work(envelopes, nowNanos, allowsHeavy)));
    }
    return isRunning ? AsyncContext.NEVER : wakeAtNanos;
  }

  /** While a job is under way, they may lag a little. */
  AsyncCounters counters() {
    return host.counters();
  }

  Contention.Report contention() {
    return host.contention();
  }

  void close() {
    isClosed = true;
  }

  /** Runs on the lane's thread. */
  private Runnable work(List<Envelope> envelopes, long nowNanos, boolean allowsHeavy) {
    try {
      host.allowHeavyRequests(allowsHeavy);
      envelopes.forEach(envelope -> host.receive(decoder.decode(envelope)));
      List<HostEncoder.Output> outputs = new ArrayList<>();
      BatchHost.Output output;
      do {
        output = host.advance(nowNanos);
        outputs.add(encoder.encode(output));
      } while (output.wakeAtNanos() <= nowNanos && outputs.size() < MAX_TURNS_IN_A_JOB);
      long nextNanos = output.wakeAtNanos();
      return () -> {
        isRunning = false;
        wakeAtNanos = nextNanos;
        outputs.forEach(results::encoded);
      };
    } catch (VisitFailure failure) {
      return () -> results.failed(failure);
    }
  }

  private Runnable unlessClosed(Runnable event) {
    return () -> {
      if (!isClosed) {
        event.run();
      }
    };
  }
}
