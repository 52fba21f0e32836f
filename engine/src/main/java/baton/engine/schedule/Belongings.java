package baton.engine.schedule;

import baton.engine.state.StateKey;
import baton.steps.EntityType;
import baton.steps.Outcome;
import baton.steps.bytes.ByteReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The objects lent to this worker for one transaction alone, which are most of a huddle's.
 *
 * <p>They stay as bytes until that transaction starts, and go back as soon as it has run, while
 * they are still in the processor's cache. That bets on its first run being its last. If anything
 * says otherwise, they are recalled, and become ordinary loans.
 */
final class Belongings {
  static final int NOBODY = -1;

  /** A visit looks for its belongings one by one. */
  private static final int MOST_IN_HAND = 32;

  /** Where a loan lies in its packet. {@code ticket} is the lender's number for the object. */
  private record Packed(byte[] packet, int offset, int lender, int ticket, Packed next) {}

  private final Worksite site;
  private final Outbox outbox;
  private final int transactionCount;

  /** The transactions that have any here. */
  private final BitSet present = new BitSet();

  private final BitSet returned = new BitSet();
  private final List<Timeline> inHand = new ArrayList<>();

  /** Null until the first has come. */
  private Packed[] byTransaction;

  /** Built only once somebody else asks for one. */
  private Map<StateKey, Integer> holders;

  Belongings(Worksite site, Outbox outbox, int transactionCount) {
    this.transactionCount = transactionCount;
    this.site = site;
    this.outbox = outbox;
  }

  /** Reads what {@link Outbox#belonging} wrote. All of them come in one round. */
  void arrive(ByteReader in) {
    int transaction = in.readBelow(Integer.MAX_VALUE);
    int lender = in.readBelow(Integer.MAX_VALUE);
    int ticket = in.readBelow(Integer.MAX_VALUE);
    int offset = in.skip(in.readUnsigned());
    if (byTransaction == null) {
      byTransaction = new Packed[transactionCount];
    }
    byTransaction[transaction] = new Packed(in.array(), offset, lender, ticket, of(transaction));
    present.set(transaction);
  }

  /** For the first run of a transaction's first visit, which {@link #putAway} must follow. */
  List<Timeline> takeOut(int transaction) {
    for (Packed packed = of(transaction); packed != null; packed = packed.next) {
      inHand.add(unpack(packed, transaction));
    }
    if (inHand.size() > MOST_IN_HAND) {
      keep(transaction);
    }
    return inHand;
  }

  void putAway(Stay stay, Outcome outcome) {
    if (inHand.isEmpty()) {
      return;
    }
    boolean seemsDone =
        outcome instanceof Outcome.Committed
            || (outcome instanceof Outcome.Call && stay.parking.isEmpty());
    if (seemsDone) {
      giveBack(stay);
    } else {
      keep(stay.transaction);
    }
  }

  /** Whether the transaction's writes to its belongings are beyond undoing here. */
  boolean areGivenBack(int transaction) {
    return returned.get(transaction);
  }

  /** Makes them ordinary loans in their settled state, so the transaction must start again. */
  void recall(int transaction) {
    for (Packed packed = of(transaction); packed != null; packed = packed.next) {
      inHand.add(unpack(packed, transaction));
      outbox.recall(packed.lender, packed.ticket);
      site.counters().increment(Counter.RECALLS);
    }
    returned.clear(transaction);
    keep(transaction);
  }

  void recallHuddled(HuddlePlan plan) {
    for (int transaction : present.stream().toArray()) {
      if (plan.isHuddled(transaction)) {
        recall(transaction);
      }
    }
  }

  /** The transaction that the object was lent for, or {@link #NOBODY}. */
  int holderOf(StateKey name) {
    if (holders == null && !present.isEmpty()) {
      holders = new HashMap<>();
      present.stream().forEach(this::index);
    }
    int holder = holders == null ? NOBODY : holders.getOrDefault(name, NOBODY);
    return holder != NOBODY && present.get(holder) ? holder : NOBODY;
  }

  private Packed of(int transaction) {
    return present.get(transaction) ? byTransaction[transaction] : null;
  }

  private void index(int transaction) {
    for (Packed packed = of(transaction); packed != null; packed = packed.next) {
      holders.put(unpack(packed, transaction).name(), transaction);
    }
  }

  private void giveBack(Stay stay) {
    Packed packed = of(stay.transaction);
    for (Timeline timeline : inHand) {
      if (timeline.lastWrite != null && timeline.entity != null) {
        outbox.giveBack(packed.lender, packed.ticket, site.timelines().encodeLive(timeline));
      }
      packed = packed.next;
    }
    stay.forgetWritesTo(inHand);
    returned.set(stay.transaction);
    inHand.clear();
  }

  private void keep(int transaction) {
    inHand.forEach(site.timelines()::adopt);
    inHand.clear();
    present.clear(transaction);
  }

  private Timeline unpack(Packed packed, int transaction) {
    ByteReader in =
        new ByteReader(packed.packet, packed.offset, packed.packet.length - packed.offset);
    List<EntityType> types = site.entityTypes();
    Timeline timeline = new Timeline(types.get(in.readBelow(types.size())), in.readString());
    timeline.setEncoded(in.readBytes());
    timeline.isBorrowed = true;
    timeline.visitors.add(transaction);
    return timeline;
  }
}
