package baton.server.worker;

import baton.engine.cluster.Worker;
import baton.engine.cluster.control.ControlRecord;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.SpooledManifest;
import baton.engine.cluster.port.Bucket;
import baton.engine.cluster.port.BucketNotOwned;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Spool;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.storage.BasePlace;
import baton.engine.cluster.storage.BaseScrubber;
import baton.engine.cluster.storage.BucketNames;
import baton.engine.cluster.storage.BucketOwnership;
import baton.server.archive.LogHead;
import baton.server.archive.LogReader;
import baton.server.disk.HashDisk;
import baton.server.files.PurgeableLog;
import baton.server.http.backend.Admin;
import baton.steps.program.Program;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Removes the old copies of entities, calls and replies from the log's files and from this
 * worker's. It only hastens bases, trims and compaction, and the loss of dropped fields, so it may
 * stop at any point and be run again.
 */
final class Purger {
  private static final long POLL_MILLIS = 100;
  private static final int TRIM_TRIES = 3;
  private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  /** Only an outage leaves the horizon further behind, and it may then take days to catch up. */
  private static final Duration MAX_AWAITED_LAG = Duration.ofMinutes(10);

  private interface LogStep<T> {
    T run() throws InterruptedException;
  }

  private final EngineThread engine;
  private final PurgeableLog log;
  private final LogReader reader;
  private final HashDisk disk;
  private final String name;
  private final DroppedValueRemover droppedValues;
  private final FeedStarts feedStarts;
  private final ReentrantLock copies = new ReentrantLock(/* fair= */ true);
  private final RecentCalls recentCalls = new RecentCalls();
  private String latestId;
  private CompletableFuture<String> latest = CompletableFuture.completedFuture("");

  Purger(EngineThread engine, PurgeableLog log, LogReader reader, HashDisk disk, String name) {
    this.engine = engine;
    this.log = log;
    this.reader = reader;
    this.disk = disk;
    this.name = name;
    droppedValues = new DroppedValueRemover(engine, reader);
    feedStarts = new FeedStarts(reader);
  }

  /** Whoever keeps copies of entities holds this, and lets go as soon as a purge waits for it. */
  ReentrantLock copies() {
    return copies;
  }

  /** A rehearsal may write these to its files, so every purge empties them. */
  RecentCalls recentCalls() {
    return recentCalls;
  }

  /** Ends a rehearsal that is under way, and forgets the calls that a later one would imitate. */
  void purgeCopies() throws InterruptedException {
    if (isPurging()) {
      recentCalls.clear(); // That purge keeps rehearsals out, and may hold the lock for hours.
      return;
    }
    copies.lockInterruptibly();
    try {
      recentCalls.clear();
    } finally {
      copies.unlock();
    }
  }

  private synchronized boolean isPurging() {
    return !latest.isDone();
  }

  synchronized CompletableFuture<String> purge(String id, Admin.PurgeScope scope) {
    boolean includesLog = scope != Admin.PurgeScope.STORE;
    if (id.equals(latestId)) {
      return latest;
    } else if (!latest.isDone()) {
      return CompletableFuture.failedFuture(
          new Admin.Refused(name + " is busy with another purge."));
    }
    CompletableFuture<String> result = new CompletableFuture<>();
    latestId = id;
    latest = result;
    Thread.ofPlatform()
        .name("purge")
        .daemon()
        .start(
            () -> {
              copies.lock();
              try {
                recentCalls.clear();
                if (includesLog && log.bucket().isPresent()) {
                  checkBucket(scope == Admin.PurgeScope.LOG_AND_CLAIMED_BUCKET);
                }
                // It is looked for first, but holds up no other erasure.
                Optional<String> sender =
                    includesLog ? searching(droppedValues::findSender) : Optional.empty();
                String aboutLog = includesLog ? purgeLog() : "";
                purgeStore();
                disk.emptySetAside();
                if (sender.isPresent()) {
                  throw new IllegalStateException(
                      sender.get()
                          + Admin.PURGED_BUT_FOR_AN_EFFECT
                          + ". Purge again once it has its answer, which `baton answer` can give.");
                } else if (aboutLog.contains(Admin.PURGED_BUT_FOR_THE_BUCKET)) {
                  throw new IllegalStateException(aboutLog.strip());
                }
                result.complete(aboutLog + name + " has purged its store.");
              } catch (InterruptedException | RuntimeException failure) {
                result.completeExceptionally(
                    new Admin.Refused("the purge did not finish: " + failure.getMessage()));
              } finally {
                copies.unlock();
              }
            });
    return result;
  }

