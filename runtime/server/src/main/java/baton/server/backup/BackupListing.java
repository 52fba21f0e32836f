package baton.server.backup;

import baton.engine.cluster.port.ClusterVersion;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * All that a backup holds. A file that is not listed is no part of it.
 *
 * @param format the {@link ClusterVersion} of the log at the last run. Earlier runs may have left
 *     files of older ones.
 * @param releases oldest first
 * @param layers copies of those that had replaced deltas before a run could copy these
 */
record BackupListing(
    int format,
    long clusterId,
    String codeHash,
    List<Release> releases,
    List<Base> bases,
    List<Segment> segments,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Layer> layers) {
  BackupListing {
    layers = layers == null ? List.of() : layers;
  }

  /** A file, and what it must add up to. */
  record Stored(String name, long bytes, long checksum) {}

  /** Code that ran below that position, which is the largest long for the code that still runs. */
  record Release(Stored file, long endPosition) {}

  record Base(Stored file, long number) {}

  /** The changes after one snapshot and up to another, with none of the snapshots between. */
  record Layer(Stored file, long afterNumber, long lastNumber) {}

  /**
   * The deltas after one snapshot, up to another. If they are the same, it has only the input that
   * no snapshot held yet.
   */
  record Segment(
      Stored file, long firstNumber, long lastNumber, long firstPosition, long endPosition) {
    static final String UNSETTLED = "unsettled";

    long deltaCount() {
      return lastNumber - firstNumber;
    }

    /**
     * Whether it has voids that the cluster may have filled since. The next run drops it if it sees
     * that the log has its batches.
     */
    boolean hasUnsettledBatches() {
      return file.name().startsWith(UNSETTLED);
    }
  }

  /** What the last run saved above the settled position. */
  Optional<Segment> unsettledEnd() {
    return segments.isEmpty()
        ? Optional.empty()
        : Optional.of(lastSegment()).filter(Segment::hasUnsettledBatches);
  }

  BackupListing withoutUnsettledEnd() {
    return unsettledEnd().map(last -> without(last::equals)).orElse(this);
  }

  BackupListing without(Predicate<Segment> isDropped) {
    return withSegments(segments.stream().filter(isDropped.negate()));
  }

  BackupListing with(Segment segment) {
    return withSegments(
        Stream.concat(segments.stream(), Stream.of(segment))
            .sorted(Comparator.comparingLong(Segment::firstNumber)));
  }

  BackupListing with(Base base) {
    List<Base> all = Stream.concat(bases.stream(), Stream.of(base)).toList();
    return new BackupListing(format, clusterId, codeHash, releases, all, segments, layers);
  }

  private BackupListing withSegments(Stream<Segment> all) {
    return new BackupListing(format, clusterId, codeHash, releases, bases, all.toList(), layers);
  }

  static BackupListing empty(long clusterId) {
    return new BackupListing(
        ClusterVersion.FIRST, clusterId, "", List.of(), List.of(), List.of(), List.of());
  }

  List<Stored> files() {
    return Stream.of(
            releases.stream().map(Release::file),
            bases.stream().map(Base::file),
            segments.stream().map(Segment::file),
            layers.stream().map(Layer::file))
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
