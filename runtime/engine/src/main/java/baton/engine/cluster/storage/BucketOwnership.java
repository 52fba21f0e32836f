package baton.engine.cluster.storage;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.Timeline;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.Bucket;
import baton.engine.cluster.port.BucketNotOwned;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Binds a cluster and its bucket to each other. Every method blocks, unless it says otherwise.
 *
 * <p><b>The log names its bucket</b> by the index of its latest base or layer, whose name is
 * unique. Nothing is written to a bucket that lacks that file, unless it has the address that the
 * name records, and so has only lost it.
 *
 * <p><b>The bucket names its logs.</b> Each leader keeps a file there that is named for its {@link
 * LogSite}. Nobody deletes a base beside the file of another site, since that log may need it, even
 * if it has been stopped for long. Only an operator's {@link #claim} removes such a file.
 */
public final class BucketOwnership {
  private static final String SITE = "sitemark-";

  private BucketOwnership() {}

  /** Does not block. What the name of an index has after its prefix. */
  static String indexInfixOf(Bucket bucket) {
    return "index-" + BucketNames.hashOf(bucket.address()) + "-";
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

  /** Keeps the file of this log's site up to date, and returns the files of other sites. */
  public static List<String> register(Log log, Snapshot latest) {
    requireNamedBy(latest.base(), log);
    Bucket bucket = Blobs.bucketOf(log);
    LogSite here = LogSite.of(log.nodePlaces());
    Map<String, LogSite> sites = sitesIn(bucket, latest);
    if (!here.knowsFolders() && sites.values().stream().anyMatch(LogSite::knowsFolders)) {
      throw new LogUnavailable("no log node says where it runs, so the bucket is left alone");
    }
    List<String> own =
        sites.keySet().stream().filter(name -> here.continues(sites.get(name))).toList();
    if (!here.nodes().isEmpty()
        && own.stream().noneMatch(name -> sites.get(name).nodes().containsAll(here.nodes()))) {
      var _ = bucket.write(sitePrefixOf(latest) + here.toText() + "-", new byte[1]);
      own.forEach(bucket::delete);
    }
    return sites.keySet().stream().filter(name -> !own.contains(name)).toList();
  }

  /**
   * Deletes the bases that are {@linkplain BucketNames#unneeded no longer needed}, and returns how
   * many files those had. It deletes nothing unless this bucket has all that replaces them.
   */
  public static int sweep(
      Log log, Map<String, Long> sizes, Snapshot earlier, Snapshot latest, Timeline timeline) {
    Bucket bucket = Blobs.bucketOf(log);
    Set<String> vouched = BucketVouchers.read(bucket, sizes, latest, timeline);
    List<String> old = BucketNames.unneeded(sizes.keySet(), earlier, latest, timeline, vouched);
    if (!old.isEmpty()) {
      requireNoOtherSite(log, latest);
      new BaseScrubber(log).requireListed(latest);
      old.forEach(bucket::delete);
    }
    return old.size();
  }

  public static void requireNoOtherSite(Log log, Snapshot latest) {
    if (!register(log, latest).isEmpty()) {
      throw refusal("log nodes on other hosts or folders have used it for this cluster");
    }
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
    sitesIn(bucket, latest)
        .forEach(
            (name, site) -> {
              if (!here.continues(site)) {
                bucket.delete(name);
              }
            });
    var _ = register(log, latest);
  }

  static BucketNotOwned refusal(String reason) {
    return new BucketNotOwned(
        ("no old base is deleted from the bucket, since %s. Give each copy of the cluster its own"
                + " copy of the bucket. Once no other needs this one, run `baton purge --own-bucket`")
            .formatted(reason));
  }

  /** A claim leaves a file whose name begins with that of the index. */
  private static boolean isNamedBy(BlobRef index, Bucket bucket) {
    return index.file().contains(indexInfixOf(bucket)) || !bucket.sizes(index.file()).isEmpty();
  }

  private static Map<String, LogSite> sitesIn(Bucket bucket, Snapshot latest) {
    String prefix = sitePrefixOf(latest);
    Map<String, LogSite> sites = new TreeMap<>();
    for (String name : bucket.sizes(prefix).keySet()) {
      sites.put(name, LogSite.parse(name.substring(prefix.length()).split("-", -1)[0]));
    }
    return sites;
  }

  private static String sitePrefixOf(Snapshot snapshot) {
    return BucketNames.prefixOf(snapshot.clusterId()) + SITE;
  }
}
