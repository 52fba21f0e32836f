package baton.engine.async.host;

import baton.engine.async.common.AsyncCounter;
import baton.engine.async.common.AsyncCounters;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A heuristic: once several requests in a row at one busy object have missed the same key, so would
 * all behind them, as at a counter that has moved on. Those wait without running until the key's
 * owner has answered. Otherwise each new key costs a run of the whole queue.
 *
 * <p>An owner answers at once, so they may keep their luggage meanwhile.
 */
final class Convoys {
  /** The requests at one anchor that lack one key. */
  static final class Convoy {
    private final HostedSlot anchor;
    private final HostedSlot lacked;
    private final List<Parcel> struck = new ArrayList<>(2);
    private final List<Parcel> behind = new ArrayList<>(0);

    private Convoy(HostedSlot anchor, HostedSlot lacked) {
      this.anchor = anchor;
      this.lacked = lacked;
    }
  }

  private final int length;
  private final LookAhead lookAhead;
  private final AsyncCounters counters;
  private final List<Convoy> halted = new ArrayList<>();

  /** Those before this index have been looked ahead for. */
  private int exploredCount;

  Convoys(int length, LookAhead lookAhead, AsyncCounters counters) {
    this.length = length;
    this.lookAhead = lookAhead;
    this.counters = counters;
  }

  /** Returns whether it has taken the request, which must then not run. */
  boolean holdsBack(Parcel parcel) {
    Convoy convoy = parcel.anchor == null ? null : parcel.anchor.residence.convoy;
    boolean isHalted = convoy != null && convoy.struck.size() == length;
    if (isHalted) {
      counters.increment(AsyncCounter.STRUCK_IN_A_CONVOY);
      convoy.behind.add(parcel);
    }
    return isHalted;
  }

  /** {@code lacked} is the first object that the run missed, or null. */
  void ran(Parcel parcel, HostedSlot lacked) {
    if (parcel.anchor == null) {
      return;
    }
    Residence anchor = parcel.anchor.residence;
    if (lacked == null) {
      anchor.convoy = null;
      return;
    } else if (anchor.convoy == null || anchor.convoy.lacked != lacked) {
      anchor.convoy = new Convoy(parcel.anchor, lacked);
    }
    anchor.convoy.struck.add(parcel);
    if (anchor.convoy.struck.size() == length) {
      halted.add(anchor.convoy);
    }
  }

  /**
   * Call it once the struck requests have asked for what they lack.
   *
   * @param activeCount of all requests at this host
   */
  void advance(int activeCount, Consumer<Parcel> released) {
    for (Convoy convoy : halted.subList(exploredCount, halted.size())) {
      lookAhead.explore(convoy.struck, convoy.anchor.residence, activeCount);
    }
    halted.removeIf(
        convoy -> {
          if (convoy.lacked.residence.awaitsAnswer()) {
            return false;
          }
          convoy.anchor.residence.convoy = null;
          convoy.behind.forEach(released);
          return true;
        });
    exploredCount = halted.size();
  }
}
