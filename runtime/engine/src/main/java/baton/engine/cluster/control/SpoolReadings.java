package baton.engine.cluster.control;

import baton.engine.cluster.control.OpenSpools.Opened;
import baton.engine.cluster.port.SpoolNote;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What has been read of the spools that the control stream lists, and whether that must include
 * every manifest which they have committed. It has no clock and does no I/O.
 */
final class SpoolReadings {
  /**
   * What a spool has shown in one epoch, without what the control stream has.
   *
   * @param note the last that its node has written
   */
  record Reading(
      Opened opened, long epoch, Optional<SpoolNote> note, List<SpooledManifest> records) {
    /**
     * Whether its node has run ever since it was listed. One that has not may be on an old disk.
     */
    boolean isUnbroken() {
      return epoch == opened.epoch()
          || currentNote().filter(each -> each.hasRunSince(opened.epoch())).isPresent();
    }

    /** A note of an earlier epoch may be one of an earlier run. */
    Optional<SpoolNote> currentNote() {
      return note.filter(each -> each.epoch() == epoch);
    }

    private Optional<SpoolNote> noteOfALoss() {
      return note.filter(each -> each.loss().affects(opened.epoch()));
    }
  }

  private record Pair(Opened one, Opened other) {}

  private final OpenSpools listed;
  private final Map<Integer, Reading> byNode = new HashMap<>();

  SpoolReadings(OpenSpools listed) {
    this.listed = listed;
  }

  void add(Reading reading) {
    byNode.put(reading.opened().node(), reading);
  }

  /** Rule 6. Any two spools may have committed a manifest. */
  boolean areEnough() {
    return pairs().stream().allMatch(this::showsItsCommits) || reachTheEndOfTheTail();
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
        >= SpoolWriter.QUORUM;
  }

  private boolean showsItsCommits(Pair pair) {
    return isUnbroken(pair.one())
        || isUnbroken(pair.other())
        || (isRead(pair.one()) && isRead(pair.other()) && !mayHaveLostACommit(pair));
  }

  private boolean mayHaveLostACommit(Pair pair) {
    Optional<SpoolNote> one = readingOf(pair.one()).flatMap(Reading::noteOfALoss);
    Optional<SpoolNote> other = readingOf(pair.other()).flatMap(Reading::noteOfALoss);
    return one.isPresent() && other.isPresent() && one.get().mayShareALossWith(other.get());
  }

  /** Rule 11. */
  private boolean reachTheEndOfTheTail() {
    long endNumber = listed.copiedCount() + after(listed).size();
    return allRecords().stream()
        .anyMatch(each -> listed.isEndedBy(each) && each.number() <= endNumber);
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
