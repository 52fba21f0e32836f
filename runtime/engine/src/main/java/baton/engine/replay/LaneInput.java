package baton.engine.replay;

import baton.abi.EntityType;
import baton.engine.batch.Batch;
import baton.engine.batch.BatchPart;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.format.ProtoCodec;
import baton.engine.cluster.port.Log;
import baton.engine.run.SlotTable;
import baton.engine.run.ValueSlot;
import baton.engine.state.Placement;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * One worker's share of a stretch that is replayed side by side: its batches, and a slot for each
 * object that the log names for them.
 */
final class LaneInput {
  /** A lane's copy of an object. */
  static final class Copy extends ValueSlot {
    /** For each batch that names it, twice that batch's index, plus one if it writes. */
    final IntArrayList uses = new IntArrayList(1);

    int owner;

    /** It counts as hot if a call of the lane before this one enters it. */
    int hotUntilCall;

    /** Whether the last call that entered it found it hot. */
    boolean wasHot;

    /** Whether the batch that is running has claimed to write it. */
    boolean mayWrite;

    /** What its owner has, unless another lane has written it since. */
    byte[] original;

    /** Whether this lane writes the stretch's last version of it. */
    boolean isReturned;

    Copy(EntityType type, String key) {
      super(type, key);
    }
  }

  /** A version that another lane needs for its batch of that index. */
  record Pass(Copy copy, int worker, int batch) {}

  /** A batch, and the versions that it gets and gives. */
  static final class Step {
    final int index;
    final Batch batch;
    final List<BatchPart.LoggedCall> calls;
    final List<Copy> reads = new ArrayList<>();
    final List<Copy> writes = new ArrayList<>();
    final List<ReplaySlot> arrived = new ArrayList<>();
    final List<Pass> passes = new ArrayList<>();
    int awaitedCount;

    Step(int index, Batch batch, List<BatchPart.LoggedCall> calls) {
      this.index = index;
      this.batch = batch;
      this.calls = calls;
    }
  }

  private static final ProtoCodec<LoggedBatch> BATCH_CODEC = ProtoCodec.of(LoggedBatch.class);

  final Placement owners;
  final int laneCount;

  /** By their indexes in the stretch, in order. The lane removes each as it runs it. */
  final Int2ObjectLinkedOpenHashMap<Step> steps = new Int2ObjectLinkedOpenHashMap<>();

  final SlotTable<Copy> copies = new SlotTable<>();
  final Set<BatchPart.UndigestedKey> undigested = new HashSet<>();

  /** By owner, in the order in which they are claimed. */
  final List<List<Copy>> claimed;

  /**
   * Decodes a {@link #share} after its kind. It blocks while it reads the parts that are not
   * inline.
   */
  LaneInput(ByteReader in, Log log, List<EntityType> types, Placement owners) {
    this.owners = owners;
    laneCount = in.readBelow(Integer.MAX_VALUE);
    claimed = Stream.<List<Copy>>generate(ArrayList::new).limit(owners.workerCount()).toList();
    Map<Integer, LoggedBatch> batches = new LinkedHashMap<>();
    while (in.hasMore()) {
      batches.put(in.readBelow(Integer.MAX_VALUE), BATCH_CODEC.decode(in.readBytes()));
    }
    List<BlobRef> blobRefs =
        batches.values().stream()
            .flatMap(logged -> logged.parts().stream())
            .filter(BlobRef.class::isInstance)
            .map(BlobRef.class::cast)
            .toList();
    Iterator<byte[]> blobs = Blobs.read(log, blobRefs).iterator();
    batches.forEach(
        (index, logged) -> {
          List<BatchPart> parts = new ArrayList<>();
          for (Payload part : logged.parts()) {
            parts.add(
                BatchPart.decode(
                    part instanceof Payload.InlinePayload(byte[] bytes) ? bytes : blobs.next()));
          }
          Step step = new Step(index, logged.batch(), BatchPart.effectiveCalls(parts));
          steps.put(step.index, step);
          parts.forEach(part -> undigested.addAll(part.undigested()));
          parts.forEach(part -> part.keys().forEach(key -> addUse(step, key, types, owners)));
        });
  }

  /** The message that gives a worker those batches of the stretch. */
  static byte[] share(int laneCount, List<LoggedBatch> stretch, IntList indexes) {
    ByteWriter out = ReplayMessages.begin(ReplayMessages.SHARE).writeUnsigned(laneCount);
    indexes.forEach(
        (int index) -> out.writeUnsigned(index).writeBytes(BATCH_CODEC.encode(stretch.get(index))));
    return out.toByteArray();
  }

  /** The message to each owner. The copies are visited in the order in which they lie in memory. */
  List<byte[]> claims() {
    ByteWriter[] messages = new ByteWriter[claimed.size()];
    Arrays.setAll(messages, _ -> ReplayMessages.begin(ReplayMessages.CLAIMS));
    for (Copy copy : copies.inOrder()) {
      ByteWriter out = messages[copy.owner];
      ReplayMessages.writeName(out, copy.type.number(), copy.key).writeUnsigned(copy.uses.size());
      for (int i = 0; i < copy.uses.size(); i++) {
        out.writeUnsigned(copy.uses.getInt(i));
      }
    }
    return Stream.of(messages).map(ByteWriter::toByteArray).toList();
  }

  /** A batch may name an object several times, and writes it if any of those says so. */
  private void addUse(
      Step step, BatchPart.LoggedKey key, List<EntityType> types, Placement owners) {
    Copy copy = copies.findOrAdd(types.get(key.typeNumber()), key.key(), Copy::new);
    if (copy.uses.isEmpty()) {
      copy.owner = owners.ownerOf(copy.key);
      claimed.get(copy.owner).add(copy);
    }
    if (copy.uses.isEmpty() || copy.uses.topInt() / 2 < step.index) {
      copy.uses.add(2 * step.index);
      step.reads.add(copy);
    }
    if (key.group() != BatchPart.ONLY_READ && copy.uses.topInt() % 2 == 0) {
      copy.uses.push(copy.uses.popInt() + 1);
      step.writes.add(copy);
    }
  }
}
