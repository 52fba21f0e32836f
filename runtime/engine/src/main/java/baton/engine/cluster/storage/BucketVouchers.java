package baton.engine.cluster.storage;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.Timeline;
import baton.engine.cluster.port.Bucket;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Remembers whose files are, for longer than the {@link Timeline} does. A <em>voucher</em> is a
 * file that lists the positions and epochs of others. One that a leader writes is named for a
 * recent snapshot, and counts while the timeline shows that to be of this history. One that an
 * operator has asked for always counts. Every method blocks.
 */
public final class BucketVouchers {
  private static final String BY_A_LEADER = "voucher-mark-";
  private static final String BY_AN_OPERATOR = "claimmark-";

  /** A voucher is renewed while the timeline will keep its epoch for this many more. */
  private static final int MARGIN_EPOCHS = Timeline.MAX_EPOCHS / 2;

  private BucketVouchers() {}

  /**
   * All that the vouchers among those files list.
   *
   * @param sizes of the bucket's files, by their names
   */
  public static Set<String> read(
      Bucket bucket, Map<String, Long> sizes, Snapshot latest, Timeline timeline) {
    Set<String> vouched = listedIn(bucket, sizes, leadersAmong(sizes, latest, timeline));
    vouched.addAll(listedIn(bucket, sizes, operatorsAmong(sizes, latest)));
    return vouched;
  }

  /** Call it in each generation. It vouches for this history's files before they are forgotten. */
  public static void renew(Bucket bucket, Snapshot latest, Timeline timeline) {
    if (timeline.epochs().size() <= MARGIN_EPOCHS) {
      return;
    }
    long recentPosition = timeline.epochs().reversed().get(MARGIN_EPOCHS - 1).firstPosition() + 1;
    Map<String, Long> sizes = bucket.sizes(BucketNames.prefixOf(latest.clusterId()));
    List<String> own = BucketNames.ofThisHistory(sizes.keySet(), latest, timeline);
    List<String> vouchers = leadersAmong(sizes, latest, timeline);
    SortedSet<String> known = listedIn(bucket, sizes, vouchers);
    known.addAll(BucketNames.originsOf(own, latest, 0));
    known.retainAll(BucketNames.originsOf(sizes.keySet(), latest, 0));

    Set<String> lasting = BucketNames.originsOf(own, latest, recentPosition);
    List<String> recentVouchers =
        vouchers.stream()
            .filter(name -> !BucketNames.originsOf(List.of(name), latest, recentPosition).isEmpty())
            .toList();
    lasting.addAll(listedIn(bucket, sizes, recentVouchers));
    if (!lasting.containsAll(known)) {
      var _ =
          write(bucket, BucketNames.prefixOf(latest.base().number(), latest) + BY_A_LEADER, known);
    }
  }

  /** On an operator's word, vouches for every file with this cluster's ID that is there now. */
  static void claimAll(Bucket bucket, Snapshot latest) {
    String prefix = BucketNames.prefixOf(latest.clusterId());
    Map<String, Long> sizes = bucket.sizes(prefix);
    String name =
        write(bucket, prefix + BY_AN_OPERATOR, BucketNames.originsOf(sizes.keySet(), latest, 0));
    operatorsAmong(sizes, latest).stream().filter(old -> !old.equals(name)).forEach(bucket::delete);
  }

  private static List<String> leadersAmong(
      Map<String, Long> sizes, Snapshot latest, Timeline timeline) {
    List<String> all = sizes.keySet().stream().filter(name -> name.contains(BY_A_LEADER)).toList();
    return BucketNames.ofThisHistory(all, latest, timeline);
  }

  private static List<String> operatorsAmong(Map<String, Long> sizes, Snapshot latest) {
    String prefix = BucketNames.prefixOf(latest.clusterId()) + BY_AN_OPERATOR;
    return sizes.keySet().stream().filter(name -> name.startsWith(prefix)).toList();
  }

  /** They need no checksum, since a damaged line only fails to name a file. */
  private static SortedSet<String> listedIn(
      Bucket bucket, Map<String, Long> sizes, List<String> vouchers) {
    SortedSet<String> origins = new TreeSet<>();
    for (String name : vouchers) {
      byte[] bytes = bucket.read(name, 0, Math.toIntExact(sizes.get(name)));
      new String(bytes, StandardCharsets.UTF_8).lines().forEach(origins::add);
    }
    return origins;
  }

  private static String write(Bucket bucket, String prefix, Collection<String> origins) {
    return bucket.write(
        prefix, (String.join("\n", origins) + "\n").getBytes(StandardCharsets.UTF_8));
  }
}
