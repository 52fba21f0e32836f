package baton.engine.scheduler.host;

import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.SchedulerCounter;
import baton.engine.scheduler.common.SchedulerCounters;
import baton.engine.scheduler.common.SchedulerTuning;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A heuristic: once several requests in a row at one busy object have missed the same key, so would
 * all behind them, as at a counter that has moved on. Those wait without running until it has come.
 * Otherwise each new key costs a run of the whole queue.
 *
 * <p>They keep their luggage, which the key's holder may be waiting for. So after a while they
 * unpack.
 */
final class Convoys {
  /** The requests at one anchor that lack one key. */
  static final class Convoy {
    private final HostedSlot anchor;
    private final HostedSlot lacked;
    private final List<Parcel> struck = new ArrayList<>(2);
    private final List<Parcel> behind = new ArrayList<>(0);

    private long endNanos = ActorContext.NEVER;
    private boolean isHalted;
    private boolean wasDelayed;
    private int timedOutCount = FIRST_TIMED_OUT_COUNT;
    private int luggageCount;
    private long oldestAge = Residence.NOBODY;

    private Convoy(HostedSlot anchor, HostedSlot lacked) {
      this.anchor = anchor;
      this.lacked = lacked;
    }

    private void note(Parcel parcel, HostedSlot missed) {
      if (missed == lacked) {
        oldestAge = Math.min(oldestAge, parcel.rank);
        luggageCount = Math.max(luggageCount, parcel.broughtCount);
        if (endNanos == ActorContext.NEVER) {
          struck.add(parcel);
        }
      }
    }

    /**
     * One that carries more may have what this or another convoy waits for. One that is older than
     * the ask must run, so that the object is recalled at its age.
     */
    private boolean isLike(Parcel parcel) {

      long askedAge = lacked.residence.askedToWriteAge;
      return parcel.rank > Math.max(oldestAge, askedAge == Residence.NOBODY ? 0 : askedAge)
          && parcel.luggage.inOrder().size() <= luggageCount
          && parcel.luggage.find(lacked.type, lacked.key) == null;
    }
  }

  /** Is told once of each convoy that halts. */
  interface Explorer {
    void explore(List<Parcel> struck, HostedSlot anchor, HostedSlot lacked);
  }

  // The holder is mostly only slow, and unpacking a whole queue would slow it further. So a few
  // requests time out at first, and more each time.
  private static final int FIRST_TIMED_OUT_COUNT = 64;
  private static final int GROWTH = 4;

  private final int length;
  private final long patienceNanos;
  private final Explorer lookAhead;
  private final SchedulerCounters counters;
  private final List<Convoy> halted = new ArrayList<>();

  Convoys(SchedulerTuning tuning, Explorer lookAhead, SchedulerCounters counters) {
    length = tuning.convoyLength();
    patienceNanos = 1_000_000L * tuning.convoyMillis();
    this.lookAhead = lookAhead;
    this.counters = counters;
  }

  /** Returns whether it has taken the request, which must then not run. */
  boolean holdsBack(Parcel parcel) {
    Convoy convoy = parcel.anchor == null ? null : parcel.anchor.residence.convoy;
    boolean isHalted = convoy != null && convoy.isHalted && convoy.isLike(parcel);
    if (isHalted) {
      counters.increment(SchedulerCounter.STRUCK_IN_A_CONVOY);
      convoy.behind.add(parcel);
      parcel.followCount++;
    }
    return isHalted;
  }

  /** Whether others wait behind the request for that object, which may be null. */
  boolean leads(Parcel parcel, HostedSlot lacked) {
    return parcel.anchor != null
        && parcel.anchor.residence.convoy instanceof Convoy convoy
        && convoy.isHalted
        && convoy.lacked == lacked;
  }

  /** {@code lacked} is the first object that the run missed, or null. */
  void ran(Parcel parcel, HostedSlot lacked) {
    if (parcel.anchor == null) {
      return;
    }
    Residence anchor = parcel.anchor.residence;
    if (anchor.convoy != null && anchor.convoy.isHalted) {
      anchor.convoy.note(parcel, lacked);
      return;
    } else if (lacked == null || lacked == parcel.anchor) {
      anchor.convoy = null;
      return;
    } else if (anchor.convoy == null || anchor.convoy.lacked != lacked) {
      anchor.convoy = new Convoy(parcel.anchor, lacked);
    }
    anchor.convoy.note(parcel, lacked);
    if (anchor.convoy.struck.size() == length) {
      anchor.convoy.isHalted = true;

      halted.add(anchor.convoy);
    }
  }

  /**
   * Call it once the struck requests have asked for what they lack. Returns when to call it again.
   *
   * @param timedOut must unpack the request, which may be held back again
   */
  long advance(long nowNanos, Consumer<Parcel> released, Consumer<Parcel> timedOut) {
    long wakeAtNanos = ActorContext.NEVER;
    for (Convoy convoy : halted) {
      if (convoy.endNanos == ActorContext.NEVER) {
        convoy.endNanos = nowNanos + patienceNanos;
        lookAhead.explore(convoy.struck, convoy.anchor, convoy.lacked);
        convoy.struck.clear();
      } else if (!convoy.wasDelayed) {
        convoy.endNanos = nowNanos + patienceNanos; // An owner answers without waiting for anybody.
      }
      convoy.wasDelayed |= convoy.lacked.residence.isDelayed;
      convoy.isHalted = convoy.lacked.residence.reservedBytes > 0;
      if (convoy.isHalted && nowNanos >= convoy.endNanos) {
        List<Parcel> first =
            convoy.behind.subList(0, Math.min(convoy.behind.size(), convoy.timedOutCount));
        first.forEach(timedOut);
        convoy.timedOutCount = Math.max(convoy.timedOutCount, GROWTH * first.size());
        first.clear();
        convoy.isHalted = !convoy.behind.isEmpty(); // So ages decide in the end, as without it.

        convoy.endNanos = nowNanos + patienceNanos;
      }
      if (convoy.isHalted) {
        wakeAtNanos = Math.min(wakeAtNanos, convoy.endNanos);
      } else {
        convoy.behind.forEach(released);
        convoy.behind.clear();
      }
    }
    halted.removeIf(convoy -> !convoy.isHalted);
    return wakeAtNanos;
  }
}
