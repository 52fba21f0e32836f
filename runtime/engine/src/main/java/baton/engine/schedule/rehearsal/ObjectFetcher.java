package baton.engine.schedule.rehearsal;

import baton.abi.EntityType;
import baton.engine.grid.RoundExchange;
import baton.engine.run.RehearsalLane;
import baton.engine.run.SlotTable;
import baton.engine.run.StepExecutor;
import baton.engine.run.ValueSlot;
import baton.engine.schedule.objects.ObjectSlot;
import baton.engine.schedule.objects.OwnedObjects;
import baton.engine.state.Placement;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Fetches copies of objects from their owners for this worker's rehearsals, and serves other
 * workers' fetches. These messages do not wait for a batch's rounds.
 *
 * <p>A fetch in the reserving lane also reserves each object: no batch may change it until {@link
 * #releaseAll}. So all that such a rehearsal has read is still the same when it gets its position.
 */
public final class ObjectFetcher {
  /** Where answers go. */
  public interface Receiver {
    void receive(RehearsalLane lane, int id, List<ObjectSlot> copies);
  }

  private record FetchRequest(
      int asker,
      RehearsalLane lane,
      int id,
      long maxBytes,
      boolean isFirstFree,
      boolean wantsBusy,
      List<ObjectSlot> names) {}

  private static final int QUESTION = 0;
  private static final int ANSWER = 1;
  private static final List<RehearsalLane> LANES = List.of(RehearsalLane.values());

  // The bounds on the busy objects that an owner adds to an answer, and on those that it looks at.
  private static final int MAX_BUSY_BYTES = 1 << 20;
  private static final int MAX_BUSY_COUNT = 8_192;

  private final int self;
  private final Placement placement;
  private final RoundExchange exchange;
  private final StepExecutor executor;
  private final OwnedObjects owned;
  private final Consumer<ObjectSlot> revokeKeptCopy;
  private final SlotTable<ObjectSlot> reserved = new SlotTable<>();

  /** The numbers of the classes whose busy objects the holder of the reservations has been sent. */
  private final BitSet busySent = new BitSet();

  /** They wait for the running batch to end. Each rehearsal has one at most. */
  private List<FetchRequest> postponed = new ArrayList<>();

  /**
   * {@code revokeKeptCopy} is called while no batch runs, and must take effect before the next
   * huddle.
   */
  public ObjectFetcher(
      int self,
      Placement placement,
      RoundExchange exchange,
      StepExecutor executor,
      OwnedObjects owned,
      Consumer<ObjectSlot> revokeKeptCopy) {
    this.self = self;
    this.placement = placement;
    this.exchange = exchange;
    this.executor = executor;
    this.owned = owned;
    this.revokeKeptCopy = revokeKeptCopy;
  }

  public boolean isReserved(ObjectSlot slot) {
    return reserved.size() > 0 && reserved.find(slot.type, slot.key) != null;
  }

  public void releaseAll() {
    reserved.clear();
    busySent.clear();
  }

  /**
   * Takes a fetch, or the answer to one. A batch counts as running once it has its order, since it
   * touches no object before that.
   */
  public void receive(ByteReader in, boolean isBatchRunning, Receiver receiver) {
    int kind = in.readByte();
    RehearsalLane lane = LANES.get(in.readByte());
    int id = in.readInt();
    List<ObjectSlot> slots = new ArrayList<>();
    if (kind == ANSWER) {
      while (in.hasMore()) {
        slots.add(ObjectSlot.of(executor.readType(in), in.readString(), ValueSlot.readStored(in)));
      }
      receiver.receive(lane, id, slots);
      return;
    }
    FetchRequest fetch =
        new FetchRequest(
            (int) in.readUnsigned(),
            lane,
            id,
            in.readUnsigned(),
            in.readBoolean(),
            in.readBoolean(),
            slots);
    while (in.hasMore()) {
      slots.add(new ObjectSlot(executor.readType(in), in.readString()));
    }
    if (isBatchRunning && slots.stream().anyMatch(name -> mayBeChanging(name, lane))) {
      postponed.add(fetch);
    } else {
      answer(fetch, isBatchRunning);
    }
  }

  public void batchEnded() {
    List<FetchRequest> fetches = postponed;
    postponed = new ArrayList<>();
    fetches.forEach(fetch -> answer(fetch, false));
  }

  /**
   * Asks the owners for those objects, and returns how many answers will come. Each answer leaves
   * out what exceeds its share of {@code maxBytes}. The first object's owner may use all of it,
   * since the other objects are only guesses. With {@code isFirstFree}, the first is sent whatever
   * its size. With {@code wantsBusy}, owners may add busy objects of the same class, unreserved.
   */
  int ask(
      RehearsalLane lane,
      int id,
      List<ObjectSlot> names,
      long maxBytes,
      boolean isFirstFree,
      boolean wantsBusy) {
    Map<Integer, List<ObjectSlot>> byOwner = new TreeMap<>();
    names.forEach(
        name ->
            byOwner.computeIfAbsent(placement.ownerOf(name.key), _ -> new ArrayList<>()).add(name));
    byOwner.forEach(
        (owner, own) -> {
          ByteWriter out = header(QUESTION, lane, id).writeUnsigned(self);
          long share = own.getFirst() == names.getFirst() ? maxBytes : maxBytes / byOwner.size();
          out.writeUnsigned(share);
          out.writeBoolean(isFirstFree && own.getFirst() == names.getFirst());
          out.writeBoolean(wantsBusy);
          // Or many rehearsals at once could each send megabytes of keys that they have no room
          // for.
          for (ObjectSlot name : own) {
            out.writeUnsigned(name.type.number()).writeString(name.key);
            if (out.size() > share) {
              break;
            }
          }
          exchange.sendAtOnce(owner, out);
        });
    return byOwner.size();
  }

  /** A plain rehearsal may read an older value, since what it read is checked later. */
  private boolean mayBeChanging(ObjectSlot name, RehearsalLane lane) {
    boolean isInBatch = owned.isInBatch(name.type, name.key);
    return lane == RehearsalLane.RESERVING
        ? isInBatch || owned.findKept(name.type, name.key) != null
        : isInBatch && owned.peek(name.type, name.key) == null;
  }

  private void answer(FetchRequest fetch, boolean isBatchRunning) {
    ByteWriter out = header(ANSWER, fetch.lane, fetch.id);
    long roomBytes = fetch.maxBytes;
    for (ObjectSlot name : fetch.names) {
      byte[] stored = owned.peek(name.type, name.key);
      roomBytes -= stored.length + name.memoryBytes();
      if (roomBytes < 0 && !(fetch.isFirstFree && name == fetch.names.getFirst())) {
        break;
      }
      ValueSlot.writeStored(out.writeUnsigned(name.type.number()).writeString(name.key), stored);
      if (fetch.lane == RehearsalLane.RESERVING) {
        reserve(name);
      }
    }
    EntityType type = fetch.names.getFirst().type;
    if (fetch.wantsBusy && !isBatchRunning && !busySent.get(type.number())) {
      busySent.set(type.number());
      addBusy(out, type, Math.min(MAX_BUSY_BYTES, roomBytes / 8));
    }
    exchange.sendAtOnce(fetch.asker, out);
  }

  /**
   * Requests that find their keys one by one become overdue because those objects keep changing. So
   * the busy ones are what a queue of them will need, and one answer saves a round trip for each.
   * They are not reserved, which would block their writers. They stay right unless a batch runs
   * before the turn ends, and what a request has read is checked in any case.
   */
  private void addBusy(ByteWriter out, EntityType type, long maxBytes) {
    long roomBytes = maxBytes;
    for (ObjectSlot slot : owned.newestCached(MAX_BUSY_COUNT)) {
      if (slot.type.number() == type.number()
          && slot.hasValue()
          && slot.memoryBytes() <= roomBytes
          && !isReserved(slot)) {
        roomBytes -= slot.memoryBytes();
        out.writeUnsigned(type.number()).writeString(slot.key);
        ValueSlot.writeStored(out, executor.encode(slot));
      }
    }
  }

  private void reserve(ObjectSlot name) {
    reserved.findOrAdd(name.type, name.key, (_, _) -> name);
    if (owned.findKept(name.type, name.key) instanceof ObjectSlot kept) {
      revokeKeptCopy.accept(kept);
    }
  }

  private static ByteWriter header(int kind, RehearsalLane lane, int id) {
    return new ByteWriter().writeByte(kind).writeByte(lane.ordinal()).writeInt(id);
  }
}
