package baton.server.rehearsal;

import static java.util.stream.Collectors.toSet;

import baton.abi.Cell;
import baton.abi.EntityType;
import baton.engine.cluster.storage.Chunk;
import baton.engine.pending.PendingIndex;
import baton.engine.state.Overlay;
import baton.engine.state.Partitioner;
import baton.engine.state.StateKey;
import baton.steps.Facts;
import baton.steps.Host;
import baton.steps.Limits;
import baton.steps.Outcome;
import baton.steps.PendingSummary;
import baton.steps.Runner;
import baton.steps.UnreadableState;
import baton.steps.calls.BadCall;
import baton.steps.program.Program;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Runs calls one at a time, on copies of the real entities, which it fetches as they are needed. A
 * fetch takes a round trip, so many calls can share one.
 */
final class ScratchState implements Host {
  /**
   * Far below the usual ones, so that no call of a rehearsal can hold a thread or fill the heap.
   */
  static final Limits LIMITS = new Limits(1_000, 200, 500_000, 4 << 20, 1 << 20);

  /** A rehearsal must run the code that a keyed cluster runs. Its callers are Baton's own. */
  static final Partitioner PARTITIONER = Partitioner.keyedBy(1);

  private static final long MAX_BYTES = 32 << 20;
  private static final int BYTES_FOR_A_KEY = 150;

  /** A call that uses more is bulk work, and is left out. */
  private static final int MAX_ENTITIES_OF_A_CALL = 64;

  /**
   * One entity's part in a trial.
   *
   * @param after null if it does not exist then
   */
  record Use(
      StateKey key, boolean existed, boolean isConstructed, boolean isChanged, byte[] after) {}

  /** A call's run, which has changed nothing yet. The uses are in the order of their visits. */
  record Trial(boolean hasCommitted, List<Use> uses) {}

  private static final class UsedCell extends Cell {
    byte[] before;
    boolean isConstructed;

    UsedCell(EntityType type, String key) {
      super(type, key);
    }
  }

  private final Program program;
  private final Runner runner;
  private final Function<Set<StateKey>, Map<StateKey, byte[]>> real;

  /** What a script's cluster begins with. */
  private final Map<StateKey, Optional<byte[]>> initial = new HashMap<>();

  private final Map<StateKey, Optional<byte[]>> changed = new HashMap<>();
  private final Map<StateKey, UsedCell> cells = new LinkedHashMap<>();
  private long sizeBytes;
  private String requestId;
  private int maxEntityCount;
  private boolean fetchesAtOnce;

  /** The entity for want of which the last run stopped, or null. */
  private StateKey missed;

  /** The function gives the values of those keys that have one. */
  ScratchState(Program program, Function<Set<StateKey>, Map<StateKey, byte[]>> real) {
    this.program = program;
    this.real = real;
    runner = program.newRunner(this);
  }

  /**
   * Runs those calls in some order, and hands on each trial at once. A call that meets an entity
   * which is not here begins again after the others, and they all share one fetch.
   */
  void runAll(
      List<ScriptedCall> calls,
      Supplier<String> newIds,
      BooleanSupplier mayGoOn,
      BiConsumer<ScriptedCall, Trial> listener) {
    // A call keeps its ID, or a key that it derives from that would be missed at every try.
    List<Map.Entry<ScriptedCall, String>> open =
        calls.stream().map(call -> Map.entry(call, newIds.get())).toList();
    while (!open.isEmpty()) {
      List<Map.Entry<ScriptedCall, String>> stopped = new ArrayList<>();
      Set<StateKey> wanted = new HashSet<>();
      for (Map.Entry<ScriptedCall, String> call : open) {
        if (!mayGoOn.getAsBoolean()) {
          return;
        }
        Optional<Trial> trial = run(call.getKey(), call.getValue(), MAX_ENTITIES_OF_A_CALL, false);
        if (missed == null) {
          trial.ifPresent(whole -> listener.accept(call.getKey(), whole));
        } else {
          stopped.add(call);
          wanted.add(missed);
        }
      }
      fetch(wanted);
      open = stopped;
    }
  }

  private void fetch(Set<StateKey> keys) {
    Map<StateKey, byte[]> values = keys.isEmpty() ? Map.of() : real.apply(keys);
    keys.forEach(key -> put(initial, key, Optional.ofNullable(values.get(key))));
  }

  boolean isFull() {
    return sizeBytes > MAX_BYTES;
  }

  /** Empty if the call does not fit its workflow, or is too large for a rehearsal. */
  Optional<Trial> run(ScriptedCall call, String newId) {
    return run(call, newId, MAX_ENTITIES_OF_A_CALL, true);
  }

  /** The same for a call that may be bulk work. */
  Optional<Trial> runLoading(ScriptedCall call, String newId) {
    return run(call, newId, LIMITS.calls(), true);
  }

