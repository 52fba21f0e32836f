package baton.engine.schedule.rehearsal;

import baton.engine.grid.Exchange;
import baton.engine.schedule.objects.OwnedObjects;
import baton.engine.schedule.objects.Slot;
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
 * Asks owners for copies of objects, and answers such questions, outside the rounds.
 *
 * <p>A fetch in the reserving lane also reserves each object: no batch may change it until {@link
 * #releaseAll}. So all that such a rehearsal has read is still the same when it gets its position.
 */
public final class Fetches {
  /** Where answers go. */
  public interface Receiver {
    void receive(Rehearser.Lane lane, int id, List<Slot> copies);
  }

  private record Question(
      int asker,
      Rehearser.Lane lane,
      int id,
      long mostBytes,
      boolean isFirstFree,
      List<Slot> names) {}

  private static final int QUESTION = 0;
  private static final int ANSWER = 1;
  private static final List<Rehearser.Lane> LANES = List.of(Rehearser.Lane.values());

  private final int self;
  private final Placement placement;
  private final Exchange exchange;
  private final StepExecutor executor;
  private final OwnedObjects owned;
  private final Consumer<Slot> revokeKeptCopy;
  private final SlotTable reserved = new SlotTable();

  /** They wait for the running batch to end. Each rehearsal has one at most. */
  private List<Question> postponed = new ArrayList<>();

  /**
   * {@code revokeKeptCopy} is called between batches, and must take effect before the next huddle.
   */
  public Fetches(
      int self,
      Placement placement,
      Exchange exchange,
      StepExecutor executor,
      OwnedObjects owned,
      Consumer<Slot> revokeKeptCopy) {
    this.self = self;
    this.placement = placement;
    this.exchange = exchange;
    this.executor = executor;
    this.owned = owned;
    this.revokeKeptCopy = revokeKeptCopy;
  }

  public boolean isReserved(Slot slot) {
    return reserved.size() > 0 && reserved.find(slot.type, slot.key) != null;
  }

  public void releaseAll() {
    reserved.clear();
  }

  /** Takes a message that was sent at once. */
  public void receive(ByteReader in, boolean isBatchRunning, Receiver receiver) {
    int kind = in.readByte();
    Rehearser.Lane lane = LANES.get(in.readByte());
    int id = in.readInt();
    List<Slot> slots = new ArrayList<>();
    if (kind == ANSWER) {
      while (in.hasMore()) {
        slots.add(Slot.of(executor.readType(in), in.readString(), Slot.readStored(in)));
      }
      receiver.receive(lane, id, slots);
      return;
    }
    Question question =
        new Question((int) in.readUnsigned(), lane, id, in.readUnsigned(), in.readBoolean(), slots);
    while (in.hasMore()) {
      slots.add(new Slot(executor.readType(in), in.readString()));
    }
    if (isBatchRunning && slots.stream().anyMatch(name -> mayBeChanging(name, lane))) {
      postponed.add(question);
    } else {
      answer(question);
    }
  }

  public void batchEnded() {
    List<Question> questions = postponed;
    postponed = new ArrayList<>();
    questions.forEach(this::answer);
  }

  /**
   * Returns how many answers will come. Each leaves out what would not fit, and the first of the
   * objects has the most room, since the others are only guesses. If it is free, it is sent
   * whatever its size.
   */
  int ask(Rehearser.Lane lane, int id, List<Slot> names, long mostBytes, boolean isFirstFree) {
    Map<Integer, List<Slot>> byOwner = new TreeMap<>();
    names.forEach(
        name ->
            byOwner.computeIfAbsent(placement.ownerOf(name.key), _ -> new ArrayList<>()).add(name));
    byOwner.forEach(
        (owner, own) -> {
          ByteWriter out = header(QUESTION, lane, id).writeUnsigned(self);
          out.writeUnsigned(
              own.getFirst() == names.getFirst() ? mostBytes : mostBytes / byOwner.size());
          out.writeBoolean(isFirstFree && own.getFirst() == names.getFirst());
          own.forEach(name -> out.writeUnsigned(name.type.number()).writeString(name.key));
          exchange.sendAtOnce(owner, out);
        });
    return byOwner.size();
  }

  /** A plain rehearsal may read an older value, since what it read is checked later. */
  private boolean mayBeChanging(Slot name, Rehearser.Lane lane) {
    boolean isInBatch = owned.isInBatch(name.type, name.key);
    return lane == Rehearser.Lane.RESERVING
        ? isInBatch || owned.findKept(name.type, name.key) != null
        : isInBatch && owned.peek(name.type, name.key) == null;
  }

  private void answer(Question question) {
    ByteWriter out = header(ANSWER, question.lane, question.id);
    long roomBytes = question.mostBytes;
    for (Slot name : question.names) {
      byte[] stored = owned.peek(name.type, name.key);
      roomBytes -= stored.length + name.memoryBytes();
      if (roomBytes < 0 && !(question.isFirstFree && name == question.names.getFirst())) {
        break;
      }
      Slot.writeStored(out.writeUnsigned(name.type.number()).writeString(name.key), stored);
      if (question.lane == Rehearser.Lane.RESERVING) {
        reserve(name);
      }
    }
    exchange.sendAtOnce(question.asker, out);
  }

  private void reserve(Slot name) {
    reserved.findOrAdd(name.type, name.key, (_, _) -> name);
    if (owned.findKept(name.type, name.key) instanceof Slot kept) {
      revokeKeptCopy.accept(kept);
    }
  }

  private static ByteWriter header(int kind, Rehearser.Lane lane, int id) {
    return new ByteWriter().writeByte(kind).writeByte(lane.ordinal()).writeInt(id);
  }
}
