package baton.engine.cluster.control;

import baton.engine.cluster.control.ControlRecord.Claim;
import baton.engine.cluster.control.Landmarks.Landmark;
import baton.engine.cluster.port.Streams;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Finds the {@link Landmarks} as records are committed: the last record with each kind of entry, a
 * claim that has no roster yet, and the records that list an unsettled batch. None lies before the
 * last snapshot's cut, so no trim takes one.
 */
final class LandmarkIndex {
  /**
   * One long call keeps all later batches unsettled. An outline then counts too few of them, which
   * only sends a witness to the whole stream.
   */
  private static final int MAX_UNSETTLED_RECORDS = 16;

  private record Listing(Landmark place, long endPosition) {}

  private final Map<Class<?>, Landmark> lastByKind = new HashMap<>();
  private final Deque<Listing> unsettled = new ArrayDeque<>();

  LandmarkIndex copy() {
    LandmarkIndex copy = new LandmarkIndex();
    copy.lastByKind.putAll(lastByKind);
    copy.unsettled.addAll(unsettled);
    return copy;
  }

  void claimed(long offset, Claim claim) {
    lastByKind.put(Claim.class, new Landmark(offset, claim.deposes()));
  }

  void committed(long offset, long previous, List<ControlEntry> entries) {
    Landmark place = new Landmark(offset, previous);
    for (ControlEntry entry : entries) {
      lastByKind.put(entry.getClass(), place);
      switch (entry) {
        case Manifest manifest -> listed(place, manifest);
        case Roster _ -> lastByKind.remove(Claim.class);
        case Snapshot snapshot -> dropBefore(snapshot.streamOffsets().get(Streams.CONTROL));
        default -> {}
      }
    }
  }

  /** Those of a record with these entries, if it is the next to be committed. */
  Landmarks forRecordOf(List<ControlEntry> entries) {
    long own = Long.MAX_VALUE;
    LandmarkIndex next = copy();
    next.committed(own, own, entries);
    return new Landmarks(
        Stream.concat(
                next.lastByKind.values().stream(), next.unsettled.stream().map(Listing::place))
            .filter(place -> place.offset() != own)
            .distinct()
            .sorted(Comparator.comparingLong(Landmark::offset))
            .toList());
  }

  private void listed(Landmark place, Manifest manifest) {
    long end = manifest.batches().stream().mapToLong(Manifest.Listed::endPosition).max().orElse(0);
    if (!unsettled.isEmpty() && unsettled.getLast().place().equals(place)) {
      end = Math.max(end, unsettled.removeLast().endPosition());
    }
    unsettled.addLast(new Listing(place, end));
    unsettled.removeIf(listing -> listing.endPosition() <= manifest.settledPosition());
    if (unsettled.size() > MAX_UNSETTLED_RECORDS) {
      unsettled.removeFirst();
    }
  }

  private void dropBefore(long cut) {
    lastByKind.values().removeIf(place -> place.offset() < cut);
    unsettled.removeIf(listing -> listing.place().offset() < cut);
  }
}