  private Optional<Trial> run(ScriptedCall call, String newId, int maxCount, boolean fetches) {
    fetchesAtOnce = fetches;
    missed = null;
    maxEntityCount = maxCount;
    cells.clear();
    requestId = newId;
    try {
      byte[] encoded =
          program
              .catalogue()
              .encode(call.className(), call.key(), call.methodName(), call.arguments());
      Facts facts = new Facts(1, System.currentTimeMillis(), 1, 2, LIMITS);
      String id = program.catalogue().isRead(encoded) ? "" : newId;
      Outcome outcome = runner.start(runner.newParking(), facts, id, encoded);
      if (outcome instanceof Outcome.Call || runner.usage().exceededLimit()) {
        return Optional.empty();
      }
      runner.undo().clear();
      return Optional.of(trialOf(outcome instanceof Outcome.Committed));
    } catch (BadCall | UnreadableState unfit) {
      return Optional.empty();
    } finally {
      runner.undo().clear();
    }
  }

  private Trial trialOf(boolean hasCommitted) {
    List<Use> uses = new ArrayList<>();
    cells.forEach(
        (key, cell) -> {
          byte[] after =
              !hasCommitted ? cell.before : cell.entity == null ? null : runner.encode(cell.entity);
          boolean isChanged = !Arrays.equals(cell.before, after);
          uses.add(new Use(key, cell.before != null, cell.isConstructed, isChanged, after));
        });
    return new Trial(hasCommitted, uses);
  }

  void apply(Trial trial) {
    for (Use use : trial.uses()) {
      if (use.isChanged()) {
        put(changed, use.key(), Optional.ofNullable(use.after()));
      }
    }
  }

  /** Makes what has been applied so far a part of the {@link #initialState}. */
  void beginScript() {
    changed.forEach((key, value) -> sizeBytes -= bytesOf(initial.put(key, value)));
    changed.clear();
  }

  /** Every entity that any call has used, as the script finds it. */
  List<Chunk> initialState() {
    Set<String> withPending =
        program.entityTypes().stream()
            .filter(EntityType::hasPending)
            .map(EntityType::name)
            .collect(toSet());
    Overlay overlay = new Overlay(_ -> null, PARTITIONER);
    PendingIndex pending = new PendingIndex(overlay);
    initial.forEach(
        (key, value) -> {
          value.ifPresent(bytes -> overlay.write(key, bytes));
          if (withPending.contains(key.typeName())) {
            pending.update(key, PendingSummary.in(null), PendingSummary.in(value.orElse(null)));
          }
        });
    pending.flush();
    Chunk.Packer packer = new Chunk.Packer();
    overlay.cut().forEach(packer::addHot);
    return packer.take();
  }

  private void put(Map<StateKey, Optional<byte[]>> map, StateKey key, Optional<byte[]> value) {
    sizeBytes += bytesOf(value) - bytesOf(map.put(key, value));
  }

  @SuppressWarnings({"NullOptional", "OptionalAssignedToNull"}) // It is what a map has returned.
  private static long bytesOf(Optional<byte[]> value) {
    return value == null ? 0 : BYTES_FOR_A_KEY + value.map(bytes -> bytes.length).orElse(0);
  }

  @Override
  public int worker() {
    return 0;
  }

  @Override
  public boolean isUnderBudget() {
    return true;
  }

  @Override
  public boolean sendsCallTo(EntityType type, String key) {
    return false;
  }

  @Override
  public UsedCell enter(EntityType type, String key) {
    StateKey name = new StateKey(type.name(), key);
    if (!fetchesAtOnce && isUnknown(name)) {
      missed = name;
    } else if (!cells.containsKey(name) && cells.size() < maxEntityCount) {
      UsedCell cell = new UsedCell(type, key);
      cell.before = valueOf(name).orElse(null);
      cell.entity = cell.before == null ? null : runner.decode(type, key, cell.before);
      cells.put(name, cell);
    }
    return cells.get(name);
  }

  @Override
  public Cell enterToCreate(EntityType type, String key) {
    UsedCell cell = enter(type, key);
    if (cell != null) {
      cell.isConstructed = true;
    }
    return cell;
  }

  @Override
  public void reenter(Cell cell) {}

  private Optional<byte[]> valueOf(StateKey key) {
    if (isUnknown(key)) {
      fetch(Set.of(key));
    }
    return changed.getOrDefault(key, initial.getOrDefault(key, Optional.empty()));
  }

  /** A key that holds the request's ID is new, which saves most calls a fetch. */
  private boolean isUnknown(StateKey key) {
    return !changed.containsKey(key) && !initial.containsKey(key) && !key.key().contains(requestId);
  }
}
