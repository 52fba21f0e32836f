package baton.engine.schedule.rehearsal;

import baton.engine.grid.RoundExchange;
import baton.engine.schedule.objects.ObjectSlot;
import baton.engine.schedule.objects.OwnedObjects;
import baton.engine.schedule.objects.SlotTable;
import baton.engine.schedule.objects.StepExecutor;
import baton.engine.state.Placement;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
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
    void receive(RehearsalRunner.Lane lane, int id, List<ObjectSlot> copies);
  }

  private record FetchRequest(
      int asker,
      RehearsalRunner.Lane lane,
      int id,
      long maxBytes,
      boolean isFirstFree,
      List<ObjectSlot> names) {}

  private static final int QUESTION = 0;
  private static final int ANSWER = 1;
  private static final List<RehearsalRunner.Lane> LANES = List.of(RehearsalRunner.Lane.values());

  private final int self;
  private final Placement placement;
  private final RoundExchange exchange;
  private final StepExecutor executor;
  private final OwnedObjects owned;
  private final Consumer<ObjectSlot> revokeKeptCopy;
  private final SlotTable reserved = new SlotTable();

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
  }

  /**
   * Takes a fetch, or the answer to one. A batch counts as running once it has its order, since it
   * touches no object before that.
   */
  public void receive(ByteReader in, boolean isBatchRunning, Receiver receiver) {
    int kind = in.readByte();
    RehearsalRunner.Lane lane = LANES.get(in.readByte());
    int id = in.readInt();
    List<ObjectSlot> slots = new ArrayList<>();
    if (kind == ANSWER) {
      while (in.hasMore()) {
        slots.add(ObjectSlot.of(executor.readType(in), in.readString(), ObjectSlot.readStored(in)));
      }
      receiver.receive(lane, id, slots);
      return;
    }
    FetchRequest fetch =
        new FetchRequest(
            (int) in.readUnsigned(), lane, id, in.readUnsigned(), in.readBoolean(), slots);
    while (in.hasMore()) {
      slots.add(new ObjectSlot(executor.readType(in), in.readString()));
    }
    if (isBatchRunning && slots.stream().anyMatch(name -> mayBeChanging(name, lane))) {
      postponed.add(fetch);
    } else {
      answer(fetch);
    }
  }

  public void batchEnded() {
    List<FetchRequest> fetches = postponed;
    postponed = new ArrayList<>();
    fetches.forEach(this::answer);
  }

  /**
   * Asks the owners for those objects, and returns how many answers will come. Each answer leaves
   * out what exceeds its share of {@code maxBytes}. The first object's owner may use all of it,
   * since the other objects are only guesses. With {@code isFirstFree}, the first is sent whatever
   * its size.
   */
  int ask(
      RehearsalRunner.Lane lane,
      int id,
      List<ObjectSlot> names,
      long maxBytes,
      boolean isFirstFree) {
    Map<Integer, List<ObjectSlot>> byOwner = new TreeMap<>();
    names.forEach(
        name ->
            byOwner.computeIfAbsent(placement.ownerOf(name.key), _ -> new ArrayList<>()).add(name));
    byOwner.forEach(
        (owner, own) -> {
          ByteWriter out = header(QUESTION, lane, id).writeUnsigned(self);
          out.writeUnsigned(
              own.getFirst() == names.getFirst() ? maxBytes : maxBytes / byOwner.size());
          out.writeBoolean(isFirstFree && own.getFirst() == names.getFirst());
          own.forEach(name -> out.writeUnsigned(name.type.number()).writeString(name.key));
          exchange.sendAtOnce(owner, out);
        });
    return byOwner.size();
  }

  /** A plain rehearsal may read an older value, since what it read is checked later. */
  private boolean mayBeChanging(ObjectSlot name, RehearsalRunner.Lane lane) {
    boolean isInBatch = owned.isInBatch(name.type, name.key);
    return lane == RehearsalRunner.Lane.RESERVING
        ? isInBatch || owned.findKept(name.type, name.key) != null
        : isInBatch && owned.peek(name.type, name.key) == null;
  }

  private void answer(FetchRequest fetch) {
    ByteWriter out = header(ANSWER, fetch.lane, fetch.id);
    long roomBytes = fetch.maxBytes;
    for (ObjectSlot name : fetch.names) {
      byte[] stored = owned.peek(name.type, name.key);
      roomBytes -= stored.length + name.memoryBytes();
      if (roomBytes < 0 && !(fetch.isFirstFree && name == fetch.names.getFirst())) {
        break;
      }
      ObjectSlot.writeStored(out.writeUnsigned(name.type.number()).writeString(name.key), stored);
      if (fetch.lane == RehearsalRunner.Lane.RESERVING) {
        reserve(name);
      }
    }
    exchange.sendAtOnce(fetch.asker, out);
  }

  private void reserve(ObjectSlot name) {
    reserved.findOrAdd(name.type, name.key, (_, _) -> name);
    if (owned.findKept(name.type, name.key) instanceof ObjectSlot kept) {
      revokeKeptCopy.accept(kept);
    }
  }

  private static ByteWriter header(int kind, RehearsalRunner.Lane lane, int id) {
    return new ByteWriter().writeByte(kind).writeByte(lane.ordinal()).writeInt(id);
  }
}
