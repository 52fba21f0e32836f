package baton.engine.run;

/**
 * Records which request a thread is running, somewhere that survives a crash of the process. After
 * a restart, that request is suspected of causing the crash, and may be quarantined. It is written
 * each time a transaction's code starts to run, so it must take only nanoseconds.
 */
public interface CrashMarker {
  CrashMarker NONE =
      new CrashMarker() {
        @Override
        public void set(String requestId, String workflow) {}

        @Override
        public void markHeavy() {}

        @Override
        public void clear() {}
      };

  /** Says how many loop turns a request may take from now on, which the leader decides. */
  default void expectTurns(long loopTurns) {}

  void set(String requestId, String workflow);

  /** The request that was last set is about to take enough memory to fill the heap. */
  void markHeavy();

  void clear();
}
