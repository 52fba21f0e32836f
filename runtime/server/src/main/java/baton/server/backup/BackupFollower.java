package baton.server.backup;

import baton.engine.cluster.control.Snapshot;
import baton.server.archive.LogReader;
import baton.server.backup.BackupListing.Segment;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.UnaryOperator;

/**
 * Keeps a backup close behind its cluster, by many short runs. A run copies only deltas and input.
 * Whatever takes long is done on another thread, and listed by a later run: copying a base, merging
 * the runs' small segments so that the listing stays short, and deleting what that has replaced.
 */
public final class BackupFollower implements Closeable {
  /** A file outlasts its listing by this much, since a restore may be reading by that listing. */
  private static final Duration GARBAGE_TERM = Duration.ofHours(1);

  private static final Duration SCRUB_PERIOD = Duration.ofSeconds(20);

  /** A service that is starting may deny a few runs, so only this many in a row are final. */
  static final int MAX_DENIED_RUNS = 15;

  private final LogReader log;
  private final BackupStore store;
  private final BackupFolder folder;
  private final long bytesPerSecond;
  private final Duration garbageTerm;
  private final Closeable lock;
  private final BackupScrubber scrubber;
  private final ExecutorService background =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("backup upkeep").daemon().factory());

  /** Null before the first run, and after one that has failed. */
  private BackupListing published;

  /** What the background work will change in the listing, or null if there is none. */
  private Future<UnaryOperator<BackupListing>> upkeep;

  private int deniedRunCount;
  private Set<String> garbage = Set.of();
  private long sweptNanos = System.nanoTime();

  public BackupFollower(LogReader log, BackupStore store, long bytesPerSecond) throws IOException {
    this(log, store, bytesPerSecond, GARBAGE_TERM, SCRUB_PERIOD);
  }

  BackupFollower(
      LogReader log,
      BackupStore store,
      long bytesPerSecond,
      Duration garbageTerm,
      Duration scrubPeriod)
      throws IOException {
    this.log = log;
    this.store = store;
    this.bytesPerSecond = bytesPerSecond;
    this.garbageTerm = garbageTerm;
    folder = new BackupFolder(store, true);
    lock = store.lock();
    scrubber = new BackupScrubber(store, scrubPeriod);
  }

  /**
   * Adds all that has been acknowledged. After a failure it starts again from what the store holds,
   * and drops its background work, since another writer may have deleted that work's files.
   *
   * @throws BackupRefused if no later call can succeed
   */
  public Backup.Result catchUp() throws IOException {
    try {
      requireNoDamage();
      Backup.Result result = runOnce();
      scrubber.scrub(published);
      deniedRunCount = 0;
      return result;
    } catch (BackupStore.Denied denied) {
      if (++deniedRunCount < MAX_DENIED_RUNS) {
        throw denied;
      }
      throw new BackupRefused(
          denied.getMessage()
              + " That has lasted; check the bucket and its keys, and start again.");
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    }
  }

  /** A restore would refuse all of a damaged backup, so no further position may be reported. */
  private void requireNoDamage() throws IOException {
    Optional<BackupListing.Stored> suspect = scrubber.takeSuspect();
    if (suspect.isPresent()) {
      published = null;
      if (folder.find(false).filter(now -> now.files().contains(suspect.get())).isPresent()) {
        folder.checkContents(suspect.get());
      }
    }
  }

  private Backup.Result runOnce() throws IOException {
    BackupListing last = published;
    published = null;
    if (last == null && upkeep != null) {
      upkeep.cancel(false);
      upkeep = null;
    }
    Optional<BackupListing> before =
        last == null ? folder.find(false) : Optional.of(withUpkeep(last));
    Backup run = Backup.begin(log, folder, before, bytesPerSecond);
    BackupListing next = run.copy(false);
    Backup.Result result = run.result();
    if (last != null && !result.hasGap() && run.head().isSnapshotChecked()) {
      next = withoutOldInput(last.withoutUnsettledEnd().lastSegment(), next);
    }
    if (upkeep == null && System.nanoTime() - sweptNanos >= garbageTerm.toNanos()) {
      sweep(folder.publishAndFindGarbage(next));
    } else {
      folder.publish(next);
    }
    published = next;
    if (upkeep == null) {
      startUpkeep(run);
    }
    return result;
  }

  /** Whether a later run has work to list. */
  boolean hasUpkeep() {
    return upkeep != null;
  }

  @Override
  public void close() throws IOException {
    scrubber.close();
    background.close();
    lock.close();
  }

  /**
   * Drops the last run's input if it is empty, or this run's begins with it. Otherwise it stays
   * until it is merged: deltas may have no input, and its end is a position that was reported.
   */
  private static BackupListing withoutOldInput(Segment old, BackupListing next) {
    Segment latest = next.withoutUnsettledEnd().lastSegment();
    boolean isCovered =
        old.firstPosition() == old.endPosition() || old.firstNumber() == latest.firstNumber();
    return isCovered && old.deltaCount() == 0 && !old.equals(latest)
        ? next.without(old::equals)
        : next;
  }

  private BackupListing withUpkeep(BackupListing listing) throws IOException {
    if (upkeep == null || !upkeep.isDone()) {
      return listing;
    }
    Future<UnaryOperator<BackupListing>> done = upkeep;
    upkeep = null;
    return BackgroundWork.resultOf(done).apply(listing);
  }

  /** Deletes what was garbage at the last sweep. If that fails, a later sweep finds it again. */
  private void sweep(Set<String> found) {
    Set<String> due = garbage;
    garbage = found;
    sweptNanos = System.nanoTime();
    var _ =
        background.submit(
            () -> {
              for (String name : due) {
                if (found.contains(name)) {
                  store.delete(name);
                }
              }
              return null;
            });
  }

  private void startUpkeep(Backup run) {
    List<Segment> small = mergeable(published);
    Snapshot.Base base = run.head().snapshot().base();
    if (!small.isEmpty()) {
      SegmentMerger merger = new SegmentMerger(folder, published, small);
      upkeep =
          background.submit(
              () -> {
                Segment merged = merger.write();
                return listing -> listing.without(merger::replaces).with(merged);
              });
    } else if (run.lacks(base)) {
      upkeep =
          background.submit(
              () -> {
                BackupListing.Base copy = run.writeBase(base);
                return listing -> listing.with(copy);
              });
    }
  }

  /** The first unbroken run of small segments that would fill one, or none. */
  private static List<Segment> mergeable(BackupListing listing) {
    List<Segment> run = new ArrayList<>();
    for (Segment segment : listing.segments()) {
      if (segment.deltaCount() == 0 || segment.deltaCount() >= Backup.DELTAS_IN_A_SEGMENT) {
        continue;
      } else if (!run.isEmpty() && run.getLast().lastNumber() != segment.firstNumber()) {
        run.clear();
      }
      run.add(segment);
      if (segment.lastNumber() - run.getFirst().firstNumber() >= Backup.DELTAS_IN_A_SEGMENT) {
        return run;
      }
    }
    return List.of();
  }
}
