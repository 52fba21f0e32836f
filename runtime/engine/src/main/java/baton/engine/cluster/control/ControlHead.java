package baton.engine.cluster.control;

import baton.engine.cluster.control.ControlRecord.Claim;
import baton.engine.cluster.control.ControlRecord.LeaderAppend;
import baton.engine.cluster.control.Landmarks.Landmark;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Streams;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Reads the control stream backwards to the last leader's record that is committed, and then that
 * record's {@link Landmarks}. It keeps those records, so a later look reads only what is new.
 */
final class ControlHead {
  /** Looks that keep failing beside a living leader would otherwise collect its records. */
  private static final int MAX_KEPT_APPENDS = 64;

  /** Claims and probes come in crowds, so a step back grows with the way that it has come. */
  private static final int WAY_FOR_EACH_STEP = 4;

  private final Log log;
  private final Runnable advanced;
  private final NavigableMap<Long, ControlRecord> kept = new TreeMap<>();
  private long keptGeneration = ControlLogState.NO_GENERATION;

  /** Runs {@code advanced} whenever records have come. */
  ControlHead(Log log, Runnable advanced) {
    this.log = log;
    this.advanced = advanced;
  }

  /**
   * Blocks. Empty unless that record names landmarks, which only leaders since 0.4.1 do, and the
   * log gives them.
   */
  Optional<ControlLogState> outline() {
    long end = log.end(Streams.CONTROL);
    forgetUnlessStillBefore(end);
    if (!(lastCommittedAppend(end).orElse(null) instanceof Long last)
        || !(kept.get(last) instanceof LeaderAppend append)
        || append.landmarks().isEmpty()) {
      return Optional.empty();
    }
    if (append.generation() != keptGeneration) {
      // A log that has gone back may have grown again, but only under another leader.
      kept.headMap(append.previous(), true).clear();
      keptGeneration = append.generation();
    }
    List<Landmark> named = append.landmarks().get().all();
    List<Long> landmarks = named.stream().map(Landmark::offset).toList();
    fetch(named.stream().mapToLong(Landmark::offset));
    if (!named.stream().allMatch(each -> each.is(kept.get(each.offset())))) {
      forget();
      return Optional.empty();
    }
    kept.headMap(append.previous(), true).keySet().retainAll(landmarks);
    return Optional.of(
        ControlLogState.outlineOf(
            append, landmarks.stream().map(kept::get).toList(), kept.tailMap(last)));
  }

  void forget() {
    kept.clear();
  }

  /**
   * The log may drop records whose appends were never acknowledged. A leader's is too large to read
   * again, and its loss shows with the next leader's record, or when the tail is read.
   */
  private void forgetUnlessStillBefore(long end) {
    if (!(kept.lastEntry() instanceof Map.Entry<Long, ControlRecord> last)) {
      return;
    }
    if (last.getKey() >= end
        || kept.values().stream().filter(LeaderAppend.class::isInstance).count() > MAX_KEPT_APPENDS
        || (last.getKey() == end - 1
            && !(last.getValue() instanceof LeaderAppend)
            && !last.getValue().equals(read(new long[] {last.getKey()}).getFirst()))) {
      forget();
    }
  }

  private Optional<Long> lastCommittedAppend(long end) {
    boolean isNearAppend = false;
    for (long from = end; from > 0; ) {
      long step = isNearAppend || kept.containsKey(from - 1) ? 1 : stepAfter(end - from);
      long next = Math.max(0, from - step);
      fetch(LongStream.of(next));
      isNearAppend |= kept.get(next) instanceof LeaderAppend;
      if (isNearAppend && next < from - 1) {
        continue; // The records between may be large too.
      }
      fetch(LongStream.range(next, from));
      isNearAppend |=
          kept.subMap(next, from).values().stream().anyMatch(LeaderAppend.class::isInstance);
      from = next;
      Optional<Long> found = isNearAppend ? lastCommittedAmong(from, end) : Optional.empty();
      if (found.isPresent()) {
        return found;
      }
    }
    return Optional.empty();
  }

  private static long stepAfter(long way) {
    return 1 + way / WAY_FOR_EACH_STEP;
  }

  /** The last that these records prove committed, which any later one that is would follow. */
  private Optional<Long> lastCommittedAmong(long from, long end) {
    for (long offset = end - 1; offset >= from; offset--) {
      if (kept.get(offset) instanceof LeaderAppend append
          && append.previous() >= from - 1
          && append.previous() < offset
          && kept.subMap(append.previous() + 1, offset).values().stream()
              .noneMatch(between -> forestalls(between, append))) {
        return Optional.of(offset);
      }
    }
    return Optional.empty();
  }

  private static boolean forestalls(ControlRecord earlier, LeaderAppend append) {
    return switch (earlier) {
      case Claim claim -> claim.deposes() == append.generation();
      case LeaderAppend other ->
          other.generation() == append.generation() && other.previous() == append.previous();
      case ControlRecord.LeaderProbe _ -> false;
    };
  }

  private void fetch(LongStream ascending) {
    long[] offsets = ascending.filter(offset -> !kept.containsKey(offset)).toArray();
    if (offsets.length > 0) {
      List<ControlRecord> records = read(offsets);
      for (int i = 0; i < offsets.length; i++) {
        kept.put(offsets[i], records.get(i));
      }
      advanced.run();
    }
  }

  private List<ControlRecord> read(long[] offsets) {
    List<byte[]> records = log.peek(Streams.CONTROL, offsets);
    return IntStream.range(0, offsets.length)
        .mapToObj(i -> ControlRecord.from(new Log.Entry(offsets[i], records.get(i))))
        .toList();
  }
}
