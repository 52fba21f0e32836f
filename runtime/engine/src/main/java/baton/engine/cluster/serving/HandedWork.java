package baton.engine.cluster.serving;

import baton.engine.run.KeptWork;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The {@link KeptWork} of an ended generation, which its host's thread may not have handed over
 * yet. Only the worker's thread may call it.
 */
final class HandedWork {
  private boolean isOver;
  private Optional<KeptWork> work = Optional.empty();
  private Consumer<Optional<KeptWork>> waiter = _ -> {};

  /** Empty if the host has failed. */
  void complete(Optional<KeptWork> handed) {
    isOver = true;
    work = handed;
    waiter.accept(handed);
    waiter = _ -> {};
  }

  /** Calls back, at once if it can. An earlier caller is forgotten. */
  void await(Consumer<Optional<KeptWork>> callback) {
    if (isOver) {
      callback.accept(work);
    } else {
      waiter = callback;
    }
  }
}
