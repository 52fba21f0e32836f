package baton.engine.cluster.control;

import baton.engine.cluster.control.OpenSpools.Opened;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Spool;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Periodic;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The leader's side of the spools. It sends each manifest to all of them, and commits it at the
 * second answer. {@link ControlLogWriter} copies the manifests to the control stream, and records
 * there which spools are open. The rules' numbers are those in this package's description.
 */
final class SpoolWriter {
  /** So many spools commit a manifest. */
  static final int QUORUM = 2;

  private static final long LOOK_MILLIS = 2_000;
  private static final long OPEN_MILLIS = 500;

  /** One spool is trimmed at each turn. That also shows an idle leader a broken connection. */
  private static final long TRIM_MILLIS = 500;

  private enum Stage {
    CONNECTING,

    /** It has its first record, and waits to be listed in the control stream. */
    CONNECTED,
    COUNTING,

    /** It takes no more, and stays listed until all that it was sent has been copied. */
    CLOSING
  }

  private record Sent(long number, long offset) {}

  /** One connection, and what this leader knows of its spool. */
  private static final class Link {
    final int node;
    final Spool spool;

    /** The manifests that no record of the control stream has taken yet, oldest first. */
    final Queue<Sent> uncopied = new ArrayDeque<>();

    Stage stage = Stage.CONNECTING;
    long epoch;
    long nextOffset;

    /** It is sent no manifest of a lower number. */
    long nextNumber;

    /** Every manifest before this offset is committed in the control stream. */
    long copiedOffset;

    boolean isBusy;
    boolean isTrimDue;

    Link(int node, Spool spool) {
      this.node = node;
      this.spool = spool;
    }

    Opened toOpened() {
      return new Opened(node, epoch, uncopied.isEmpty() ? nextOffset : uncopied.element().offset);
    }
  }

  /** A manifest on its way. Whichever is first commits it: two spools, or the control stream. */
  static final class Flight {
    private final long number;
    private final long sentMillis;
    private final Runnable committed;

    /** Null if it goes to the control stream alone. */
    private final byte[] record;

    private int answerCount;
    private boolean isCommitted;

    private Flight(long number, long sentMillis, byte[] record, Runnable committed) {
      this.sentMillis = sentMillis;
      this.number = number;
      this.record = record;
      this.committed = committed;
    }

    boolean isSpooled() {
      return record != null;
    }

    int spooledBytes() {
      return record.length;
    }

    void commit() {
      if (!isCommitted) {
        isCommitted = true;
        committed.run();
      }
    }
  }

  private final WorkerClock clock;
  private final Telemetry telemetry;
  private final Log log;
  private final Jobs jobs;
  private final Runnable changed;
  private final Periodic looks;
  private final Periodic openings;
  private final Periodic trims;
  private final SortedMap<Integer, Link> links = new TreeMap<>();
  private final Deque<SpooledManifest> tail = new ArrayDeque<>();
  private List<Integer> nodes = List.of();
  private OpenSpools lastCommitted = OpenSpools.NONE;
  private long series;
  private long manifestCount;
  private int trimCount;
  private boolean isWanted;
  private boolean isLooking;

  /** Null before the first manifest. */
  private Flight latest;

  /**
   * @param changed is told when {@link #needsRecord} may have become true
   */
  SpoolWriter(WorkerClock clock, Telemetry telemetry, Jobs jobs, Log log, Runnable changed) {
    this.clock = clock;
    this.telemetry = telemetry;
    this.jobs = jobs;
    this.log = log;
    this.changed = changed;
    looks = new Periodic(clock);
    openings = new Periodic(clock);
    trims = new Periodic(clock);
  }

  /** From now on it opens the log's spools, and opens again those that close. */
  void start(long randomSeries) {
    series = randomSeries;
    isWanted = true;
    tick();
  }

  /** Closes every spool, for good. */
  void stop() {
    isWanted = false;
    List.copyOf(links.values()).forEach(this::close);
  }

  /** Call it only once nothing more can be sent. */
  SpoolTail tail() {
    return nodes.isEmpty()
        ? SpoolTail.NONE
        : new SpoolTail(series, lastCommitted.copiedCount(), List.copyOf(tail));
  }

  /** Whether the control stream lists no spool, and none is about to be. */
  boolean areAllClosed() {
    return links.isEmpty() && lastCommitted.isEmpty();
  }

  boolean hasQuorum() {
    int count = 0;
    for (Link link : links.values()) {
      count += link.stage == Stage.COUNTING ? 1 : 0;
    }
    return count >= QUORUM;
  }

  /** Whether a spool waits to be listed in the control stream, or to be taken off that list. */
  boolean needsRecord() {
    for (Link link : links.values()) {
      if (link.stage == Stage.CONNECTED || link.stage == Stage.CLOSING) {
        return true;
      }
    }
    return false;
  }

  long manifestCount() {
    return manifestCount;
  }

  /** Numbers the manifest. The one before must be committed, which keeps them in order (rule 2). */
  Flight send(List<ControlEntry> entries, boolean usesSpools, Runnable committed) {
    if (latest != null && !latest.isCommitted) {
      throw new IllegalStateException("two manifests are in flight");
    }
    long number = manifestCount++;
    byte[] record = null;
    if (usesSpools) {
      tail.add(new SpooledManifest(series, number, entries));
      record = tail.getLast().toBytes();
    }
    latest = new Flight(number, clock.realMillis(), record, committed);
    links.values().forEach(this::advance);
    return latest;
  }

