package baton.server.backup;

import baton.engine.batch.Batch;
import baton.engine.cluster.control.ControlEntry;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.ControlRecord;
import baton.engine.cluster.control.DeployedCode;
import baton.engine.cluster.control.KindSet;
import baton.engine.cluster.control.Layers;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.control.Manifest;
import baton.engine.cluster.control.Restored;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.StreamOffsets;
import baton.engine.cluster.control.Timeline;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.Bucket;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.storage.BaseFiles;
import baton.engine.cluster.storage.BasePlace;
import baton.engine.cluster.storage.BaseReader;
import baton.engine.cluster.storage.BucketNames;
import baton.engine.cluster.storage.Chunk;
import baton.engine.cluster.storage.LayerReader;
import baton.engine.cluster.storage.SnapshotIndex;
import baton.engine.cluster.storage.SnapshotPart;
import baton.engine.state.Change;
import baton.engine.state.Partitioner;
import baton.engine.state.StateKey;
import baton.server.feed.Feed;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Writes random deltas, layers and bases as a cluster would, and trims and deletes at once all that
 * it may. Each delta is one position, and each value is the number of the delta that wrote it,
 * modulo 256.
 */
public final class LayeredHistory {
  /** So small that a layer has most keys several times. */
  private static final int STEP_BYTES = 300;

  /** It trims exactly. */
  public static class MemoryLog implements Log {
    private final List<List<byte[]>> streams =
        Stream.<List<byte[]>>generate(ArrayList::new).limit(Streams.COUNT).toList();
    private final long[] starts = new long[Streams.COUNT];
    private final Optional<Bucket> bucket;

    public MemoryLog(Optional<Bucket> bucket) {
      this.bucket = bucket;
    }

    @Override
    public synchronized long[] append(int stream, List<byte[]> records) {
      int first = streams.get(stream).size();
      streams.get(stream).addAll(records);
      return LongStream.range(first, first + records.size()).toArray();
    }

    @Override
    public synchronized List<byte[]> read(int stream, long[] offsets) {
      if (offsets[0] < starts[stream]) {
        throw new LogUnavailable("it is trimmed");
      }
      return Arrays.stream(offsets).mapToObj(at -> streams.get(stream).get((int) at)).toList();
    }

    @Override
    public synchronized List<Entry> readFrom(int stream, long offset) {
      return LongStream.range(offset, streams.get(stream).size())
          .mapToObj(at -> new Entry(at, streams.get(stream).get((int) at)))
          .toList();
    }

    @Override
    public synchronized void trim(int stream, long beforeOffset) {
      starts[stream] = Math.max(starts[stream], beforeOffset);
    }

    @Override
    public Optional<Bucket> bucket() {
      return bucket;
    }
  }

  public final Log log;
  private final BasePlace place;
  private final Random random = new Random(1);
  private final List<Map<StateKey, Integer>> states = new ArrayList<>(List.of(Map.of()));
  private Snapshot latest = Snapshot.first(7, 0, Partitioner.UNKEYED);
  private final StreamOffsets ends = new StreamOffsets(latest);
  private long lastCommitted;

  public LayeredHistory(Optional<Bucket> bucket) {
    log = new MemoryLog(bucket);
    place = BasePlace.at(ClusterVersion.NEWEST, bucket.isPresent());
    new ControlRecord.Claim(ControlLogState.NO_GENERATION, new ClusterMember("a", "a:1", "", 0))
        .appendTo(log);
    DeployedCode code = new DeployedCode(Blobs.write(log, Streams.CODE, new byte[1]), "first", 0);
    commit(new Restored(code, ClusterVersion.NEWEST), latest);
  }

  public Snapshot latest() {
    return latest;
  }

  public Map<StateKey, Integer> stateAt(long number) {
    return states.get((int) number);
  }

  public static void apply(List<Change> changes, Map<StateKey, Integer> state) {
    for (Change change : changes) {
      state.compute(
          StateKey.decode(change.key()),
          (_, _) -> change.isDeletion() ? null : Byte.toUnsignedInt(change.value()[0]));
    }
  }

