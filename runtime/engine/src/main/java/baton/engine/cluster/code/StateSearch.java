package baton.engine.cluster.code;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.storage.SnapshotPart;
import baton.engine.cluster.storage.StateIndexes;
import baton.review.upgrade.SearchPlan;
import baton.review.upgrade.StateTrial;
import baton.steps.program.Program;
import java.util.List;
import java.util.function.Supplier;

/**
 * Searches the snapshots in the log for an entity that stands in the way of a deploy, by its {@link
 * SearchPlan}. The review searches the whole state while the cluster serves. The old code runs on
 * meanwhile, so a {@link TrailingSearch} goes on from there to the switch.
 *
 * <p>Every pass uses the same check, since that remembers the values which it has met and compares
 * later ones with them. Only jobs may search, and one at a time.
 */
public final class StateSearch {
  /** Nobody is served during the switch, so that gives up sooner than read more. */
  private static final long MAX_BYTES_AT_SWITCH = 32 << 20;

  /** A search that has kept up with the cluster leaves no more than these, however large. */
  static final int DELTAS_ALWAYS_READ_AT_SWITCH = 4;

  static final int STEP_BYTES = 1 << 20;

  private final Log log;

  private final Program.StateCheck check;

  /** The next program is the one that the review gave. */
  public StateSearch(Log log, Program next, Supplier<Program.StateCheck> keyCheck) {
    this.log = log;
    check = new StateTrial(next, keyCheck);
  }

  /** Over the whole state of that snapshot. */
  SearchPass through(Snapshot snapshot) {
    return new SearchPass(log, check, StateIndexes.partsOf(log, snapshot));
  }

  /** Over what was written between those two snapshots. */
  SearchPass between(long number, Snapshot last) {
    return new SearchPass(log, check, StateIndexes.deltaPartsAfter(log, number, last));
  }

  /** Whether what was written between those two snapshots holds none. */
  boolean findsNoneBetween(long number, Snapshot last) {
    return between(number, last).findsNone();
  }

  /** The same, but it is also false if that would hold up the switch for too long. */
  public boolean allowsSwitchAt(long searchedThrough, Snapshot last) {
    List<SnapshotPart> parts = StateIndexes.deltaPartsAfter(log, searchedThrough, last);
    boolean isShort =
        last.number() - searchedThrough <= DELTAS_ALWAYS_READ_AT_SWITCH
            || parts.stream().mapToLong(SnapshotPart::plainBytes).sum() <= MAX_BYTES_AT_SWITCH;
    return isShort && new SearchPass(log, check, parts).findsNone();
  }
}
