package baton.engine.cluster.scheduling;

import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.ControlLogWriter;
import baton.engine.cluster.control.StreamOffsets;
import baton.engine.cluster.support.ClusterClock;
import baton.engine.cluster.wire.Message;
import baton.steps.program.Program;

/**
 * One member's part in giving requests their positions, running them and committing them. It
 * handles no failures: when a message or a worker is lost, the next generation gets a new one,
 * which replays the committed requests from the last snapshot.
 *
 * <p>Only the worker's thread may call it. It says what the caller must do through {@link Ready}.
 */
public interface Scheduler {
  /** Says that this worker has its partitions and that code. Packets may arrive earlier. */
  void restored(Program program);

  /** Says that every member is restored. The replay begins, and {@link Ready.Serving} follows. */
  void start();

  /**
   * Ends each run of events, and says that the admission queue may have submissions. The scheduler
   * takes them when it has room, so that the queue alone decides who waits and who is refused.
   */
  void submit();

  /** Handles a packet from another member's scheduler. Each arrives once, and in order. */
  void receive(int from, Message.Packet packet);

  void tick();

  /**
   * Says that the disk has the oldest {@link Ready.Cut} that is still in memory, which has that
   * number.
   */
  void stored(long number);

  /** While not allowed, requests that could fill the heap are handed back to their clients. */
  void allowHeavyRequests(boolean allowed);

  /** Whether this member coordinates the replay, and has met a request that it cannot hold. */
  boolean isReplayOutgrown();

  SchedulerProgress progress();

  SchedulerMetrics metrics();

  /**
   * Makes this member the leader, before anything else is called. The manifests in the log's state
   * are what will be replayed.
   */
  Ordering lead(
      ControlLogWriter controlLog,
      StreamOffsets streamOffsets,
      ControlLogState logState,
      ClusterClock clusterClock);

  /** Frees what unfinished transactions hold. Nothing is ready afterwards. */
  void close();
}
