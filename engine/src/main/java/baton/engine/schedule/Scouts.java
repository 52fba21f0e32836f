package baton.engine.schedule;

import baton.steps.EntityType;
import baton.steps.Outcome;
import baton.steps.calls.CallBytes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/**
 * Finds objects for a huddle that the guess would reach late or never. A scout makes a transaction
 * count as a visitor of an object, without running anything there. A wrong one costs only a loan.
 */
final class Scouts {
  /** A transaction that names this many keys takes fewer rounds in a huddle than on the road. */
  private static final int LEAST_NAMED_KEYS = 64;

  private static final int LEAST_BYTES_PER_KEY = 4;

  /** A larger object is not worth lending on a hunch. */
  private static final int MOST_OBJECT_BYTES = 4096;

  /** An object that refers to more than this is a directory, and few of them will be wanted. */
  private static final int MOST_FOLLOWED = 8;

  record Reference(EntityType type, String key) {}

  private record Arrival(int transaction, Timeline timeline) {}

  private final Worksite site;
  private final Outbox outbox;
  private final List<Arrival> arrivals = new ArrayList<>();

  /** Transactions that went no further than their first visit here, and wait for a huddle. */
  private final BitSet heldBack = new BitSet();

  private boolean mayHoldBack;
  private boolean followsAborts;
  private boolean isLastRound;
  private Shortcut shortcut = Shortcut.NONE;
  private boolean stopsCalls;

  /** Pairs of an object's hash and a transaction whose scout is still on its way there. */
  private final IntList leads = new IntArrayList();

  /** The keys that the present transaction's scouts have gone to. */
  private final List<String> sentKeys = new ArrayList<>();

  Scouts(Worksite site, Outbox outbox, boolean mayHuddle) {
    this.site = site;
    this.outbox = outbox;
    mayHoldBack = mayHuddle;
  }

  int alarmBits() {
    return Alarm.HOT.bitIf(!heldBack.isEmpty() || shortcut != Shortcut.NONE);
  }

  BitSet heldBack() {
    return heldBack;
  }

  IntList leads() {
    return leads;
  }

  /** Some object is hot, so an abort may be nothing but a wrong guess. */
  void guessing() {
    followsAborts = mayHoldBack;
  }

  void take(Shortcut present, int round) {
    shortcut = present;
    stopsCalls = round >= present.round();
  }

  /** Earlier guesses found nothing beyond the objects that this round's calls are for. */
  void atHorizon() {
    isLastRound = true;
  }

  /**
   * Counts the transaction as a visitor in place of running its call, if nothing more could be
   * learned. Every visitor of a hot object starts again, so nobody misses the answer.
   */
  boolean standsInFor(int transaction, Visit.Call call) {
    if (isLastRound
        && site.timelines().findHere(call.type(), call.key()) instanceof Timeline timeline
        && timeline.isHot) {
      timeline.visitors.add(transaction);
      return true;
    }
    return false;
  }

  void huddled() {
    isLastRound = false;
    shortcut = Shortcut.NONE;
    mayHoldBack = false;
    followsAborts = false;
    heldBack.clear();
    leads.clear();
  }

  /** Right after a visit that ran in a round. Returns the outcome to act on. */
  Outcome after(Stay stay, Visit visit, Outcome outcome) {
    int transaction = stay.transaction;
    if (followsAborts && outcome instanceof Outcome.Aborted) {
      site.runner().forEachReference(stay.parking, (type, key) -> send(transaction, type, key));
    } else if (shortcut != Shortcut.NONE && outcome instanceof Outcome.Call call) {
      sendToReferences(transaction, call);
      return stopsCalls ? new Outcome.Stranded() : outcome;
    } else if (mayHoldBack
        && visit.input instanceof Visit.Start start
        && outcome instanceof Outcome.Call first
        && (heldBack.get(transaction) || sendToNamedKeys(transaction, start.call(), first))) {
      heldBack.set(transaction);
      return new Outcome.Stranded();
    }
    return outcome;
  }

  void arrive(int transaction, EntityType type, String key) {
    if (site.timelines().expect(type, key) instanceof Timeline timeline) {
      arrivals.add(new Arrival(transaction, timeline));
    }
  }

  /**
   * Follows a round's arrivals, so that their objects are read in bulk. Those that come {@code
   * afterReports} were reported as {@link #leads}, which made their transactions one group.
   */
  void register(boolean afterReports) {
    site.timelines().readExpected();
    for (Arrival arrival : arrivals) {
      Timeline timeline = arrival.timeline;
      if (shortcut.covers(timeline.type)) {
        timeline.visitors.add(arrival.transaction);
        timeline.wasWritten |= afterReports;
        follow(arrival.transaction, timeline);
      } else if (!afterReports && timeline.encodedBytes <= MOST_OBJECT_BYTES) {
        timeline.visitors.add(arrival.transaction);
      }
    }
    arrivals.clear();
  }

  /** An object's visitors end up in one huddle, so its first two can stand for them all. */
  private void follow(int transaction, Timeline timeline) {
    boolean leadsOn = shortcut.followedBits() != 0 && !shortcut.follows(timeline.type);
    if (++timeline.scoutCount > 2 || !leadsOn) {
      return;
    }
    for (Reference held : referencesOf(timeline)) {
      if (shortcut.follows(held.type)) {
        send(transaction, held.type, held.key);
        leads.add(31 * held.key.hashCode() + held.type.number());
        leads.add(transaction);
      }
    }
  }

  /** They are only a hint, so they are kept for as long as the object stays decoded. */
  private List<Reference> referencesOf(Timeline timeline) {
    if (timeline.references == null) {
      List<Reference> references = new ArrayList<>();
      site.timelines().decode(timeline);
      if (timeline.entity == null) {
        return references;
      }
      site.runner()
          .forEachHeldReference(
              timeline.entity, (type, key) -> references.add(new Reference(type, key)));
      timeline.references = references.size() > MOST_FOLLOWED ? List.of() : references;
    }
    return timeline.references;
  }

  private void sendToReferences(int transaction, Outcome.Call call) {
    sentKeys.clear();
    if (stopsCalls) {
      sendOnce(transaction, call.type(), call.key());
    }
    site.runner().forEachSentReference((type, key) -> sendOnce(transaction, type, key));
  }

  private void sendOnce(int transaction, EntityType type, String key) {
    if (shortcut.covers(type) && !sentKeys.contains(key)) {
      sentKeys.add(key);
      send(transaction, type, key);
    }
  }

  /** If the first call went to one of many strings among the arguments, so will the next ones. */
  private boolean sendToNamedKeys(int transaction, byte[] call, Outcome.Call first) {
    if (call.length < LEAST_NAMED_KEYS * LEAST_BYTES_PER_KEY) {
      return false;
    }
    Set<String> keys = CallBytes.listedStrings(call, LEAST_NAMED_KEYS);
    if (!keys.contains(first.key())) {
      return false;
    }
    keys.forEach(key -> send(transaction, first.type(), key));
    return true;
  }

  private void send(int transaction, EntityType type, String key) {
    site.counters().increment(Counter.SCOUTS);
    outbox.scout(site.placement().ownerOf(key), transaction, type, key);
  }
}
