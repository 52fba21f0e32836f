package baton.engine.run;

/** The threads that a worker can spare. */
public interface SpareThreads {
  SpareThreads NONE = new SpareThreads() {};

  /** Thread zero is the caller's. A thread runs one task at a time. */
  interface Task {
    void run(int index, int thread);
  }

  default int spareThreadCount() {
    return 0;
  }

  /** Runs the first on this thread and the second on any, and returns when both have ended. */
  default void runBoth(Runnable own, Runnable other) {
    own.run();
    other.run();
  }

  /** Runs each task once, on any of the threads, and returns when all have ended. */
  default void runAll(int taskCount, Task task) {
    for (int index = 0; index < taskCount; index++) {
      task.run(index, 0);
    }
  }
}
