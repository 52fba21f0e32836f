package baton.engine.schedule;

import baton.steps.Outcome;
import java.util.BitSet;

/** Tells the other workers how a visit ended, unless that is what they were told before. */
final class Publisher {
  interface Carrier {
    void carry(int worker, Hop hop);
  }

  private static final int BYTES_PER_VISIT = 200;

  /** Charged when a huddle is planned, so that one too large is given up before it is unpacked. */
  private static final int BYTES_PER_HUDDLED = 1500;

  private final Worksite site;
  private final Stays stays;
  private final Outbox outbox;
  private final Carrier byRound;
  private final BitSet huddledHere = new BitSet();
  private long heldBytes;

  Publisher(Worksite site, Stays stays, Outbox outbox) {
    this.site = site;
    this.stays = stays;
    this.outbox = outbox;
    byRound = outbox::hop;
  }

  /** Roughly the memory of the visits that have run, and of those that a huddle will bring. */
  long heldBytes() {
    return heldBytes;
  }

  void expectHuddles(HuddlePlan plan) {
    BitSet coming = plan.hostedBy(site.self());
    heldBytes += (long) BYTES_PER_HUDDLED * coming.cardinality();
    huddledHere.or(coming);
  }

  /** A hop that replaces nothing goes to {@code newHops}, and any other waits for the round. */
  void publish(Stay stay, Visit visit, Outcome outcome, Carrier newHops) {
    int addressee = addresseeOf(visit, outcome);
    boolean isNews = addressee != visit.sentTo || !Outcomes.saysTheSame(visit.outcome, outcome);
    Carrier carrier = visit.sentTo == Visit.NOBODY ? newHops : byRound;
    if (visit.outcome instanceof Outcome.Aborted && !(outcome instanceof Outcome.Aborted)) {
      site.counters().increment(Counter.REVIVED_ABORTS);
    }
    if (addressee != visit.sentTo && visit.sentTo != Visit.NOBODY) {
      site.counters().increment(Counter.RETRACTIONS);
      outbox.retraction(stay.transaction, visit.hop + 1);
      stays.truncate(stay.transaction, visit.hop + 1);
    }
    visit.outcome = outcome;
    visit.sentTo = addressee;
    if (isNews) {
      send(stay, visit, carrier);
    }
  }

  private void send(Stay stay, Visit visit, Carrier carrier) {
    int sizeBytes = Outcomes.sizeBytes(visit.outcome);
    heldBytes += BYTES_PER_VISIT + 2L * Math.max(sizeBytes, visit.input.sizeBytes());
    if (visit.sentTo == Visit.EVERYONE) {
      outbox.abort(stay.transaction, visit.hop + 1);
    } else if (visit.sentTo != Visit.NOBODY) {
      site.counters().increment(Counter.CONTINUATIONS_SENT);
      site.counters().add(Counter.CONTINUATION_BYTES_SENT, sizeBytes);
      site.counters().add(Counter.MISSES, huddledHere.get(stay.transaction) ? 1 : 0);
      Visit.Input input = Outcomes.nextInput(visit.outcome);
      carrier.carry(visit.sentTo, new Hop(stay.transaction, visit.hop + 1, stay.route, input));
    }
  }

  private int addresseeOf(Visit visit, Outcome outcome) {
    return switch (outcome) {
      case Outcome.Call call -> site.timelines().whereIs(call.type(), call.key());
      case Outcome.Return answer -> answer.worker();
      case Outcome.Aborted _ -> visit.hop == 0 ? Visit.NOBODY : Visit.EVERYONE;
      case Outcome.Committed _, Outcome.Stranded _ -> Visit.NOBODY;
    };
  }
}
