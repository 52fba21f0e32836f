package baton.simulator.cluster;

import baton.engine.cluster.port.EffectReceivers;
import baton.engine.cluster.port.EffectReceivers.Allowance;
import baton.engine.state.StateKey;
import baton.steps.PendingEffect;
import baton.steps.calls.InternalCall;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The receiver of effects. It is slow, fails, returns malformed bodies and gives one effect
 * different answers. It checks that it is never sent an effect whose transaction is not committed,
 * nor more calls than it allows.
 */
final class SimulatedReceiver {
  private final EventLoop eventLoop;
  private final SimulatedWorkload workload;
  private final SimulatedWorkload.Reference reference;
  private final Set<List<String>> answersGiven = new HashSet<>();
  private final Map<String, Allowance> allowances = new HashMap<>();
  private final Map<String, ArrayDeque<Long>> latestArrivals = new HashMap<>();
  private boolean isFaulty = true;
  private int count;

  SimulatedReceiver(
      EventLoop eventLoop, SimulatedWorkload workload, SimulatedWorkload.Reference reference) {
    this.eventLoop = eventLoop;
    this.workload = workload;
    this.reference = reference;
  }

  void heal() {
    isFaulty = false;
  }

  /** A third of the classes have limits. */
  Allowance allowanceOf(String effectName) {
    return allowances.computeIfAbsent(
        effectName,
        _ ->
            eventLoop.random.nextInt(3) == 0
                ? new Allowance(
                    eventLoop.random.nextInt(2, 12), 1_000, eventLoop.random.nextInt(2, 32))
                : Allowance.UNLIMITED);
  }

  void receive(StateKey sender, PendingEffect effect, Consumer<EffectReceivers.Response> callback) {
    LogOracle.require(
        reference.hasSent(sender, effect), "no transaction that counts has sent " + effect);
    requireWithinRate(effect.name());
    eventLoop.count("effects_received", 1);
    String answer = workload.answerTo(effect, count++);
    answersGiven.add(List.of(effect.id(), answer));
    EffectReceivers.Response response =
        switch (isFaulty ? eventLoop.random.nextInt(8) : -1) {
          case 0 ->
              count % 2 == 0
                  ? new EffectReceivers.Failed("status 500")
                  : new EffectReceivers.Failed("status 429", 429, 2_000, true);
          case 1 -> new EffectReceivers.Accepted(200, "1],[\"nonsense\"");
          case 2 ->
              new EffectReceivers.Accepted(
                  200, answer.equals("null") ? "OK" : answer.replace("{", "{\"unknown\":[{}],"));
          default -> new EffectReceivers.Accepted(200, answer);
        };
    eventLoop.after(
        eventLoop.span(EventLoop.MILLI, isFaulty ? 3 * EventLoop.SECOND : 50 * EventLoop.MILLI),
        () -> callback.accept(response));
  }

  private void requireWithinRate(String effectName) {
    Allowance allowance = allowanceOf(effectName);
    ArrayDeque<Long> arrivals = latestArrivals.computeIfAbsent(effectName, _ -> new ArrayDeque<>());
    arrivals.add(eventLoop.now());
    if (arrivals.size() > allowance.maxCalls()) {
      eventLoop.count("effects_held_to_a_rate", 1);
      LogOracle.require(
          eventLoop.now() - arrivals.remove() >= allowance.periodMillis() * EventLoop.MILLI,
          "the calls of " + effectName + " exceed " + allowance);
    }
  }

  boolean hasGiven(InternalCall.Answer answer) {
    return answersGiven.contains(List.of(answer.effectId(), answer.json()));
  }
}
