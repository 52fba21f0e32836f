package baton.engine.cluster.port;

import baton.engine.batch.RequestAnswer;
import baton.engine.run.HostKind;
import baton.steps.RequestLog;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * The network, threads, clocks and randomness that the engine gets from its process. It is called
 * on the worker's thread, and none of it may block.
 */
public interface Platform {
  /**
   * Sends a peer message to another worker, connecting first if need be. Peer messages to one
   * address should keep their order. They may be lost, as when a connection breaks or its bounded
   * queue is full: the workers notice, at the price of a recovery. They must not arrive damaged.
   */
  void send(String address, byte[] peerMessage);

  /** Runs the job at once on another thread. A worker has a dozen at most, in no order. */
  void start(Job job);

  /**
   * Runs the job on that host's own thread, after those before it. It runs application code. A job
   * may call this too.
   */
  void host(HostKind kind, Job job);

  /** Likewise for a job that decodes or encodes entities. */
  void convert(CodecThread thread, Job job);

  /**
   * Likewise on a thread for replays alone. A long run of an earlier generation may hold its thread
   * for long, and a recovery must not wait for that.
   */
  void replay(Job job);

  CrashMarkers markers();

  /** Runs the event on the worker's thread after that long, for waits shorter than a tick. */
  void after(long nanos, Runnable event);

  /** Advises the worker's thread to run no event for that long after this run of them. */
  default void rest(long nanos) {}

  /**
   * Names all that a call's result depends on beside the log, such as the JDK's release and its
   * rules for time zones. It is never empty, and never changes.
   */
  String environment();

  /** The most that the heap may grow to. */
  long heapBytes();

  /** Whether a recent collection of the whole heap has left little of it free. */
  default boolean isHeapNearlyFull() {
    return false;
  }

  /** Whether the whole heap may soon be collected, which stops the process for long. */
  default boolean isFullCollectionNear() {
    return false;
  }

  /** For timeouts and metrics. */
  long monotonicNanos();

  /** For how long the worker's thread has rested, or waited for events, in all. */
  default long idleNanos() {
    return monotonicNanos();
  }

  /** Asked a few times a second. */
  ThreadTimes threadTimes();

  /** Those of the thread that runs the requests on busy objects, which has no probe of its own. */
  ThreadTimes hostThreadTimes();

  /**
   * For how long in all its machine has kept the whole process from running. Pauses of a few
   * milliseconds are left out, and so are the collector's, which come with the load.
   */
  long pausedNanos();

  /** For the time of a batch. It may jump either way. */
  long wallMillis();

  /**
   * For how long the machine has been suspended in this process's life. The monotonic time leaves
   * that out.
   */
  default long sleptMillis() {
    return 0;
  }

  /**
   * The median of the log nodes' clocks, carried forward from their last readings. Empty if they
   * have given none.
   */
  OptionalLong logMillis();

  /** For the seeds of batches, so clients must not be able to predict it. */
  long secretRandom();

  /**
   * Lets the simulator change the scheduler's constants, by name. All workers must get the same.
   */
  default Map<String, String> schedulerConstants() {
    return Map.of();
  }

  /** The way to the outside world. */
  default EffectReceivers receivers() {
    return EffectReceivers.NONE;
  }

  /** Something worth a line in the operator's log. Never called for a single batch or request. */
  void notice(LifecycleEvent notice, String detail);

  /** Something took the setting {@code delayMillis} or longer. It may come many times a second. */
  default void delayed(DelayKind delay, long millis, String detail) {}

  /** These requests have run, in a batch that is not yet durable and may never be. */
  default void ran(List<RequestAnswer> answers) {}

  /**
   * Gives the lines that a request logged, once its batch is committed. That happens at most once
   * in the whole cluster.
   */
  default void logged(RequestLog log) {}
}