  /**
   * The entry for the control stream's next record, with which that many manifests will have been
   * copied. Empty if no spool is listed, and none was.
   */
  Optional<OpenSpools> entryAfter(long copiedCount) {
    if (links.values().stream().allMatch(link -> link.stage == Stage.CONNECTING)) {
      return Optional.empty();
    }
    links.values().forEach(link -> link.uncopied.removeIf(sent -> sent.number < copiedCount));
    // Rule 4: a commit may rest on whatever a spool was sent, so it is listed until that is copied.
    links.values().removeIf(link -> link.stage == Stage.CLOSING && link.uncopied.isEmpty());
    return Optional.of(
        new OpenSpools(
            series,
            copiedCount,
            links.values().stream()
                .filter(link -> link.stage != Stage.CONNECTING)
                .map(Link::toOpened)
                .toList()));
  }

  /** Says that the last {@link #entryAfter} is committed in the control stream. */
  void committed(OpenSpools entry) {
    lastCommitted = entry;
    tail.removeIf(manifest -> manifest.number() < entry.copiedCount());
    for (Opened opened : entry.all()) {
      Link link = links.get(opened.node());
      link.copiedOffset = opened.firstOffset();
      if (link.stage == Stage.CONNECTED) {
        count(link); // Rule 1: only now will the next leader look there.
      }
    }
  }

  void tick() {
    if (!isWanted) {
      return;
    } else if (nodes.isEmpty()) {
      lookForSpools();
    } else if (openings.isDue(OPEN_MILLIS)) {
      nodes.stream().filter(node -> !links.containsKey(node)).forEach(this::open);
    }
    if (!nodes.isEmpty()
        && trims.isDue(TRIM_MILLIS)
        && links.get(nodes.get(trimCount++ % nodes.size())) instanceof Link link) {
      link.isTrimDue = true;
      advance(link);
    }
  }

  private void lookForSpools() {
    if (!isLooking && looks.isDue(LOOK_MILLIS)) {
      isLooking = true;
      jobs.attempt(
          log::prepareSpools,
          found -> {
            isLooking = false;
            nodes = found;
            tick();
          },
          () -> isLooking = false);
    }
  }

  private void open(int node) {
    Link link = new Link(node, log.spool(node));
    links.put(node, link);
    call(
        link,
        () ->
            new Opened(
                node, link.spool.epoch(), link.spool.appendInNewFile(SpooledManifest.seal())),
        first -> {
          link.epoch = first.epoch();
          link.nextOffset = first.firstOffset() + 1;
          link.stage = Stage.CONNECTED;
          changed.run();
        });
  }

  private void count(Link link) {
    link.stage = Stage.COUNTING;
    link.nextNumber = manifestCount;
    telemetry.count("spools_opened", 1);
  }

  /** A spool that lags skips the manifests that were committed meanwhile. */
  private void advance(Link link) {
    if (link.isBusy || link.stage != Stage.COUNTING) {
      return;
    } else if (link.isTrimDue) {
      trim(link);
    } else if (latest != null
        && latest.isSpooled()
        && !latest.isCommitted
        && latest.number >= link.nextNumber) {
      append(link, latest);
    }
  }

  private void append(Link link, Flight flight) {
    long expectedOffset = link.nextOffset++;
    link.nextNumber = flight.number + 1;
    link.uncopied.add(new Sent(flight.number, expectedOffset));
    call(
        link,
        () -> link.spool.append(flight.record),
        offset -> {
          // Rule 3: whatever came between may be the next leader's seal.
          if (offset != expectedOffset) {
            broke(link, "another process has appended to it");
          } else if (++flight.answerCount == QUORUM && !flight.isCommitted && isRecent(flight)) {
            telemetry.count("manifests_committed_by_spools", 1);
            flight.commit();
          }
        });
  }

  /**
   * Rule 10. By now the first spool to answer might have lost it, and copied its peers too soon.
   */
  private boolean isRecent(Flight flight) {
    return clock.realMillis() - flight.sentMillis < Spool.COMMIT_MILLIS;
  }

  /** Rule 8. On another connection the offset might be one of another disk. */
  private void trim(Link link) {
    long beforeOffset = link.copiedOffset;
    link.isTrimDue = false;
    call(
        link,
        () -> {
          link.spool.trim(beforeOffset);
          return beforeOffset;
        },
        _ -> {});
  }

  /** A failure only closes the spool, so it does not count as trouble with the log. */
  private <T> void call(Link link, Supplier<T> work, Consumer<T> done) {
    link.isBusy = true;
    jobs.<Runnable>attempt(
        () -> {
          try {
            T result = work.get();
            return () -> done.accept(result);
          } catch (LogUnavailable failure) {
            return () -> broke(link, failure.getMessage());
          }
        },
        outcome -> {
          link.isBusy = false;
          if (link.stage != Stage.CLOSING) {
            outcome.run();
            advance(link);
          }
        },
        () -> {});
  }

  private void broke(Link link, String why) {
    if (link.stage != Stage.CONNECTING) {
      telemetry.notice(LifecycleEvent.SPOOL_CLOSED, "on log node %d: %s".formatted(link.node, why));
    }
    close(link);
    changed.run();
  }

  private void close(Link link) {
    if (link.stage == Stage.CONNECTING) {
      links.remove(link.node);
    }
    link.stage = Stage.CLOSING;
    link.spool.close();
  }
}
