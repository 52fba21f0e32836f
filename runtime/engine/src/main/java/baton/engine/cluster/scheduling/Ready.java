package baton.engine.cluster.scheduling;

import baton.engine.batch.RequestAnswer;
import baton.engine.cluster.control.Acknowledgment;
import baton.engine.pending.PendingIndex;
import baton.engine.run.VisitFailure;
import baton.engine.state.Change;
import baton.steps.RequestLog;
import java.util.List;

/**
 * Something that a {@code Scheduler} has ready for its caller, who must act on it before returning.
 * These values are the scheduler's only way to the rest of the worker, as in etcd's Raft.
 */
public sealed interface Ready {
  /**
   * The replay is over, and no new request has run yet.
   *
   * @param firstPosition everything before it is committed
   * @param pending the timers and effects of this worker's entities
   */
  record Serving(long firstPosition, PendingIndex pending) implements Ready {}

  /** These requests are committed, so their replies and the lines that they logged may leave. */
  record Answered(List<RequestAnswer> answers, List<RequestLog> logs) implements Ready {}

  /** This worker's part of a snapshot: its changes since the last. Another thread may read them. */
  record Cut(long number, List<Change> changes) implements Ready {}

  /** A reading of the leader's clock has arrived. */
  record Time(long millis) implements Ready {}

  /** This member has heard of a manifest. It is told before that manifest's answers. */
  record Acknowledged(Acknowledgment latest) implements Ready {}

  /** More requests have run, so a snapshot may be due. Only the leader is told. */
  record Ran() implements Ready {}

  /** A manifest is committed, so a snapshot may be complete. Only the leader is told. */
  record Committed() implements Ready {}

  /** The scheduler's state is unusable and it does nothing more, so the generation must end. */
  record Failed(VisitFailure failure) implements Ready {}
}