  public LayeredHistory deltas(int count) {
    for (int i = 0; i < count; i++) {
      cut(latest.base(), latest.spare());
    }
    return this;
  }

  /** Merges all deltas so far, and adds one whose snapshot commits that. */
  public LayeredHistory layer() {
    Snapshot.Base beneath = latest.base();
    LayerReader reader =
        new LayerReader(log, Feed.shard(0, 1), beneath.lastNumber(), latest, STEP_BYTES, 0);
    BaseFiles files = filesOf(beneath.number());
    List<SnapshotPart> parts = new ArrayList<>();
    BaseReader.Step step;
    do {
      step = reader.next();
      parts.addAll(files.writeParts(step.chunks(), 0));
    } while (!step.isLast());
    BlobRef index =
        files.writeIndex(SnapshotIndex.ofLayer(beneath, latest, parts.reversed(), List.of()));
    ends.note(index);
    cut(
        beneath.with(new Layers(latest.number(), index, 1, 0, 0, 0, latest.streamOffsets())),
        beneath);
    return this;
  }

  /** Likewise with a full copy. */
  public LayeredHistory base() {
    BaseFiles files = filesOf(latest.number());
    List<SnapshotPart> parts = files.writeParts(chunksOf(states.getLast()), 0);
    BlobRef index = files.writeIndex(new SnapshotIndex(latest.number(), latest, parts));
    ends.note(index);
    cut(new Snapshot.Base(latest.number(), index, 0, latest.streamOffsets()), latest.base());
    return this;
  }

  private BaseFiles filesOf(long baseNumber) {
    return BaseFiles.of(log, place, baseNumber, latest);
  }

  private void cut(Snapshot.Base base, Snapshot.Base spare) {
    int number = states.size();
    Map<StateKey, Integer> delta = new HashMap<>();
    for (int i = 0; i < 30; i++) {
      delta.put(new StateKey("A", "k" + random.nextInt(300)), i % 5 == 0 ? null : number % 256);
    }
    Map<StateKey, Integer> state = new HashMap<>(states.getLast());
    delta.forEach((key, value) -> state.compute(key, (_, _) -> value));
    states.add(state);

    List<Long> marks = ends.offsets();
    List<SnapshotPart> parts = Chunk.appendAll(log, Streams.state(0), chunksOf(delta));
    byte[] bytes = SnapshotIndex.CODEC.encode(new SnapshotIndex(number, latest, parts));
    BlobRef index = Blobs.write(log, Streams.CATALOG, bytes);
    ends.note(index);
    parts.forEach(part -> ends.note(part.blobRef()));
    Batch batch = new Batch(number - 1, 0, 0, 0, Settings.DEFAULT.limits());
    latest =
        new Snapshot(
            latest.clusterId(),
            latest.fingerprintKey(),
            number,
            0,
            number,
            0,
            0,
            number,
            Stream.concat(Stream.of(index), latest.recentIndexes().stream())
                .limit(SnapshotIndex.REACH)
                .toList(),
            marks,
            base,
            spare,
            0,
            KindSet.EMPTY,
            List.of(),
            0,
            latest.partitioner());
    commit(Manifest.of(new LoggedBatch(batch, number, List.of(), number, 0)), latest);
    for (int stream = 0; stream < Streams.COUNT; stream++) {
      if (Streams.isRestored(stream)) {
        log.trim(stream, spare.firstNeededOffset(stream));
      }
    }
    if (log.bucket().orElse(null) instanceof Bucket bucket) {
      BucketNames.unneeded(bucket.sizes("").keySet(), latest, latest, Timeline.EMPTY, Set.of())
          .forEach(bucket::delete);
    }
  }

  private List<Chunk> chunksOf(Map<StateKey, Integer> values) {
    Chunk.Packer packer = new Chunk.Packer();
    values.forEach(
        (key, value) ->
            packer.addHot(
                new Change(
                    key.encode(latest.partitioner()),
                    value == null ? null : new byte[] {value.byteValue()})));
    return packer.take();
  }

  private void commit(ControlEntry... entries) {
    lastCommitted =
        new ControlRecord.LeaderAppend(0, lastCommitted, List.of(entries)).appendTo(log);
  }
}
