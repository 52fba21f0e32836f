package baton.simulator.cluster;

import baton.engine.cluster.port.EffectReceivers;
import baton.engine.state.StateKey;
import baton.steps.PendingEffect;
import baton.steps.calls.InternalCall;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The receiver of effects. It is slow, fails, returns malformed bodies and gives one effect
 * different answers. It checks that it is never sent an effect whose transaction is not committed.
 */
final class SimulatedReceiver {
  private final EventLoop eventLoop;
  private final SimulatedWorkload workload;
  private final SimulatedWorkload.Reference reference;
  private final Set<List<String>> answersGiven = new HashSet<>();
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

  void receive(StateKey sender, PendingEffect effect, Consumer<EffectReceivers.Response> callback) {
    LogOracle.require(
        reference.hasSent(sender, effect), "no transaction that counts has sent " + effect);
    eventLoop.count("effects_received", 1);
    String answer = workload.answerTo(effect, count++);
    answersGiven.add(List.of(effect.id(), answer));
    EffectReceivers.Response response =
        switch (isFaulty ? eventLoop.random.nextInt(8) : -1) {
          case 0 -> new EffectReceivers.Failed("status 500");
          case 1 -> new EffectReceivers.Accepted("1],[\"nonsense\"");
          default -> new EffectReceivers.Accepted(answer);
        };
    eventLoop.after(
        eventLoop.span(EventLoop.MILLI, isFaulty ? 3 * EventLoop.SECOND : 50 * EventLoop.MILLI),
        () -> callback.accept(response));
  }

  boolean hasGiven(InternalCall.Answer answer) {
    return answersGiven.contains(List.of(answer.effectId(), answer.json()));
  }
}
