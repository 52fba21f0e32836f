package baton.engine.cluster.async;

import baton.engine.async.wire.Envelope;
import java.util.Collection;
import java.util.List;

/** Lets an envelope pass those that wait for an actor's next turn. */
final class Overtaking {
  private Overtaking() {}

  /** It takes its sender's earlier envelopes along, since those must keep their order. */
  static void add(Envelope hurried, Collection<Envelope> waiting, List<Envelope> urgent) {
    waiting.stream().filter(each -> each.from() == hurried.from()).forEach(urgent::add);
    waiting.removeIf(each -> each.from() == hurried.from());
    urgent.add(hurried);
  }
}
