package baton.engine.cluster.serving;

import baton.engine.cluster.port.CodecThread;
import baton.engine.cluster.port.Job;
import baton.engine.cluster.port.Platform;
import baton.engine.run.CrashMarker;
import baton.engine.run.HostKind;
import baton.engine.run.VisitFailure;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.SchedulerCounters;
import baton.engine.scheduler.host.BatchHost;
import baton.engine.scheduler.host.Contention;
import baton.engine.scheduler.host.HostDecoder;
import baton.engine.scheduler.host.HostEncoder;
import baton.engine.scheduler.wire.Envelope;
import baton.engine.scheduler.wire.Topology;
import baton.engine.waits.StageTimes;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Runs a {@link BatchHost} on a thread of its own. The worker's thread gathers its envelopes, and
 * hands them over in jobs. A small job is decoded, run and encoded on that thread, which takes one
 * wake-up. Two other threads take turns at encoding a busy host's large ones, since the busiest
 * host bounds the whole cluster. The two kinds are never under way together, so each part has one
 * thread at a time.
 */
final class HostDriver {
  private static final int MAX_WAITING_COMMITS = 256;

  /** A job's results wait for its end, so it runs only a few batches. */
  private static final int MAX_TURNS_IN_A_JOB = 4;

  private static final int MAX_PIPELINED_JOBS = 6;

  /**
   * A job of this many times the least size is pipelined even if the host's thread has been idle.
   */
  private static final int BURST_FACTOR = 8;

  /** Is told on the worker's thread what a job has produced. */
  interface Results {
    void encoded(HostEncoder.Output output);

    void failed(VisitFailure failure);
  }

  private final Platform platform;
  private final HostKind kind;
  private final long minPipelinedBytes;
  private final Results results;
  private final HostDecoder decoder;
  private final BatchHost host;
  private final Map<CodecThread, HostEncoder> encoders = new EnumMap<>(CodecThread.class);
  private final HostLoad load;
  private final StageTimes times = new StageTimes();
  private final int sequencer;
  private final boolean isSlow;
  private final List<Envelope> inbox = new ArrayList<>();
  private List<Envelope> urgent = new ArrayList<>();

  /** The words of manifests. They go with the next job, since they are seldom worth one. */
  private final List<Envelope> commits = new ArrayList<>();

  private volatile boolean awaitsCommit;
  private boolean hasTurn = true;
  private long wakeAtNanos = ActorContext.NEVER;
  private long inboxBytes;
  private int jobCount;
  private boolean isPipelined;

  /** The host's thread reads it, so that it begins no run for a generation that has ended. */
  private volatile boolean isClosed;

  /** By number, the events that have come back ahead of an earlier one. */
  private final Long2ObjectOpenHashMap<Runnable> earlyEvents = new Long2ObjectOpenHashMap<>();

  private long nextEventNumber;

  // Only the host's thread uses these.
  private long eventCount;
  private CodecThread nextEncoder = CodecThread.FIRST;
  private boolean hasFailed;

  HostDriver(
      ActorContext context,
      int address,
      Platform platform,
      HostKind kind,
      CrashMarker marker,
      long minPipelinedBytes,
      Results results) {
    this.minPipelinedBytes = minPipelinedBytes;
    this.platform = platform;
    this.kind = kind;
    sequencer = context.topology().sequencer();
    isSlow = context.topology().isSlowHost(address);
    this.results = results;
    load = new HostLoad(platform.monotonicNanos());
    decoder = new HostDecoder(context);
    host = new BatchHost(context, address, marker);
    for (CodecThread each : CodecThread.values()) {
      encoders.put(each, new HostEncoder(context, address));
    }
  }

  void receive(Envelope envelope) {
    if (envelope.to() == Topology.EVERY_ACTOR) {
      commits.add(envelope);
    } else if (envelope.from() == sequencer) {
      urgent.add(envelope);
    } else if (envelope.isHurried()) {
      Overtaking.add(envelope, inbox, urgent);
    } else {
      inbox.add(envelope);
      inboxBytes += envelope.bytes().length();
    }
  }

  /**
   * Lets one more job take all that has come. Other jobs take only what is hurried or from the
   * sequencer.
   */
  void beginTurn() {
    hasTurn = true;
  }

