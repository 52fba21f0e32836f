package baton.engine.run;

/** The threads that a worker can spare. */
public interface SpareThreads {
  /** Thread zero is the caller's. A thread runs one task at a time. */
  interface Task {
    void run(int index, int thread);
  }

  default int spareThreadCount() {
    return 0;
  }

  /** Runs each task once, on any of the threads, and returns when all have ended. */
  default void runAll(int taskCount, Task task) {
    for (int index = 0; index < taskCount; index++) {
      task.run(index, 0);
    }
  }
}
