package baton.engine.cluster.control;

import static java.util.Comparator.naturalOrder;

import baton.engine.cluster.control.OpenSpools.Opened;
import baton.engine.cluster.port.SpoolNote;
import baton.engine.cluster.port.SpoolNote.Extent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What has been read of the spools that the control stream lists, and whether that must include
 * every manifest which they have committed. It has no clock and does no I/O.
 */
final class SpoolReadings {
  /**
   * What a spool has shown in one epoch, without what the control stream has.
   *
   * @param notes all that its own node has written
   */
  record Reading(
      Opened opened,
      long epoch,
      long endOffset,
      List<SpoolNote> notes,
      List<SpooledManifest> records) {
    /**
     * Whether its node has run ever since it was listed. One that has not may be on an old disk.
     */
    boolean isUnbroken() {
      return epoch == opened.epoch()
          || currentNotes().anyMatch(each -> each.hasRunSince(opened.epoch()));
    }

    /** A note of an earlier epoch may be one of an earlier run. */
    Stream<SpoolNote> currentNotes() {
      return notes.stream().filter(each -> each.epoch() == epoch);
    }

    /**
     * Whether it ends before what the leader had sent it, of which one append may not have arrived.
     * That is the only sign of a loss on a log node of 0.4.0.
     */
    boolean hasGoneBack() {
      return endOffset < opened.firstOffset() - 1;
    }

    private Extent lost() {
      return hasGoneBack()
          ? Extent.ANY_RECORD
          : laterNotes().map(SpoolNote::lost).max(naturalOrder()).orElse(Extent.NONE);
    }

    private Stream<SpoolNote> laterNotes() {
      return notes.stream().filter(each -> each.isOfARunAfter(opened.epoch()));
    }
  }

  private record Pair(Opened one, Opened other) {}

  private static final int QUORUM = 2;

  private final OpenSpools listed;
  private final Map<Integer, Reading> byNode = new HashMap<>();

  SpoolReadings(OpenSpools listed) {
    this.listed = listed;
  }

  void add(Reading reading) {
    byNode.put(reading.opened().node(), reading);
  }

  /**
   * Any two spools may have committed a manifest. So of each pair it takes one whose node has not
   * restarted, or else both, unless both may have lost it.
   */
  boolean areEnough() {
    return pairs().stream().allMatch(this::showsItsCommits);
  }

  /** What the operator must be told, if no further reading of these disks can be enough. */
  Optional<String> describeLoss() {
    return pairs().stream()
        .filter(this::mayHaveLostACommit)
        .findFirst()
        .map(
            pair ->
                "the spools of log nodes %d and %d may both have lost the last commits, so no worker leads. Bring back one of those disks, or to go on without them, restart either node after `baton trust-disk`"
                    .formatted(pair.one().node(), pair.other().node()));
  }

  /** What follows that entry, which may be later than the one that listed the spools. */
  List<SpooledManifest> after(OpenSpools latest) {
    return latest.runAmong(allRecords());
  }

  /** Whether two spools have it, or may have had it, when they were read. */
  boolean mayHaveCommitted(SpooledManifest manifest) {
    return listed.all().stream()
            .filter(opened -> !isUnbroken(opened) || holds(opened, manifest))
            .count()
        >= QUORUM;
  }

  private boolean showsItsCommits(Pair pair) {
    return isUnbroken(pair.one())
        || isUnbroken(pair.other())
        || (isRead(pair.one()) && isRead(pair.other()) && !mayHaveLostACommit(pair));
  }

  /** Two bad last records are what a power loss leaves. */
  private boolean mayHaveLostACommit(Pair pair) {
    List<Extent> lost = List.of(lostBy(pair.one()), lostBy(pair.other()));
    return !lost.contains(Extent.NONE)
        && lost.contains(Extent.ANY_RECORD)
        && byNode.values().stream().flatMap(Reading::laterNotes).noneMatch(SpoolNote::isTrusted);
  }

  private Extent lostBy(Opened opened) {
    return readingOf(opened).map(Reading::lost).orElse(Extent.NONE);
  }

  private List<Pair> pairs() {
    return listed.all().stream()
        .flatMap(one -> listed.all().stream().map(other -> new Pair(one, other)))
        .filter(pair -> pair.one().node() < pair.other().node())
        .toList();
  }

  private List<SpooledManifest> allRecords() {
    return byNode.values().stream().flatMap(reading -> reading.records().stream()).toList();
  }

  private boolean holds(Opened opened, SpooledManifest manifest) {
    return byNode.get(opened.node()).records().stream()
        .anyMatch(each -> each.number() == manifest.number());
  }

  private Optional<Reading> readingOf(Opened opened) {
    return Optional.ofNullable(byNode.get(opened.node()));
  }

  private boolean isRead(Opened opened) {
    return byNode.containsKey(opened.node());
  }

  private boolean isUnbroken(Opened opened) {
    return readingOf(opened).filter(Reading::isUnbroken).isPresent();
  }
}
