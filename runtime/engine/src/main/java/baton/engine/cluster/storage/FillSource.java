package baton.engine.cluster.storage;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.Disk;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Sends partitions that this worker owns to the workers that ask for them. A scan reads the whole
 * disk, so one scan serves all who are waiting, and later ones wait for the next. It rests after
 * each step ({@link FillPace}), and stays only two parts ahead of its slowest receiver.
 */
final class FillSource {
  /** The workers that one change affects all ask within this time. */
  private static final long GATHER_MILLIS = 100;

  private static final long KEEP_ALIVE_MILLIS = 500;
  private static final int MAX_UNCONFIRMED_PARTS = 2;

  /** Only a huge entity makes a larger part. It would hold up pings, so the log must supply it. */
  private static final int MAX_PART_BYTES = 16 << 20;

  private enum Stage {
    WAITING,
    SCANNING,
    /** It is remembered for a while, so that a late request does not begin it again. */
    OVER
  }

  /** One worker's request. */
  private final class Session {
    final String address;
    final long fillId;
    final BitSet partitions;
    final long id = link.newId().getAsLong();
    final long askedAt = clock.now();
    Stage stage = Stage.WAITING;
    int sentCount;
    int confirmedCount;

    /** When it last sent a part, or had one confirmed. */
    long activeAt = askedAt;

    Session(String address, FillMessage.Request request) {
      this.address = address;
      fillId = request.fillId();
      partitions = request.partitions();
    }
  }

  private final long maxUncutBytes;
  private final WorkerClock clock;
  private final Telemetry telemetry;
  private final Disk disk;
  private final Jobs jobs;
  private final FillLink link;
  private final FillPace pace;
  private final Supplier<Snapshot> latest;
  private final ToLongFunction<BitSet> lowestWatermark;
  private final Map<String, Session> sessions = new TreeMap<>();
  private BitSet owned = new BitSet();

  /** Null between two scans. */
  private FillScan scan;

  private boolean isReading;
  private long restUntil;

  FillSource(
      long maxUncutBytes,
      WorkerClock clock,
      Telemetry telemetry,
      Disk disk,
      Jobs jobs,
      FillLink link,
      Supplier<Snapshot> latest,
      ToLongFunction<BitSet> lowestWatermark) {
    this.maxUncutBytes = maxUncutBytes;
    this.clock = clock;
    this.telemetry = telemetry;
    this.disk = disk;
    this.jobs = jobs;
    this.link = link;
    this.latest = latest;
    this.lowestWatermark = lowestWatermark;
    pace = new FillPace(clock, telemetry.times());
  }

  /** It serves only what it owns, since deltas may stop coming for the rest. */
  void own(BitSet partitions) {
    BitSet lost = (BitSet) owned.clone();
    lost.andNot(partitions);
    stopServing(lost);
    owned = partitions;
  }

  /** Call it before those partitions are erased, since a scan would simply leave their keys out. */
  void stopServing(BitSet partitions) {
    for (Session session : sessions.values()) {
      if (session.partitions.intersects(partitions)) {
        session.stage = Stage.OVER;
      }
    }
  }

  void asked(String from, FillMessage.Request request) {
    Session session = sessions.get(from);
    if (session != null && session.fillId == request.fillId()) {
      if (request.written() > session.confirmedCount) {
        session.confirmedCount = Math.min(request.written(), session.sentCount);
        session.activeAt = clock.now();
      }
    } else if (request.written() == 0
        && request.clusterId() == latest.get().clusterId()
        && request.partitions().stream().allMatch(owned::get)) {
      sessions.put(from, new Session(from, request));
    }
  }

  void tick(boolean mayRead) {
    pace.tick(mayRead && sessions.isEmpty());
    sessions.values().removeIf(each -> clock.now() - each.activeAt > FillMessage.TIMEOUT_MILLIS);
    for (Session session : sessions.values()) {
      if (session.stage != Stage.OVER
          && session.confirmedCount == session.sentCount
          && clock.now() - session.activeAt >= KEEP_ALIVE_MILLIS) {
        // A step that is under way may have read values from before the present watermark.
        boolean isBetweenSteps = session.stage == Stage.SCANNING && !isReading;
        send(session, isBetweenSteps ? watermarkOf(session) : 0, List.of(), false);
      }
    }
    if (isReading) {
      return;
    }
    if (scan != null && at(Stage.SCANNING).isEmpty()) {
      scan.cancel();
      scan = null;
    }
    if (mayRead && clock.now() >= restUntil && !sessions.isEmpty()) {
      if (scan == null) {
        beginScan();
      } else if (at(Stage.SCANNING).stream()
          .allMatch(each -> each.sentCount - each.confirmedCount < MAX_UNCONFIRMED_PARTS)) {
        read();
      }
    }
  }

  private void beginScan() {
    List<Session> ready = at(Stage.WAITING).stream().filter(each -> watermarkOf(each) > 0).toList();
    if (ready.stream().anyMatch(each -> clock.now() - each.askedAt >= GATHER_MILLIS)) {
      BitSet all = new BitSet();
      for (Session session : ready) {
        session.stage = Stage.SCANNING;
        all.or(session.partitions);
      }
      scan = new FillScan(disk, all, latest.get().horizonMillis(), maxUncutBytes);
      telemetry.count("fill_scans", 1);
      read();
    }
  }

  private void read() {
    List<Session> served = at(Stage.SCANNING);
    List<BitSet> shares = served.stream().map(each -> each.partitions).toList();
    long[] watermarks = served.stream().mapToLong(this::watermarkOf).toArray();
    FillScan running = scan;
    long startedAt = clock.now();
    isReading = true;
    jobs.insist(
        _ -> running.next(shares),
        step -> {
          isReading = false;
          restUntil =
              clock.now()
                  + Math.min(pace.restMillisAfter(clock.now() - startedAt), KEEP_ALIVE_MILLIS);
          for (int i = 0; i < served.size(); i++) {
            if (served.get(i).stage == Stage.SCANNING) {
              send(served.get(i), watermarks[i], step.chunksByShare().get(i), step.isLast());
            }
          }
        });
  }

  private void send(Session session, long watermark, List<byte[]> chunks, boolean isLast) {
    if (chunks.stream().mapToLong(chunk -> chunk.length).sum() > MAX_PART_BYTES) {
      session.stage = Stage.OVER;
      return;
    }
    link.sender()
        .accept(
            session.address,
            new FillMessage.Part(
                session.fillId,
                session.id,
                session.sentCount++,
                watermark,
                latest.get().number(),
                chunks,
                isLast));
    session.activeAt = clock.now();
    if (isLast) {
      session.stage = Stage.OVER;
    }
  }

  private long watermarkOf(Session session) {
    return lowestWatermark.applyAsLong(session.partitions);
  }

  private List<Session> at(Stage stage) {
    return sessions.values().stream().filter(each -> each.stage == stage).toList();
  }
}
