package baton.engine.async.host;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What a host knows of an object in its table, beyond the value and the stamps. */
final class Residence {
  static final long NOBODY = Long.MAX_VALUE;

  /** The requests that have had to wait, and need it. Each maps to whether it writes. */
  final Map<Parcel, Boolean> pins = new LinkedHashMap<>();

  /** Those of them that are overdue. */
  final List<Parcel> bars = new ArrayList<>(0);

  // The oldest ages for which it has been asked since it last came.
  long askedToReadAge = NOBODY;
  long askedToWriteAge = NOBODY;

  /** That of the oldest request that waits for it elsewhere. */
  long recallAge = NOBODY;

  /** A recall waits until this many queued requests have had their turns. */
  long recallAfterTurns;

  /** Whether its owner took it for hot or large. */
  boolean isBusy;

  /** Whether it came from its owner, and not as luggage. */
  boolean wasFetched;

  /** Whether it would have gone home, but for {@link Keeping}. */
  boolean isKept;

  int useCount;
  int useCountAtSweep = -1;
  int idleSweeps;
  int countedBytes;
}