  /**
   * One step of a purge that leaves the feed its history: it begins new files, and perhaps a base.
   * What lies before them goes once the next base has been written.
   */
  void renewLog(boolean needsBase, Duration period) throws InterruptedException {
    log.eraseTrimmed();
    feedStarts
        .next(snapshotOfNow(), Duration.ofSeconds(settings().snapshots().keepFeedSeconds()), period)
        .ifPresent(start -> engine.post(worker -> worker.startFeedAt(start)));
    long[] newFiles = log.beginNewFiles();
    engine.post(worker -> worker.renewLog(newFiles, needsBase));
    var _ = emptySpools();
    droppedValues.removeAll(); // Last, so that a failure here holds up no other erasure.
    var _ = droppedValues.renewFences();
  }

  /**
   * Stores anew what a deploy has left for that: objects that await a migration, and runs at
   * dropped waits. The next snapshot records the end, so that no later leader does it again. That
   * must not be one that lacks any of the rewrites, since a restore could go back to it.
   */
  void sweepFor(Program running, BooleanSupplier isLeader) throws InterruptedException {
    if (running.awaitsSweep(reader.head().snapshot().storedKinds().toBitSet())) {
      droppedValues.removeFromReadable(isLeader);
      var _ = snapshotOfNow();
      running.noteSwept();
      var _ = snapshotOfNow();
    }
  }

  /**
   * Asks for a base while the state rests on records that a retention time could expire, and
   * returns whether that is over. The input and the control stream need nothing, since recovery
   * reads them only from the latest snapshot on.
   */
  boolean finishUpgrade() throws InterruptedException {
    log.finishUpgrade();
    long[] ends = log.expirableEnds();
    List<Long> needed = reader.head().snapshot().base().streamOffsets();
    boolean isSafe =
        IntStream.range(0, Streams.COUNT)
            .filter(Streams::isRestored)
            .allMatch(stream -> needed.get(stream) >= ends[stream]);
    if (!isSafe) {
      engine.post(worker -> worker.renewLog(ends, true));
    }
    return isSafe;
  }

  /**
   * Makes a batch, and returns a position in it. The horizon of request IDs moves only with one,
   * and an idle cluster has none.
   */
  long moveHorizon() throws InterruptedException {
    while (true) {
      OptionalLong position = engine.takePosition().join();
      if (position.isPresent()) {
        return position.getAsLong();
      }
      Thread.sleep(POLL_MILLIS);
    }
  }

  /** A purge would wait for ever for a base that no worker may write. */
  private void checkBucket(boolean claimsIt) throws InterruptedException {
    var _ =
        outlasting(
            () -> {
              Snapshot latest = reader.head().snapshot();
              if (claimsIt) {
                BucketOwnership.claim(log, latest);
              }
              BucketOwnership.requireNamedBy(latest.base(), log);
              return latest;
            });
  }

  /** A search reads all of the state, so a lost file is first replaced from the workers' disks. */
  private <T> T searching(LogStep<T> search) throws InterruptedException {
    try {
      return search.run();
    } catch (LogUnavailable _) {
      long number = outlasting(reader::head).snapshot().number() + 1;
      var _ = purgeUntil(number, latest -> latest.base().number());
      return search.run();
    }
  }

  private String purgeLog() throws InterruptedException {
    boolean hasRenewedFences =
        searching(
            () -> {
              droppedValues.removeAll();
              return droppedValues.renewFences();
            });
    String aboutFences =
        hasRenewedFences
            ? ""
            : "An index may keep a key that was removed under 0.3.0. Deploy the code again, so that this release compiles it, and purge once more.\n";
    List<String> stillConnected = outlasting(log::shutOutEarlierAppends);
    Snapshot start = awaitEarlierWrites();
    long[] newFiles = outlasting(log::beginNewFiles);

    // The next snapshot may have been cut already, so the one after is the first to lie in new
    // files.
    long number = outlasting(reader::head).snapshot().number() + 2;
    Snapshot snapshot = purgeUntil(number, Snapshot::oldestBaseNumber);
    long givenUpNanos = System.nanoTime();

    // The leader's trims miss a stream that no worker has written since. The control stream can be
    // read only from a mark.
    newFiles[Streams.CONTROL] = snapshot.spare().streamOffsets().get(Streams.CONTROL);
    List<Integer> untrimmed = trim(newFiles);
    List<String> otherTopics = outlasting(log::otherTopics);
    List<Integer> unpurged = outlasting(this::emptySpools);
    log.eraseTrimmed();
    BaseScrubber scrubber = new BaseScrubber(log);
    String aboutBucket = outlasting(() -> purgeBucket(snapshot, givenUpNanos, scrubber));
    return report(start.horizonMillis(), otherTopics)
        + aboutTrims(untrimmed)
        + aboutBucket
        + aboutSetAsideFiles()
        + aboutFences
        + aboutProxies(stillConnected)
        + unpurged.stream()
            .map("Log node %d has not emptied its spool. Purge again once it serves.\n"::formatted)
            .collect(Collectors.joining());
  }

