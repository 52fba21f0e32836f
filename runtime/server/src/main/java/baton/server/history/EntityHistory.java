package baton.server.history;

import baton.abi.EntityType;
import baton.engine.batch.BatchPart;
import baton.engine.cluster.control.Snapshot;
import baton.engine.replay.CallsInOrder;
import baton.engine.state.StateKey;
import baton.server.archive.OrderedWork;
import baton.server.archive.Past;
import baton.steps.Facts;
import baton.steps.program.Program;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The requests that changed one entity. Those of a stretch are given out only once they are seen to
 * lead from one snapshot's value to the next one's.
 */
public final class EntityHistory {
  /** A stretch's entities take about this many times what its keys do, once they are decoded. */
  private static final int RUNNING_FACTOR = 4;

  /** A bound on the heap that a stored byte takes on its way to a line. */
  private static final int HEAP_BYTES_FOR_A_SHOWN_BYTE = 32;

  private final Past past;
  private final StateKey entity;
  private final Allowance allowance;
  private final Consumer<String> lines;
  private final Reach reach;
  private final Queue<Stretch> ahead;
  private final FollowedState state;
  private final OrderedWork runs;
  private long runningBytes;

  /** The changes since the last cut that has been handed over, or null before the first. */
  private Changes unchecked;

  private EntityHistory(
      Past past,
      StateKey entity,
      Allowance allowance,
      Consumer<String> lines,
      Selection selection,
      OrderedWork runs) {
    this.past = past;
    this.entity = entity;
    this.allowance = allowance;
    this.lines = lines;
    this.runs = runs;
    reach = selection.reach();
    ahead = new ArrayDeque<>(selection.stretches());
    state = new FollowedState(selection.partitioner(), allowance);
  }

  /** Gives a line of JSON for each, oldest first. It needs a {@code RunnerThread}. */
  public static Reach write(Past past, StateKey entity, Allowance allowance, Consumer<String> lines)
      throws IOException {
    Selection selection = Selection.of(past, batch -> batch.writesAny(entity::equals), allowance);
    Reach reach = selection.reach();
    if (selection.stretches().isEmpty()
        && typeOf(entity, past.programAt(reach.endPosition())).isEmpty()) {
      throw new HistoryRefused("The application has no entity class " + entity.typeName() + ".");
    }
    try (OrderedWork runs = allowance.newWork("history-run")) {
      new EntityHistory(past, entity, allowance, lines, selection, runs).write();
    }
    return reach;
  }

  private void write() throws IOException {
    List<Set<StateKey>> keys = new ArrayList<>(List.of(Set.of(entity)));
    ahead.forEach(stretch -> keys.add(stretch.keys()));
    state.follow(past, keys, Long.MAX_VALUE, this::cut);
    runs.finish();
    if (unchecked != null) {
      unchecked.giveOut(); // No snapshot has these yet.
    }
  }

  private void cut(Snapshot snapshot) {
    if (snapshot.position() < reach.position() || !past.isExactAt(snapshot)) {
      return;
    }
    byte[] stored = state.storedFormOf(entity);
    runs.then(() -> check(snapshot, stored));
    if (!ahead.isEmpty() && ahead.element().start().number() == snapshot.number()) {
      start(ahead.remove(), stored);
    }
  }

  /** Waits until the stretches that run at once fit in a quarter of the allowance. */
  private void start(Stretch stretch, byte[] stored) {
    long bytes = RUNNING_FACTOR * stretch.bytes();
    runningBytes += bytes;
    for (boolean isBusy = true; isBusy && runningBytes > allowance.maxBytes() / 4; ) {
      isBusy = runs.finishOldest();
    }
    Map<StateKey, byte[]> initial = state.storedFormsOf(stretch.keys());
    runs.submit(
        () -> {
          Changes changes = new Changes(stretch.start().position(), stored);
          Rerun.run(stretch, changes.program(), initial, changes, allowance);
          return changes;
        },
        changes -> {
          runningBytes -= bytes;
          unchecked = changes;
        });
  }

  private void check(Snapshot snapshot, byte[] stored) {
    if (unchecked != null) {
      if (!unchecked.leave(stored)) {
        throw new HistoryRefused(
            "The requests at positions %d to %d do not explain what became of %s."
                .formatted(unchecked.position, snapshot.position() - 1, entity));
      }
      unchecked.giveOut();
    }
    unchecked = new Changes(snapshot.position(), stored);
  }

  private static Optional<EntityType> typeOf(StateKey entity, Program program) {
    return program.declaredTypes().stream()
        .filter(type -> type.name().equals(entity.typeName()))
        .findAny();
  }

  /** What one stretch did to the entity. */
  private final class Changes implements Rerun.Observer {
    private final long position;
    private final List<String> found = new ArrayList<>();
    private final Allowance.Share memory = allowance.new Share();
    private byte[] stored;

    // Null until they are needed, since most stretches have no change.
    private Program program;
    private Program.StateWriter states;

    Changes(long position, byte[] stored) {
      this.position = position;
      this.stored = stored;
    }

    Program program() {
      if (program == null) {
        program = past.programAt(position);
      }
      return program;
    }

    @Override
    public Predicate<StateKey> watchedIn(BatchPart.LoggedCall call) {
      return entity::equals;
    }

    @Override
    public void ran(Facts facts, BatchPart.LoggedCall call, CallsInOrder.Result result) {
      for (CallsInOrder.Touch touch : result.touched()) {
        if (!Arrays.equals(touch.before(), touch.after())) {
          states = states == null ? program.newStateWriter() : states;
          try (Allowance.Share _ = roomToShow(touch.before(), touch.after())) {
            found.add(RequestJson.of(program, states, facts, call.call(), result));
          }
          memory.add(2L * found.getLast().length());
          stored = touch.after();
        }
      }
    }

    /** One value may have several stored forms, so what counts is the fields that are shown. */
    boolean leave(byte[] expected) {
      if (Arrays.equals(stored, expected)) {
        return true;
      }
      Program.StateWriter own = program().newStateWriter();
      try (Allowance.Share _ = roomToShow(stored, expected)) {
        return typeOf(entity, program)
            .filter(
                type ->
                    RequestJson.fieldsOf(own, type, entity.key(), stored)
                        .equals(RequestJson.fieldsOf(own, type, entity.key(), expected)))
            .isPresent();
      }
    }

    void giveOut() {
      found.forEach(lines);
      memory.close();
    }

    private Allowance.Share roomToShow(byte[] first, byte[] second) {
      long bytes = (first == null ? 0L : first.length) + (second == null ? 0 : second.length);
      Allowance.Share room = allowance.new Share();
      room.add(HEAP_BYTES_FOR_A_SHOWN_BYTE * bytes);
      return room;
    }
  }
}
