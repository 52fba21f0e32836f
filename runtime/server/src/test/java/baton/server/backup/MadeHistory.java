package baton.server.backup;

import baton.engine.batch.Batch;
import baton.engine.cluster.commit.CommitQueue;
import baton.engine.cluster.control.ControlEntry;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.ControlRecord;
import baton.engine.cluster.control.DeployedCode;
import baton.engine.cluster.control.KindSet;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Manifest;
import baton.engine.cluster.control.OpenSpools;
import baton.engine.cluster.control.OpenSpools.Opened;
import baton.engine.cluster.control.Restored;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.SpooledManifest;
import baton.engine.cluster.control.Timeline;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Spool;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.storage.SnapshotIndex;
import baton.engine.state.Partitioner;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Writes a cluster's releases, batches and snapshots into a log, with no state in them. All have
 * the same ID, so two that begin alike are a log and a copy of it that was put back.
 */
final class MadeHistory {
  private static final long SERIES = 1;

  final Log log;
  private final List<byte[]> spooled = new ArrayList<>();
  private final List<LoggedBatch> unsnapshotted = new ArrayList<>();
  private Snapshot latest = Snapshot.first(7, 0, Partitioner.keyedBy(7));
  private DeployedCode code;
  private Timeline timeline = Timeline.EMPTY;
  private CommitQueue queue;
  private long lastCommitted;
  private long position;
  private long digest;
  private long timeMillis;
  private boolean keepsInput = true;
  private boolean isSpooling;

  MadeHistory(Log log) {
    this.log = log;
    new ControlRecord.Claim(ControlLogState.NO_GENERATION, new ClusterMember("a", "a:1", "", 0))
        .appendTo(log);
    code = logged("first");
    commit(new Restored(code), latest);
  }

  /** Later deltas have no input, as by default. */
  MadeHistory withoutFeed() {
    keepsInput = false;
    return this;
  }

  MadeHistory deploy(String release) {
    code = code.replacedBy(logged(release), position);
    return commit(new Restored(code));
  }

  /** Begins an epoch, as a leader does with its first batch. 0.2.0 never did. */
  MadeHistory lead(long seed) {
    timeline = timeline.with(new Batch(position, 0, seed, 0, Settings.DEFAULT.limits()));
    return commit(timeline);
  }

  /** Later batches have that time. */
  MadeHistory at(long millis) {
    timeMillis = millis;
    return this;
  }

  /** Batches that differ in their contents have other digests. */
  MadeHistory batch(int positionCount, long contents) {
    Batch batch = new Batch(position, timeMillis, 0, 0, Settings.DEFAULT.limits());
    position += positionCount;
    digest += contents;
    unsnapshotted.add(new LoggedBatch(batch, position, List.of(), digest, 0));
    return commit(Manifest.of(unsnapshotted.getLast()));
  }

  /**
   * Gives out positions to that many batches of ten, which {@link #finish} commits in any order.
   */
  MadeHistory place(int batchCount) {
    Batch first = new Batch(position, 0, 0, 0, Settings.DEFAULT.limits());
    queue = new CommitQueue(first, digest);
    for (int i = 0; i < batchCount; i++) {
      queue.placed(first.movedTo(position + 10L * i, 0, first.idRules()), position + 10L * i + 10);
    }
    return this;
  }

  MadeHistory finish(long firstPosition, long contents) {
    List<Payload> parts = List.of(new Payload.InlinePayload(new byte[1]));
    queue.reported(firstPosition, new long[0], parts, contents, 0);
    Manifest manifest = queue.nextManifest().orElseThrow();
    if (isSpooling) {
      spooled.add(new SpooledManifest(SERIES, spooled.size(), List.of(manifest)).toBytes());
    } else {
      commit(manifest);
    }
    queue.committed();
    return catchUp();
  }

  /** From now on, only two spools get what {@link #finish} commits. */
  MadeHistory spool() {
    isSpooling = true;
    return commit(new OpenSpools(SERIES, 0, List.of(new Opened(0, 0, 0), new Opened(1, 0, 0))));
  }

  /** The log, with spools that can be read. */
  Log withSpools() {
    Spool spool =
        proxy(
            Spool.class,
            (_, method, arguments) -> {
              if (method.getName().equals("visitFrom")) {
                @SuppressWarnings("unchecked")
                var visitor = (Consumer<Log.Entry>) arguments[1];
                for (int offset = 0; offset < spooled.size(); offset++) {
                  visitor.accept(new Log.Entry(offset, spooled.get(offset)));
                }
                return (long) spooled.size();
              }
              return 0L;
            });
    return !isSpooling
        ? log
        : proxy(
            Log.class,
            (_, method, arguments) ->
                method.getName().equals("spool") ? spool : method.invoke(log, arguments));
  }

  private static <T> T proxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  /** As the next leader does. */
  MadeHistory closeGaps(long epochId) {
    commit(ControlLogState.read(log).closeGaps(() -> epochId).toArray(ControlEntry[]::new));
    return catchUp();
  }

  private MadeHistory catchUp() {
    ControlLogState logState = ControlLogState.read(log);
    timeline = logState.timeline();
    unsnapshotted.clear();
    unsnapshotted.addAll(logState.batches());
    if (!unsnapshotted.isEmpty()) {
      position = unsnapshotted.getLast().endPosition();
      digest = unsnapshotted.getLast().digest();
    }
    return this;
  }

  MadeHistory cut() {
    return cut(position, digest, latest.base(), latest.spare());
  }

  /** As a replay may. */
  MadeHistory cutWithinLastBatch() {
    return cut(position - 1, ~digest, latest.base(), latest.spare());
  }

  /** The log then keeps nothing from before the latest snapshot. */
  MadeHistory trim() {
    var index = new SnapshotIndex(latest.number(), latest, List.of());
    var base = new Snapshot.Base(latest.number(), write(index), 0, latest.streamOffsets());
    return cut(position, digest, base, base);
  }

  private MadeHistory cut(long at, long itsDigest, Snapshot.Base base, Snapshot.Base spare) {
    byte[] input = SnapshotIndex.Batches.CODEC.encode(new SnapshotIndex.Batches(unsnapshotted));
    long number = latest.number() + 1;
    BlobRef batches = keepsInput ? Blobs.write(log, Streams.CATALOG, input) : BlobRef.NONE;
    BlobRef index = write(new SnapshotIndex(number, latest, List.of(), batches));
    unsnapshotted.removeIf(logged -> logged.endPosition() <= at);
    latest =
        new Snapshot(
            latest.clusterId(),
            latest.fingerprintKey(),
            number,
            0,
            at,
            0,
            0,
            itsDigest,
            Stream.concat(Stream.of(index), latest.recentIndexes().stream()).toList(),
            latest.streamOffsets(),
            base,
            spare,
            0,
            KindSet.EMPTY,
            List.of(),
            0,
            latest.partitioner());
    return commit(latest);
  }

  private BlobRef write(SnapshotIndex index) {
    return Blobs.write(log, Streams.CATALOG, SnapshotIndex.CODEC.encode(index));
  }

  private DeployedCode logged(String release) {
    byte[] bytes = release.getBytes(StandardCharsets.UTF_8);
    return new DeployedCode(Blobs.write(log, Streams.CODE, bytes), "%.20s".formatted(release), 0);
  }

  private MadeHistory commit(ControlEntry... entries) {
    lastCommitted =
        new ControlRecord.LeaderAppend(0, lastCommitted, List.of(entries)).appendTo(log);
    return this;
  }
}
