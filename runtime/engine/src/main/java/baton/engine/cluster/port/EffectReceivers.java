package baton.engine.cluster.port;

import baton.engine.state.StateKey;
import baton.steps.PendingEffect;
import java.util.function.Consumer;

/** Those in the outside world to whom effects are posted. Called on the worker's thread. */
public interface EffectReceivers {
  EffectReceivers NONE =
      new EffectReceivers() {
        @Override
        public boolean has(String effectName) {
          return false;
        }

        @Override
        public void post(StateKey sender, PendingEffect effect, Consumer<Response> callback) {
          throw new IllegalArgumentException("no receiver for " + effect.name());
        }
      };

  sealed interface Response {}

  /** The receiver reported success. Nobody has checked that the body fits the effect. */
  record Accepted(String body) implements Response {}

  record Failed(String reason) implements Response {}

  /** It gives the same answer for as long as the process runs. */
  boolean has(String effectName);

  /** Does not block. It calls back once on the worker's thread, later but within a bounded time. */
  void post(StateKey sender, PendingEffect effect, Consumer<Response> callback);
}
