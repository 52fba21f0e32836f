package baton.engine.cluster.code;

import java.util.function.Consumer;

/** Lets a worker learn of every request that any worker has acknowledged so far. */
public interface ReadBarrier {
  /** Calls back once, on the worker's thread, with whether it has succeeded. */
  void pass(Consumer<Boolean> callback);
}
