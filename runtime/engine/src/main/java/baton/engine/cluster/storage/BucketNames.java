package baton.engine.cluster.storage;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.Timeline;
import baton.engine.cluster.port.BucketNotOwned;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Names the files in a bucket, and says which may be deleted. A name is {@code
 * CLUSTER-BASE-POSITION-EPOCH-} and what makes it unique. BASE is the number of the base that the
 * file belongs to, and the next two are of the snapshot that it was written for.
 *
 * <p>A restored cluster has a new ID, so it never touches the files of the one that it came from. A
 * copy of the log nodes' disks has the same ID, and shows only by its other epochs, and by its
 * place ({@link BucketOwnership}).
 */
public final class BucketNames {
  /**
   * A base is deleted no sooner than this many times {@code trimMillis} after it was given up. If
   * this cluster is a copy, an idle original has by then seen its files, and written a mark.
   */
  public static final int GRACE_PERIODS = 3;

  private static final int HASH_BYTES = 12;
  private static final Pattern NAME =
      Pattern.compile("\\w+-(\\p{XDigit}{16})-(\\p{XDigit}{16})-(\\w+)-.*");

  private BucketNames() {}

  /** What the names of that cluster's files begin with. */
  public static String prefixOf(long clusterId) {
    return hashOf(clusterId) + "-";
  }

  /** Likewise for the base that is begun at that snapshot, or for the layer that ends there. */
  public static String prefixOf(long baseNumber, Snapshot snapshot) {
    HexFormat hex = HexFormat.of();
    return prefixOf(snapshot.clusterId())
        + String.join(
            "-",
            hex.toHexDigits(baseNumber),
            hex.toHexDigits(snapshot.position()),
            hashOf(snapshot.epochId()),
            "");
  }

  /**
   * The files of every base before the oldest that a snapshot keeps. No later snapshot keeps an
   * earlier base, so even a deposed leader may delete them. Throws {@link BucketNotOwned} if any
   * file is not known to be of this history, since another may still need them.
   *
   * @param earlier committed at least {@link #GRACE_PERIODS} before the names were listed
   * @param latest committed, and the latest at some time after the names were listed
   * @param vouched see {@link BucketVouchers}
   */
  public static List<String> unneeded(
      Collection<String> names,
      Snapshot earlier,
      Snapshot latest,
      Timeline timeline,
      Set<String> vouched) {
    if (firstOfAnotherHistory(names, latest, timeline, vouched).orElse(null)
        instanceof String name) {
      throw BucketOwnership.refusal(
          "a copy of this cluster's log, or a later state of it, may have written " + name);
    }
    return filesOf(latest, names)
        .filter(file -> HexFormat.fromHexDigitsToLong(file.group(1)) < earlier.oldestBaseNumber())
        .map(Matcher::group)
        .toList();
  }

  /** Those of the files that were written for a snapshot beyond that position. */
  static List<String> writtenAfter(long position, Collection<String> names, Snapshot latest) {
    return filesOf(latest, names)
        .filter(file -> positionOf(file) > position)
        .map(Matcher::group)
        .toList();
  }

  /** A file with this cluster's ID that it is not known to have written. See the above. */
  public static Optional<String> firstOfAnotherHistory(
      Collection<String> names, Snapshot latest, Timeline timeline, Set<String> vouched) {
    return filesOf(latest, names)
        .filter(file -> !vouched.contains(originOf(file)))
        .filter(file -> !isOfThisHistory(file, latest, timeline))
        .map(Matcher::group)
        .findFirst();
  }

  /**
   * What the names of other clusters' files begin with. Files that are not Baton's do not count.
   */
  public static List<String> prefixesOfOthers(Collection<String> names, Snapshot latest) {
    return names.stream()
        .filter(name -> NAME.matcher(name).matches())
        .map(name -> name.substring(0, name.indexOf('-') + 1))
        .filter(prefix -> !prefix.equals(prefixOf(latest.clusterId())))
        .distinct()
        .sorted()
        .toList();
  }

  /** Those of the files that the timeline shows to be of this history. */
  static List<String> ofThisHistory(Collection<String> names, Snapshot latest, Timeline timeline) {
    return filesOf(latest, names)
        .filter(file -> isOfThisHistory(file, latest, timeline))
        .map(Matcher::group)
        .toList();
  }

  /** The {@code POSITION-EPOCH} of each of this cluster's files that was written from there on. */
  static SortedSet<String> originsOf(Collection<String> names, Snapshot latest, long fromPosition) {
    return filesOf(latest, names)
        .filter(file -> positionOf(file) >= fromPosition)
        .map(BucketNames::originOf)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static String originOf(Matcher file) {
    return file.group(2) + "-" + file.group(3);
  }

  private static long positionOf(Matcher file) {
    return HexFormat.fromHexDigitsToLong(file.group(2));
  }

  private static Stream<Matcher> filesOf(Snapshot snapshot, Collection<String> names) {
    String ours = prefixOf(snapshot.clusterId());
    return names.stream()
        .filter(name -> name.startsWith(ours))
        .sorted()
        .map(NAME::matcher)
        .filter(Matcher::matches);
  }

  /**
   * A snapshot that a founding or a restore wrote has no epoch. A forgotten one may be anybody's.
   */
  private static boolean isOfThisHistory(Matcher file, Snapshot latest, Timeline timeline) {
    long position = positionOf(file);
    return position <= latest.position()
        && (file.group(3).equals(hashOf(0))
            || (!timeline.hasForgotten(position)
                && timeline.epochBefore(position).stream()
                    .allMatch(epoch -> file.group(3).equals(hashOf(epoch.id())))));
  }

  /** Stands for that text in a name. */
  static String hashOf(String text) {
    return hashOf(text.getBytes(StandardCharsets.UTF_8));
  }

  /** The IDs of clusters and epochs are secrets. */
  private static String hashOf(long secret) {
    return hashOf(ByteBuffer.allocate(Long.BYTES).putLong(secret).array());
  }

  private static String hashOf(byte[] bytes) {
    try {
      byte[] hash = MessageDigest.getInstance("SHA-256").digest(bytes);
      return HexFormat.of().formatHex(hash, 0, HASH_BYTES);
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
