package baton.simulator.cluster;

import baton.engine.cluster.port.Receivers;
import baton.engine.state.StateKey;
import baton.steps.PendingEffect;
import baton.steps.calls.InternalCall;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The outside world. It is slow, fails, talks nonsense and gives one effect different answers. It
 * checks that it is never sent an effect whose transaction does not count.
 */
final class SimulatedReceiver {
  private final Timeline timeline;
  private final Workload workload;
  private final Workload.Reference reference;
  private final Set<List<String>> answersGiven = new HashSet<>();
  private boolean isFaulty = true;
  private int count;

  SimulatedReceiver(Timeline timeline, Workload workload, Workload.Reference reference) {
    this.timeline = timeline;
    this.workload = workload;
    this.reference = reference;
  }

  void heal() {
    isFaulty = false;
  }

  void receive(StateKey sender, PendingEffect effect, Consumer<Receivers.Response> callback) {
    Truth.require(
        reference.hasSent(sender, effect), "no transaction that counts has sent " + effect);
    timeline.count("effects_received", 1);
    String answer = workload.answerTo(effect, count++);
    answersGiven.add(List.of(effect.id(), answer));
    Receivers.Response response =
        switch (isFaulty ? timeline.random.nextInt(8) : -1) {
          case 0 -> new Receivers.Failed("status 500");
          case 1 -> new Receivers.Accepted("1],[\"nonsense\"");
          default -> new Receivers.Accepted(answer);
        };
    timeline.after(
        timeline.span(Timeline.MILLI, isFaulty ? 3 * Timeline.SECOND : 50 * Timeline.MILLI),
        () -> callback.accept(response));
  }

  boolean hasGiven(InternalCall.Answer answer) {
    return answersGiven.contains(List.of(answer.effectId(), answer.json()));
  }
}