  /** Asks for a purge before that number, until a snapshot's measure has reached it. */
  private Snapshot purgeUntil(long number, ToLongFunction<Snapshot> measure)
      throws InterruptedException {
    Snapshot snapshot;
    do {
      engine.post(worker -> worker.purgeBefore(number));
      snapshot = outlasting(reader::poll).snapshot();
    } while (measure.applyAsLong(snapshot) < number);
    return snapshot;
  }

  /** The leader deletes those files too, but nobody knows when. */
  private String purgeBucket(Snapshot earlier, long committedNanos, BaseScrubber scrubber)
      throws InterruptedException {
    if (!(log.bucket().orElse(null) instanceof Bucket bucket)) {
      return "";
    }
    Thread.sleep(
        Duration.ofMillis(settings().snapshots().trimMillis())
            .multipliedBy(BucketNames.GRACE_PERIODS)
            .minusNanos(System.nanoTime() - committedNanos));
    Map<String, Long> sizes = bucket.sizes("");
    LogHead head = reader.head();
    // The log could else still drop that snapshot, and need the files again.
    log.secureEnd(Streams.CONTROL, new ControlRecord.LeaderProbe().toBytes());
    try {
      var _ =
          BucketOwnership.sweep(log, scrubber, sizes, earlier, head.snapshot(), head.timeline());
    } catch (BucketNotOwned refusal) {
      return Admin.PURGED_BUT_FOR_THE_BUCKET + refusal.getMessage() + ".\n";
    }
    List<String> others = BucketNames.prefixesOfOthers(sizes.keySet(), head.snapshot());
    return others.isEmpty()
        ? ""
        : "The bucket's files whose names begin with %s are of other clusters, and are not purged. A restore leaves those of the cluster before it, but a cluster that shares the prefix has no other copy of them.\n"
            .formatted(String.join(", ", others));
  }

  /**
   * Drops all that the spools hold now, and returns the log nodes where that failed. A seal makes
   * the leader open that spool anew, so they take turns. Every manifest before the seal has been
   * copied once a later snapshot is committed, or will never count.
   */
  private List<Integer> emptySpools() throws InterruptedException {
    List<Integer> failed = new ArrayList<>();
    for (int node : log.nodesWithSpools()) {
      try (Spool spool = log.spool(node)) {
        long offset = spool.appendInNewFile(SpooledManifest.seal());
        var _ = snapshotOfNow();
        spool.trim(offset);
      } catch (LogUnavailable _) {
        failed.add(node);
      }
    }
    return failed;
  }

  private static String aboutProxies(List<String> stillConnected) {
    return stillConnected.isEmpty()
        ? ""
        : "The log nodes at %s have not closed their connections. If workers reach them through a proxy, purge again once they do.\n"
            .formatted(String.join(", ", stillConnected));
  }

  /** Only the operator deletes those, since one may be a record's last copy. */
  private String aboutSetAsideFiles() {
    return log.setAsideCounts().entrySet().stream()
        .filter(node -> !node.getValue().equals(OptionalLong.of(0)))
        .map(
            node ->
                "The log node at %s %s damaged-* files in its folder, which are not purged. Delete them once every log node serves.\n"
                    .formatted(
                        node.getKey(),
                        node.getValue().isPresent() ? "has" : "did not say whether it has"))
        .collect(Collectors.joining());
  }

