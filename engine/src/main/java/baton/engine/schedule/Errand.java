package baton.engine.schedule;

import baton.steps.Runner;
import java.util.function.Function;

/**
 * Decoding or encoding that another thread may have done by the time the engine wants it. The
 * result is the same either way.
 */
public interface Errand<T> {
  /** One that nobody else will do. */
  static <T> Errand<T> unshared(Function<Runner, T> work) {
    return work::apply;
  }

  /** Does it now with the engine's own runner, unless it was begun elsewhere. Call it once. */
  T finish(Runner runner);

  /** Once this returns, nothing more is read for it. */
  default void cancel() {}
}
