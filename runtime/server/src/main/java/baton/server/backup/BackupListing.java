package baton.server.backup;

import baton.engine.cluster.port.ClusterVersion;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * All that a backup holds. A file that is not listed is no part of it.
 *
 * @param format the {@link ClusterVersion} of the log at the last run. Earlier runs may have left
 *     files of older ones.
 * @param releases oldest first
 */
record BackupListing(
    int format,
    long clusterId,
    String codeHash,
    List<Release> releases,
    List<Base> bases,
    List<Segment> segments) {
  /** A file, and what it must add up to. */
  record Stored(String name, long bytes, long checksum) {}

  /** Code that ran below that position, which is the largest long for the code that still runs. */
  record Release(Stored file, long endPosition) {}

  record Base(Stored file, long number) {}

  /**
   * The deltas after one snapshot, up to another. If they are the same, it has only the input that
   * no snapshot held yet.
   */
  record Segment(
      Stored file, long firstNumber, long lastNumber, long firstPosition, long endPosition) {
    static final String UNSETTLED = "unsettled";

    /** Whether it has voids that the cluster may have filled since. The next run replaces it. */
    boolean hasUnsettledBatches() {
      return file.name().startsWith(UNSETTLED);
    }
  }

  BackupListing withoutUnsettled() {
    List<Segment> settled = segments.stream().filter(each -> !each.hasUnsettledBatches()).toList();
    return new BackupListing(format, clusterId, codeHash, releases, bases, settled);
  }

  static BackupListing empty(long clusterId) {
    return new BackupListing(ClusterVersion.FIRST, clusterId, "", List.of(), List.of(), List.of());
  }

  List<Stored> files() {
    return Stream.of(
            releases.stream().map(Release::file),
            bases.stream().map(Base::file),
            segments.stream().map(Segment::file))
        .flatMap(files -> files)
        .toList();
  }

  /** Each run writes a segment that begins with its latest snapshot. */
  Segment lastSegment() {
    return segments.stream()
        .max(Comparator.comparingLong(Segment::firstNumber).thenComparingLong(Segment::endPosition))
        .orElseThrow();
  }

  long endPosition() {
    return segments.stream().mapToLong(Segment::endPosition).max().orElse(0);
  }
}
