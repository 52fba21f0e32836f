package baton.engine.cluster.serving;

import static baton.engine.scheduler.common.Invariants.require;

import baton.engine.scheduler.wire.Envelope;
import java.util.Collection;
import java.util.List;

/** Lets an envelope pass those that wait for an actor's next turn. */
final class Overtaking {
  private Overtaking() {}

  /**
   * Call it before the waiting envelopes are delivered ahead of the urgent ones. One that waits is
   * later than any urgent one of its sender.
   */
  static void requireNoneUrgentBefore(Collection<Envelope> waiting, List<Envelope> urgent) {
    for (Envelope earlier : urgent) {
      require(
          !earlier.isHurried() || waiting.stream().noneMatch(each -> each.from() == earlier.from()),
          "hurried envelopes are delivered before a turn");
    }
  }

  /**
   * It takes its sender's earlier envelopes along, since those must keep their order. Barriers come
   * under the shard's own address, and must not pass the versions that others sent before them.
   */
  static void add(Envelope hurried, Collection<Envelope> waiting, List<Envelope> urgent) {
    require(hurried.from() != hurried.to(), "no actor hurries an envelope to itself");
    waiting.stream().filter(each -> each.from() == hurried.from()).forEach(urgent::add);
    waiting.removeIf(each -> each.from() == hurried.from());
    urgent.add(hurried);
  }
}
