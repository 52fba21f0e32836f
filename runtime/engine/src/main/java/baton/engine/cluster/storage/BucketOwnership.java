package baton.engine.cluster.storage;

import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.Timeline;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.Bucket;
import baton.engine.cluster.port.BucketNotOwned;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Binds a cluster and its bucket to each other. Every method blocks, unless it says otherwise.
 *
 * <p><b>The log names its bucket</b> by the index of its latest base or layer, whose name is
 * unique. Nothing is written to a bucket that lacks that file, unless it has only lost it: then it
 * has the address that the name records, or else other files that were written with it.
 *
 * <p><b>The bucket names its logs.</b> Each leader keeps a file there that is named for its {@link
 * LogSite}, and for the position at which that site began. Two sites may be an original and its
 * image, even if one has been silent for long. So beside another's file, a log deletes only what it
 * wrote after both began. Only an operator's {@link #claim} removes such a file.
 */
public final class BucketOwnership {
  private static final String SITE = "sitemark-";
  private static final String INDEX = "index-";
  private static final String SINCE = "since";

  /** A site whose file has no position may have begun at any time. */
  private static final long UNKNOWN = Long.MAX_VALUE;

  /**
   * @param sincePosition where its log ended when the site was first noted. Files up to there may
   *     be another site's too.
   */
  private record SiteMark(String name, LogSite site, long sincePosition) {}

  private BucketOwnership() {}

  /** Does not block. What the name of an index has after its prefix. */
  static String indexInfixOf(Bucket bucket) {
    return INDEX + BucketNames.hashOf(bucket.address()) + "-";
  }

  /** Call it before a write. Any bucket will do while the latest base lies in the log. */
  public static void requireNamedBy(Snapshot.Base latest, Log log) {
    if (latest.lastIndex().isInBucket() && !isNamedBy(latest.lastIndex(), Blobs.bucketOf(log))) {
      throw new BucketNotOwned(
          ("nothing is written to %s, since it lacks this cluster's %s. Give every worker the right"
                  + " --bucket. To move to this one, give it to all, and run `baton purge --own-bucket`")
              .formatted(Blobs.bucketOf(log).address(), latest.lastIndex().file()));
    }
  }

  /**
   * Keeps the file of this log's site up to date. Returns the last position whose files another
   * site may need, or -1.
   */
  public static long register(Log log, Snapshot latest) {
    requireNamedBy(latest.base(), log);
    Bucket bucket = Blobs.bucketOf(log);
    LogSite here = LogSite.of(log.nodePlaces());
    List<SiteMark> marks = siteMarksIn(bucket, latest);
    if (!here.knowsFolders() && marks.stream().anyMatch(mark -> mark.site.knowsFolders())) {
      throw new LogUnavailable("no log node says where it runs, so the bucket is left alone");
    }
    List<SiteMark> own = marks.stream().filter(mark -> here.continues(mark.site)).toList();
    if (!here.nodes().isEmpty()
        && own.stream().noneMatch(mark -> mark.site.nodes().containsAll(here.nodes()))) {
      long since = lastBeginning(own);
      since = since == UNKNOWN ? ControlLogState.read(log).settledPosition() : since;
      String name = sitePrefixOf(latest) + here.toText() + "-" + SINCE + since + "-";
      var _ = bucket.write(name, new byte[1]);
      own.forEach(mark -> bucket.delete(mark.name));
    }
    return own.size() == marks.size() ? -1 : Math.max(lastBeginning(own), lastBeginning(marks));
  }

  /**
   * Deletes the bases that are {@linkplain BucketNames#unneeded no longer needed}, and returns how
   * many files those had. It first has the scrubber read back all that replaces them. Throws {@link
   * BucketNotOwned} if any must stay for another log, once it has deleted the others.
   */
  public static int sweep(
      Log log,
      BaseScrubber scrubber,
      Map<String, Long> sizes,
      Snapshot earlier,
      Snapshot latest,
      Timeline timeline) {
    Bucket bucket = Blobs.bucketOf(log);
    Set<String> vouched = BucketVouchers.read(bucket, sizes, latest, timeline);
    List<String> unneeded =
        BucketNames.unneeded(sizes.keySet(), earlier, latest, timeline, vouched);
    List<String> old = unshared(unneeded, log, latest);
    if (!old.isEmpty()) {
      scrubber.requireSound(latest);
      old = unshared(old, log, latest); // A copy may have started during the read.
      old.forEach(bucket::delete);
    }
    if (old.size() < unneeded.size()) {
      throw refusal(
          "the log has run on other hosts or folders, or all of its hosts have rebooted at once,"
              + " which looks just like an image of them");
    }
    return old.size();
  }

  private static List<String> unshared(List<String> names, Log log, Snapshot latest) {
    return names.isEmpty() ? names : BucketNames.writtenAfter(register(log, latest), names, latest);
  }

  /**
   * An operator says that this bucket is the cluster's, and that no copy of the cluster needs it.
   */
  public static void claim(Log log, Snapshot latest) {
    Bucket bucket = Blobs.bucketOf(log);
    BlobRef index = latest.base().lastIndex();
    if (index.isInBucket() && !isNamedBy(index, bucket)) {
      var _ = bucket.write(index.file() + "-moved-", new byte[1]);
    }
    BucketVouchers.claimAll(bucket, latest);
    LogSite here = LogSite.of(log.nodePlaces());
    siteMarksIn(bucket, latest).stream()
        .filter(mark -> !here.continues(mark.site))
        .forEach(mark -> bucket.delete(mark.name));
    var _ = register(log, latest);
  }

  static BucketNotOwned refusal(String reason) {
    return new BucketNotOwned(
        ("old bases stay in the bucket, since %s. Give each copy of the cluster its own copy of the"
                + " bucket. Once no other needs this one, run `baton purge --own-bucket`")
            .formatted(reason));
  }

  /** A claim leaves a file whose name begins with that of the index. */
  private static boolean isNamedBy(BlobRef index, Bucket bucket) {
    String file = index.file();
    return file.contains(indexInfixOf(bucket))
        || !bucket.sizes(file).isEmpty()
        || (!file.contains(INDEX) && hasHad(file, bucket));
  }

  /**
   * For an index of 0.4.0, whose name records no address. A leader's marks show nothing, since
   * 0.4.0 wrote them to any bucket.
   */
  private static boolean hasHad(String index, Bucket bucket) {
    String[] parts = index.split("-", -1);
    String cluster = parts[0] + "-";
    return !bucket.sizes(cluster + SITE).isEmpty()
        || bucket.sizes(cluster + parts[1]).keySet().stream()
            .anyMatch(name -> !name.contains("mark-"));
  }

  private static List<SiteMark> siteMarksIn(Bucket bucket, Snapshot latest) {
    String prefix = sitePrefixOf(latest);
    List<SiteMark> marks = new ArrayList<>();
    for (String name : new TreeSet<>(bucket.sizes(prefix).keySet())) {
      String[] parts = name.substring(prefix.length()).split("-", -1);
      long sincePosition =
          parts[1].startsWith(SINCE) ? Long.parseLong(parts[1].substring(SINCE.length())) : UNKNOWN;
      marks.add(new SiteMark(name, LogSite.parse(parts[0]), sincePosition));
    }
    return marks;
  }

  private static long lastBeginning(List<SiteMark> marks) {
    return marks.stream().mapToLong(SiteMark::sincePosition).max().orElse(UNKNOWN);
  }

  private static String sitePrefixOf(Snapshot snapshot) {
    return BucketNames.prefixOf(snapshot.clusterId()) + SITE;
  }
}
