package baton.engine.cluster.batching;

/** Sends {@link BatchMessage}s. None is handled during the call that sends it. */
public interface BatchChannel {
  /** May be to this worker. */
  void send(int worker, BatchMessage message);

  /** To the parent, or from the root to the leader's {@link Sequencer}. */
  void sendUp(BatchMessage message);
}