  /** Starts a job if one is due, and returns when to be called again at the latest. */
  long advance(long nowNanos, boolean allowsHeavy) {
    boolean takesAll = hasTurn && !inbox.isEmpty();
    boolean isDue =
        takesAll
            || !urgent.isEmpty()
            || commits.size() > (awaitsCommit ? 0 : MAX_WAITING_COMMITS)
            || (jobCount == 0 && wakeAtNanos <= nowNanos);
    if (isDue && jobCount < (isPipelined ? MAX_PIPELINED_JOBS : 1)) {
      List<Envelope> envelopes = takeUrgent();
      if (takesAll) {
        isPipelined =
            jobCount > 0
                || inboxBytes / (load.isBusy(nowNanos) ? 1 : BURST_FACTOR) >= minPipelinedBytes;
        envelopes.addAll(inbox);
        inbox.clear();
        inboxBytes = 0;
        hasTurn = false;
      }
      jobCount++;
      if (isPipelined) {
        platform.host(kind, () -> run(envelopes, nowNanos, allowsHeavy, true, platform::convert));
      } else {
        startOnHost(envelopes, nowNanos, allowsHeavy);
      }
    }
    return jobCount > 0 ? ActorContext.NEVER : wakeAtNanos;
  }

  /** While a job is under way, they may lag a little. */
  SchedulerCounters counters() {
    return host.counters();
  }

  void addCountersTo(Map<String, Long> totals) {
    counters().addTo(totals);
    times.addTo(totals);
  }

  Contention.Report contention() {
    return host.contention();
  }

  void close() {
    isClosed = true;
  }

  private List<Envelope> takeUrgent() {
    List<Envelope> envelopes = urgent;
    urgent = new ArrayList<>();
    envelopes.addAll(commits);
    commits.clear();
    return envelopes;
  }

  private void startOnHost(List<Envelope> envelopes, long nowNanos, boolean allowsHeavy) {
    platform.host(
        kind,
        () -> {
          List<Runnable> events = new ArrayList<>();
          Runnable end =
              run(envelopes, nowNanos, allowsHeavy, false, (_, job) -> events.add(job.run()));
          events.add(end);
          return () -> events.forEach(Runnable::run);
        });
  }

  /**
   * Runs on the host's thread. It gives {@code encoding} jobs to run, the last of which ends this
   * one, and returns an event that reports any failure.
   */
  private Runnable run(
      List<Envelope> envelopes,
      long nowNanos,
      boolean allowsHeavy,
      boolean isRelieved,
      BiConsumer<CodecThread, Job> encoding) {
    if (hasFailed) {
      return () -> {};
    }
    try {
      long startNanos = platform.monotonicNanos();
      host.allowHeavyRequests(allowsHeavy);
      host.setClock(nowNanos);
      host.receive(decoder.decode(envelopes));
      envelopes.clear();
      boolean isDue = true;
      for (int turn = 0; !isClosed && isDue && turn < MAX_TURNS_IN_A_JOB; turn++) {
        // A lease that counted from before a long wait or run would be over as it began.
        long turnNanos = Math.max(nowNanos, platform.monotonicNanos());
        BatchHost.Output output = host.advance(turnNanos);
        awaitsCommit = host.awaitsCommit();
        HostEncoder encoder = encoders.get(nextEncoder);
        encoding.accept(nextEncoder, inTurn(() -> encode(encoder, output)));
        if (isRelieved && !output.closed().isEmpty()) {
          nextEncoder = nextEncoder == CodecThread.FIRST ? CodecThread.SECOND : CodecThread.FIRST;
        }
        isDue = output.wakeAtNanos() <= turnNanos;
        if (isSlow && !(output.closed().isEmpty() && output.envelopes().isEmpty())) {
          break; // Or they would wait for a long run.
        }
      }
      long workedNanos = platform.monotonicNanos() - startNanos;
      encoding.accept(nextEncoder, inTurn(() -> () -> endJob(workedNanos)));
      return () -> {};
    } catch (VisitFailure failure) {
      hasFailed = true;
      return reportOf(failure);
    }
  }

  private void endJob(long workedNanos) {
    jobCount--;
    load.worked(workedNanos);
  }

  /**
   * A platform may run the events of jobs in any order, but a host's envelopes must keep theirs.
   */
  private Job inTurn(Job job) {
    long number = eventCount++;
    return () -> {
      Runnable event = job.run();
      return () -> {
        earlyEvents.put(number, event);
        while (earlyEvents.remove(nextEventNumber) instanceof Runnable next) {
          nextEventNumber++;
          next.run();
        }
      };
    };
  }

  private Runnable encode(HostEncoder encoder, BatchHost.Output output) {
    HostEncoder.Output encoded;
    try {
      encoded = encoder.encode(output);
    } catch (VisitFailure failure) {
      return reportOf(failure);
    }
    long nextNanos = output.wakeAtNanos();
    return unlessClosed(
        () -> {
          wakeAtNanos = nextNanos;
          output.closed().forEach(batch -> batch.noteWaitsIn(times, platform.monotonicNanos()));
          results.encoded(encoded);
        });
  }

  /** Nothing that follows it may leave, since some of the host's envelopes are lost. */
  private Runnable reportOf(VisitFailure failure) {
    return unlessClosed(
        () -> {
          close();
          results.failed(failure);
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
