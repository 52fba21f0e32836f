package baton.review.differential;

import static java.nio.charset.StandardCharsets.UTF_8;

import baton.Abort;
import baton.AlreadyExists;
import baton.Entity;
import baton.abi.Cell;
import baton.abi.EntityType;
import baton.steps.Facts;
import baton.steps.Host;
import baton.steps.Limits;
import baton.steps.Outcome;
import baton.steps.Runner;
import baton.steps.calls.BadCall;
import baton.steps.calls.ResultDetails;
import baton.steps.program.Program;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** Runs one version on entities that exist only in memory. No effect or timer leaves it. */
final class ScratchHost implements Host {
  static final int MAX_STATE_BYTES = 1 << 18;

  /** Far below the usual ones, so that no workflow can hold up its own repair. */
  private static final Limits LIMITS = new Limits(200, 200, 200_000, 1 << 20, 2 * MAX_STATE_BYTES);

  private static final int MAX_ENTITIES = 500;

  record EntityName(String type, String key) {}

  /**
   * @param visited the stored form that the call leaves each entity with, or null if there is none
   * @param work its loop turns, and the bytes that it allocated, decoded or stored
   */
  record Result(
      boolean hasCommitted,
      String json,
      boolean exceededLimit,
      Map<EntityName, byte[]> visited,
      long work) {
    boolean hasReplyOf(Result other) {
      return hasCommitted == other.hasCommitted && withoutMessage().equals(other.withoutMessage());
    }

    boolean isAlreadyExists() {
      return !hasCommitted && withoutMessage().contains(AlreadyExists.class.getName());
    }

    /** An error's type comes first. Its message may name the very place that has moved. */
    private String withoutMessage() {
      return hasCommitted ? json : json.split(",", 2)[0];
    }

    /** A call may take only half of the room that is left, so that small ones go on for longer. */
    boolean fitsIn(Map<EntityName, byte[]> state) {
      long newCount = visited.keySet().stream().filter(name -> !state.containsKey(name)).count();
      return state.size() + 2 * newCount <= MAX_ENTITIES;
    }

    boolean changes(Map<EntityName, byte[]> state) {
      return visited.keySet().stream()
          .anyMatch(name -> !Arrays.equals(visited.get(name), state.get(name)));
    }

    void applyTo(Map<EntityName, byte[]> state) {
      visited.forEach((name, form) -> state.compute(name, (_, _) -> form));
    }
  }

  private final Program program;
  private final Runner runner;
  private final Map<String, EntityType> types = new HashMap<>();
  private final Map<EntityName, Cell> cells = new LinkedHashMap<>();
  private Map<EntityName, byte[]> state = Map.of();

  ScratchHost(Program program) {
    this.program = program;
    runner = program.newRunner(this);
    program.entityTypes().forEach(type -> types.put(type.name(), type));
  }

  /** Leaves the state as it is. */
  Result run(GeneratedCall call, Map<EntityName, byte[]> state) {
    byte[] encoded;
    try {
      encoded = call.encodeFor(program.catalogue());
    } catch (BadCall misfit) {
      return new Result(false, "", false, Map.of(), 0);
    }
    this.state = state;
    cells.clear();
    Facts facts = new Facts(1, call.timeMillis(), 1, 2, LIMITS);
    Outcome outcome = runner.start(runner.newParking(), facts, call.requestId(), encoded);
    runner.undo().clear();
    Map<EntityName, byte[]> visited = new LinkedHashMap<>();
    if (outcome instanceof Outcome.Committed committed) {
      cells.forEach(
          (name, cell) ->
              visited.put(name, cell.entity == null ? null : runner.encode(cell.entity)));
      return new Result(
          true,
          ResultDetails.withoutDescription(new String(committed.resultJson(), UTF_8)),
          false,
          visited,
          workFor(visited));
    }
    cells.keySet().forEach(name -> visited.put(name, state.get(name)));
    String error = new String(((Outcome.Aborted) outcome).errorJson(), UTF_8);
    return new Result(false, error, runner.usage().exceededLimit(), visited, workFor(visited));
  }

  private long workFor(Map<EntityName, byte[]> visited) {
    Runner.Usage usage = runner.usage();
    long storedBytes =
        visited.values().stream().mapToLong(form -> form == null ? 0 : form.length).sum();
    // A charge that passes a limit is refused, so that work was never done.
    return Math.min(usage.turns(), LIMITS.loopTurns())
        + Math.min(usage.allocatedBytes(), LIMITS.allocatedBytes())
        + usage.walkedBytes()
        + storedBytes;
  }

  boolean canRead(EntityName name, byte[] form) {
    try {
      return types.containsKey(name.type()) && decode(name, form) != null;
    } catch (RuntimeException | Abort unreadable) {
      return false;
    }
  }

  Entity decode(EntityName name, byte[] form) {
    return runner.decode(types.get(name.type()), name.key(), form);
  }

  byte[] encode(Entity entity) {
    return runner.encode(entity);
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
  public Cell enter(EntityType type, String key) {
    return cells.computeIfAbsent(
        new EntityName(type.name(), key),
        name -> {
          Cell cell = new Cell(type, key);
          cell.entity = state.containsKey(name) ? decode(name, state.get(name)) : null;
          return cell;
        });
  }

  @Override
  public void reenter(Cell cell) {}
}
