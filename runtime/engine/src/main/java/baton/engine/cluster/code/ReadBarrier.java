package baton.engine.cluster.code;

import java.util.OptionalLong;
import java.util.function.Consumer;

/** Lets a worker learn of every request that any worker has acknowledged so far. */
public interface ReadBarrier {
  /**
   * Calls back once, on the worker's thread, with the position that it has taken itself, or with
   * none if it has failed.
   */
  void pass(Consumer<OptionalLong> callback);
}
