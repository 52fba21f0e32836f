package baton.benchmarks.study;

import baton.engine.batch.Submission;
import baton.engine.state.StateKey;
import baton.steps.Cell;
import baton.steps.EntityType;
import baton.steps.Facts;
import baton.steps.Host;
import baton.steps.Outcome;
import baton.steps.Program;
import baton.steps.Runner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Runs compiled transactions with every object at hand, and notes where each one went. */
final class SerialStore implements Host {
  /**
   * @param path the objects entered, in order
   * @param calls of entity methods and constructors
   */
  record Trace(List<Cell> path, Set<Cell> written, long calls) {}

  private final Map<StateKey, byte[]> stored;
  private final Map<StateKey, Cell> cells = new HashMap<>();
  private final Runner runner;
  private List<Cell> path;
  private Set<Cell> written;
  private Cell current;
  private int mark;

  SerialStore(Program program, Map<StateKey, byte[]> stored) {
    this.stored = stored;
    runner = program.newRunner(this);
  }

  /** The effects stay only if {@code keepsEffects} is set and the transaction commits. */
  Trace run(Submission.Call call, Facts facts, boolean keepsEffects) {
    path = new ArrayList<>();
    written = new HashSet<>();
    long callsBefore = runner.callCount();
    Outcome outcome = runner.start(runner.newParking(), facts, call.requestId(), call.call());
    reenter(null);
    if (!keepsEffects || outcome instanceof Outcome.Aborted) {
      runner.undo().revert(0, runner.undo().mark());
    }
    runner.undo().clear();
    Set<Cell> writes = outcome instanceof Outcome.Aborted ? Set.of() : written;
    return new Trace(path, writes, runner.callCount() - callsBefore);
  }

  @Override
  public int worker() {
    return 0;
  }

  @Override
  public Cell enter(EntityType type, String key) {
    Cell cell = cells.computeIfAbsent(new StateKey(type.name(), key), name -> load(type, name));
    reenter(cell);
    path.add(cell);
    return cell;
  }

  @Override
  public void reenter(Cell cell) {
    if (current != null && runner.undo().mark() > mark) {
      written.add(current);
    }
    current = cell;
    mark = runner.undo().mark();
  }

  private Cell load(EntityType type, StateKey name) {
    Cell cell = new Cell(type, name.key());
    byte[] state = stored.get(name);
    cell.entity = state == null ? null : runner.decode(type, name.key(), state);
    return cell;
  }
}
