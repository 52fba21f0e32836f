package baton.engine.schedule;

import baton.engine.batch.Reply;
import baton.steps.Outcome;
import java.util.BitSet;

/** The transactions that ended on this worker, noted so that the end need not look at all stays. */
final class Endings {
  private final Stays stays;
  private final Window window;
  private final BitSet ended = new BitSet();
  private final BitSet parked = new BitSet();

  Endings(Stays stays, Window window) {
    this.stays = stays;
    this.window = window;
  }

  void note(Stay stay, Outcome outcome) {
    if (outcome instanceof Outcome.Committed || outcome instanceof Outcome.Aborted) {
      ended.set(stay.transaction);
    }
    if (!stay.parking.isEmpty()) {
      parked.set(stay.transaction);
    }
  }

  /** Sends off the outcomes, and returns their digest. */
  long offer(Outbox outbox) {
    long digest = 0;
    for (int at = ended.nextSetBit(0); at >= 0; at = ended.nextSetBit(at + 1)) {
      if (stays.of(at) instanceof Stay stay && replyOf(stay) instanceof Reply reply) {
        outbox.outcome(stay.route, at, reply);
        digest += Fingerprint.of(reply.position(), reply.body());
      }
    }
    return digest;
  }

  /** An abort that cannot be caught leaves frames behind. */
  void freeParkedFrames() {
    for (int at = parked.nextSetBit(0); at >= 0; at = parked.nextSetBit(at + 1)) {
      if (stays.of(at) instanceof Stay stay) {
        stay.parking.clear();
      }
    }
  }

  /** Null unless the transaction, as things stand, ends here. */
  private Reply replyOf(Stay stay) {
    Outcome outcome = stay.lastVisit == null ? null : stay.lastVisit.outcome;
    if (outcome instanceof Outcome.Committed(byte[] result)) {
      return window.replyOf(stay.transaction, Reply.Status.COMMITTED, result);
    }
    return outcome instanceof Outcome.Aborted(byte[] error)
        ? window.replyOf(stay.transaction, Reply.Status.ABORTED, error)
        : null;
  }
}
