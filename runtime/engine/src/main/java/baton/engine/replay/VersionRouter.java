package baton.engine.replay;

import baton.abi.EntityType;
import baton.engine.run.SlotTable;
import baton.engine.run.ValueSlot;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * An owner's plan for one stretch that is replayed side by side. Each lane says which of its
 * batches read and write each object. Every batch must then get the version of the last writer
 * before it, from this owner or from that writer's lane, and the last version must come home. A
 * {@linkplain KeptBatches kept batch} has no lane, and its host sends its versions here.
 */
final class VersionRouter {
  /**
   * {@code ordinal} is the object's place among those that the lane has claimed from this owner.
   */
  private record Use(int batch, int worker, int ordinal, boolean writes) {}

  private record Kept(int batch, long position, byte[] stored) {}

  private static final class Claimed extends ValueSlot {
    final List<Use> uses = new ArrayList<>(0);
    final List<Kept> kept = new ArrayList<>(0);

    Claimed(EntityType type, String key) {
      super(type, key);
    }
  }

  private final ReplayOwner owner;
  private final List<EntityType> types;
  private final SlotTable<Claimed> claimed = new SlotTable<>();
  private final ByteWriter[] plans;

  /** The workers that have the version which the object in hand has reached. */
  private final BitSet upToDate = new BitSet();

  /** The kept versions that are their objects' last. */
  private final List<ReplaySlot> lastKept = new ArrayList<>();

  private long roomBytes;
  private int claimCount;

  /** The claims, the values and the plans may take {@code roomBytes} together. */
  VersionRouter(ReplayOwner owner, List<EntityType> types, int workerCount, long roomBytes) {
    this.owner = owner;
    this.types = types;
    this.roomBytes = roomBytes;
    plans = new ByteWriter[workerCount];
    Arrays.setAll(plans, _ -> ReplayMessages.begin(ReplayMessages.PLAN));
  }

  /** Takes some of a worker's kept versions, before its claims. */
  void addKept(ByteReader in) {
    while (in.hasMore() && roomBytes >= 0) {
      int batch = in.readBelow(Integer.MAX_VALUE);
      long position = in.readUnsigned();
      Claimed object =
          claimed.findOrAdd(types.get((int) in.readSigned()), in.readString(), Claimed::new);
      object.kept.add(new Kept(batch, position, ValueSlot.readStored(in)));
      roomBytes -= ValueSlot.memoryBytesOf(object.kept.getLast().stored);
    }
  }

  /** Once it has planned, what the owner must store besides the lanes' results. */
  List<ReplaySlot> lastKept() {
    return lastKept;
  }

  /** Takes one worker's claims. After those of the last, it returns the plan for each. */
  List<byte[]> add(int worker, ByteReader in) {
    for (int ordinal = 0; in.hasMore() && roomBytes >= 0; ordinal++) {
      Claimed object =
          claimed.findOrAdd(types.get((int) in.readSigned()), in.readString(), Claimed::new);
      if (!object.hasValue()) {
        object.load(owner.read(object.type, object.key));
        roomBytes -= object.memoryBytes();
      }
      for (long left = in.readUnsigned(); left > 0; left--) {
        int use = in.readBelow(Integer.MAX_VALUE);
        object.uses.add(new Use(use / 2, worker, ordinal, use % 2 == 1));
      }
    }
    if (++claimCount < plans.length) {
      return List.of();
    }
    for (int i = 0; i < claimed.size() && roomBytes >= 0; i++) {
      route(claimed.get(i));
    }
    byte[] refusal = {ReplayMessages.PLAN, ReplayMessages.NO_ROOM};
    return Stream.of(plans).map(plan -> roomBytes < 0 ? refusal : plan.toByteArray()).toList();
  }

  private void route(Claimed object) {
    object.uses.sort(Comparator.comparingInt(Use::batch));
    upToDate.clear();
    object.kept.sort(Comparator.comparingLong(Kept::position));
    int keptCount = 0;
    Use writer = null;
    for (Use use : object.uses) {
      for (;
          keptCount < object.kept.size() && object.kept.get(keptCount).batch < use.batch;
          keptCount++) {
        upToDate.clear();
        writer = null;
      }
      if (!upToDate.get(use.worker) && writer == null && keptCount > 0) {
        byte[] stored = object.kept.get(keptCount - 1).stored;
        ValueSlot.writeStored(step(use, ReplayMessages.SUPPLY).writeUnsigned(use.batch), stored);
        roomBytes -= stored.length;
      } else if (!upToDate.get(use.worker) && writer == null) {
        ValueSlot.writeStored(step(use, ReplayMessages.LOAD), object.storedOrNull());
        roomBytes -= object.sizeBytes();
      } else if (!upToDate.get(use.worker)) {
        step(use, ReplayMessages.AWAIT).writeUnsigned(use.batch);
        step(writer, ReplayMessages.PASS)
            .writeUnsigned(writer.batch)
            .writeUnsigned(use.worker)
            .writeUnsigned(use.batch);
      }
      if (use.writes) {
        upToDate.clear();
        writer = use;
      }
      upToDate.set(use.worker);
    }
    if (writer != null && keptCount == object.kept.size()) {
      var _ = step(writer, ReplayMessages.RETURN);
    } else if (!object.kept.isEmpty()) {
      lastKept.add(new ReplaySlot(object.type, object.key, object.kept.getLast().stored));
    }
  }

  private ByteWriter step(Use use, int kind) {
    return plans[use.worker].writeByte(kind).writeUnsigned(use.ordinal);
  }
}
