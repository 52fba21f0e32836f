package baton.engine.cluster.port;

import baton.engine.state.StateKey;
import baton.steps.PendingEffect;
import baton.steps.bytes.Tag;
import java.util.List;
import java.util.Map;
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

  /**
   * What the whole cluster may ask of one class's receiver.
   *
   * @param maxCalls in any stretch of {@code periodMillis}
   */
  record Allowance(@Tag(1) int maxCalls, @Tag(2) int periodMillis, @Tag(3) int maxInFlight) {
    public static final int ANY = Integer.MAX_VALUE;
    public static final Allowance UNLIMITED = new Allowance(ANY, 1_000, ANY);

    public double callsPerMilli() {
      return (double) maxCalls / periodMillis;
    }
  }

  sealed interface Response {}

  /**
   * The status counts as an answer. Nobody has checked that the body fits the effect.
   *
   * @param bodyFault why the body could not be decoded, or null
   * @param isFaultInValues whether that fault only put U+FFFD into some values of a JSON object
   * @param retryAfterMillis the wait that applies if the status turns out to be no answer, or zero
   */
  record Accepted(
      int status, String body, String bodyFault, boolean isFaultInValues, long retryAfterMillis)
      implements Response {
    public Accepted(int status, String body) {
      this(status, body, null, false, 0);
    }

    /**
     * Whether the status can mean "not now". It then says nothing of another request with the same
     * key, which may be running or have taken effect.
     */
    public boolean isProvisional() {
      return switch (status) {
        case 408, 409, 423, 425, 429 -> true;
        default -> status >= 500;
      };
    }

    public Failed asProvisionalFailure() {
      String reason = "status %d, which is no answer if its key may have been sent before: %s";
      return new Failed(reason.formatted(status, body), status, retryAfterMillis, false);
    }
  }

  /**
   * @param status zero if there was no response
   * @param retryAfterMillis how long the receiver wants this effect to wait, or zero
   * @param isOverloaded whether it wants the others of the class to wait too
   */
  record Failed(String reason, int status, long retryAfterMillis, boolean isOverloaded)
      implements Response {
    public Failed(String reason) {
      this(reason, 0, 0, false);
    }
  }

  /** Called as each generation begins, with what its roster says. */
  default void adopt(List<Provider> providers) {}

  /** It gives the same answer throughout a generation. */
  boolean has(String effectName);

  /** It gives the same answer throughout a generation. */
  default Allowance allowanceOf(String effectName) {
    return Allowance.UNLIMITED;
  }

  /** This process's calls that have no response yet, by class. They outlive a generation. */
  default Map<String, Integer> callsInFlight() {
    return Map.of();
  }

  /** The text without the secrets that a receiver may have echoed in it. */
  default String redact(String text) {
    return text;
  }

  /**
   * Does not block. It calls back once on the worker's thread, later but within a bounded time. If
   * this process still has a call open for the effect, it may give that call's response.
   */
  void post(StateKey sender, PendingEffect effect, Consumer<Response> callback);
}