  /**
   * Returns a snapshot with all that preceded this call, once nothing older can still be appended.
   * Only whole files are deleted, so the new ones must get neither an earlier delta, nor what an
   * earlier base has read. Every later base and compaction drops the replies before its horizon.
   */
  private Snapshot awaitEarlierWrites() throws InterruptedException {
    Snapshot snapshot = snapshotOfNow();
    long keptMillis = 1_000L * settings().batches().keepRepliesSeconds();
    long wantedMillis = snapshot.timeMillis() - keptMillis;
    // The horizon loses time at each change of generation, and makes it up only gradually.
    while (keptMillis > 0
        && snapshot.horizonMillis() < wantedMillis
        && wantedMillis - snapshot.horizonMillis() <= MAX_AWAITED_LAG.toMillis()) {
      Thread.sleep(RETRY_PAUSE);
      snapshot = snapshotOfNow();
    }
    while (reader.isWritingBaseBefore(snapshot.number())) {
      var _ = outlasting(reader::poll);
    }
    // Until a later base has replaced the earlier deltas, a layer may append their values again.
    if (BasePlace.at(outlasting(reader::head).version(), log.bucket().isPresent())
        == BasePlace.OWN_STREAM) {
      var _ = purgeUntil(snapshot.number(), latest -> latest.base().number());
    }
    return snapshot;
  }

  private Snapshot snapshotOfNow() throws InterruptedException {
    long position = moveHorizon();
    LogHead head = outlasting(reader::head);
    while (head.snapshot().position() <= position) {
      head = outlasting(reader::poll);
    }
    return head.snapshot();
  }

  /**
   * Trims each stream by itself, and returns those of which some replica has not followed. Each
   * further try comes after a snapshot, so that an outage of the whole log uses up none.
   */
  private List<Integer> trim(long[] offsets) throws InterruptedException {
    List<Integer> left =
        IntStream.range(0, Streams.COUNT).filter(stream -> offsets[stream] > 0).boxed().toList();
    for (int tries = 0; tries < TRIM_TRIES && !left.isEmpty(); tries++) {
      if (tries > 0) {
        var _ = snapshotOfNow();
      }
      left = left.stream().filter(stream -> !tryTrim(stream, offsets[stream])).toList();
    }
    return left;
  }

  private boolean tryTrim(int stream, long beforeOffset) {
    try {
      log.trim(stream, beforeOffset);
      return true;
    } catch (LogUnavailable _) {
      return false;
    }
  }

  private static String aboutTrims(List<Integer> untrimmed) {
    return untrimmed.isEmpty()
        ? ""
        : "A log node has not followed the trim of streams %s. Purge again once every log node is in sync.\n"
            .formatted(untrimmed);
  }

  private static String report(long horizonMillis, List<String> otherTopics) {
    String aboutReplies =
        horizonMillis == 0
            ? "every reply, since keepRepliesSeconds is not set"
            : "the replies to undated IDs, and to those dated from %s on"
                .formatted(Instant.ofEpochMilli(horizonMillis));
    return "The log is purged. It keeps %s.\n".formatted(aboutReplies)
        + otherTopics.stream()
            .map(
                "The topic %s on the same log nodes is not purged. If it or this cluster was restored from the other, it still has what they shared. `baton delete-topic` deletes one that a restore has replaced.\n"
                    ::formatted)
            .collect(Collectors.joining());
  }

  /** Repeats a step while the log fails it, since a purge that gives up must write all anew. */
  private static <T> T outlasting(LogStep<T> step) throws InterruptedException {
    for (long startNanos = System.nanoTime(); ; Thread.sleep(RETRY_PAUSE)) {
      try {
        return step.run();
      } catch (LogUnavailable failure) {
        if (failure instanceof BucketNotOwned
            || System.nanoTime() - startNanos > PATIENCE.toNanos()) {
          throw failure;
        }
      }
    }
  }

  /** From the engine's thread, which takes over the settings of each leader. */
  Settings settings() {
    CompletableFuture<Settings> settings = new CompletableFuture<>();
    engine.post(worker -> settings.complete(worker.settings()));
    return settings.join();
  }

  void purgeStore() throws InterruptedException {
    long number = outlasting(reader::head).snapshot().spare().number();
    awaitTrue((worker, answer) -> answer.accept(worker.hasNoStateBefore(number)));
    disk.compactAll();
  }

  /** Asks on the engine's thread, again and again. */
  private void awaitTrue(BiConsumer<Worker, Consumer<Boolean>> question)
      throws InterruptedException {
    while (true) {
      CompletableFuture<Boolean> answer = new CompletableFuture<>();
      engine.post(worker -> question.accept(worker, answer::complete));
      if (answer.join()) {
        return;
      }
      Thread.sleep(POLL_MILLIS);
    }
  }
}
