package baton.engine.schedule;

import baton.Entity;
import baton.engine.state.StateKey;
import baton.steps.Outcome;
import baton.steps.bytes.ByteReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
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

  /** In a smaller huddle, the other workers are likely to be as busy, and no core is free. */
  private static final int LEAST_ERRANDS = 3;

  private final Worksite site;
  private final Outbox outbox;

  /** The transactions that have any here. */
  private final BitSet present = new BitSet();

  private final BitSet returned = new BitSet();
  private final List<Timeline> inHand = new ArrayList<>();

  private final ByTransaction<Belonging> byTransaction;

  /** Built only once somebody else asks for one. */
  private Map<StateKey, Integer> holders;

  /** Null except in the pass that runs a large huddle. */
  private Valet valet;

  private boolean haveJustCome;

  Belongings(Worksite site, Outbox outbox, int transactionCount) {
    byTransaction = new ByTransaction<>(transactionCount);
    this.site = site;
    this.outbox = outbox;
  }

  /** Reads what {@link Outbox#belonging} wrote. All of them come in one round. */
  void arrive(ByteReader in) {
    int transaction = in.readBelow(Integer.MAX_VALUE);
    int lender = in.readBelow(Integer.MAX_VALUE);
    int ticket = in.readBelow(Integer.MAX_VALUE);
    int offset = in.skip(in.readUnsigned());
    byTransaction.put(
        transaction, new Belonging(in.array(), offset, lender, ticket, of(transaction)));
    present.set(transaction);
    haveJustCome = true;
  }

  /** A pass runs transactions in ascending order, and {@link #endPass} must follow it. */
  void beginPass() {
    int leastCount = LEAST_ERRANDS * site.assistant().errandSize();
    if (haveJustCome && present.cardinality() >= leastCount) {
      valet = new Valet(site, outbox, byTransaction, present.stream().toArray());
      site.counters().increment(Counter.ASSISTED_HUDDLES);
    }
    haveJustCome = false;
  }

  void endPass() {
    if (valet != null) {
      valet.finish();
      valet = null;
    }
  }

  /** For the first run of a transaction's first visit, which {@link #putAway} must follow. */
  List<Timeline> takeOut(int transaction) {
    if (valet != null && present.get(transaction)) {
      Collections.addAll(inHand, valet.take(transaction));
    } else {
      for (Belonging belonging = of(transaction); belonging != null; belonging = belonging.next()) {
        inHand.add(belonging.unpack(site.entityTypes(), transaction));
      }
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
    for (Belonging belonging = of(transaction); belonging != null; belonging = belonging.next()) {
      inHand.add(belonging.unpack(site.entityTypes(), transaction));
      outbox.recall(belonging.lender(), belonging.ticket());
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

  private Belonging of(int transaction) {
    return present.get(transaction) ? byTransaction.get(transaction) : null;
  }

  private void index(int transaction) {
    for (Belonging belonging = of(transaction); belonging != null; belonging = belonging.next()) {
      holders.put(belonging.unpack(site.entityTypes(), transaction).name(), transaction);
    }
  }

  private void giveBack(Stay stay) {
    Belonging belonging = of(stay.transaction);
    for (Timeline timeline : inHand) {
      if (timeline.isChanged()) {
        giveBack(belonging, timeline.entity);
      }
      belonging = belonging.next();
    }
    stay.forgetWritesTo(inHand);
    returned.set(stay.transaction);
    inHand.clear();
  }

  private void giveBack(Belonging belonging, Entity entity) {
    if (valet != null) {
      valet.giveBack(belonging, entity);
    } else {
      outbox.giveBack(belonging.lender(), belonging.ticket(), site.runner().encode(entity));
    }
  }

  private void keep(int transaction) {
    inHand.forEach(site.timelines()::adopt);
    inHand.clear();
    present.clear(transaction);
  }
}
