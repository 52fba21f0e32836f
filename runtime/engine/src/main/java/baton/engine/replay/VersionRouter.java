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
 * before it, from this owner or from that writer's lane, and the last version must come home.
 */
final class VersionRouter {
  /**
   * {@code ordinal} is the object's place among those that the lane has claimed from this owner.
   */
  private record Use(int batch, int worker, int ordinal, boolean writes) {}

  private static final class Claimed extends ValueSlot {
    final List<Use> uses = new ArrayList<>(1);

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
    Use writer = null;
    for (Use use : object.uses) {
      if (!upToDate.get(use.worker) && writer == null) {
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
    if (writer != null) {
      var _ = step(writer, ReplayMessages.RETURN);
    }
  }

  private ByteWriter step(Use use, int kind) {
    return plans[use.worker].writeByte(kind).writeUnsigned(use.ordinal);
  }
}
