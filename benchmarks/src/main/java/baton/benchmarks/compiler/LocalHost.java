package baton.benchmarks.compiler;

import baton.abi.Cell;
import baton.abi.EntityType;
import baton.abi.values.RunnerThread;
import baton.steps.Facts;
import baton.steps.Host;
import baton.steps.Limits;
import baton.steps.Outcome;
import baton.steps.Runner;
import baton.steps.Undo;
import baton.steps.program.Program;
import baton.testkit.Call;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The simplest {@link Host}, for timing compiled code alone: every entity is local, in a hash table
 * like the plain run's.
 */
final class LocalHost implements Host {
  private final Program program;
  private final List<Map<String, Cell>> cellsByType;
  private final Runner runner;
  private final Runner.Parking parking;
  private Consumer<Cell> listener;
  private long position;

  LocalHost(Program program, List<Call> setup) {
    this.program = program;
    this.cellsByType =
        program.entityTypes().stream().<Map<String, Cell>>map(_ -> new HashMap<>()).toList();
    this.runner = program.newRunner(this);
    this.parking = runner.newParking();
    for (Call call : setup) {
      commit("setup", encode(call));
      undo().clear();
    }
  }

  /** The engine runs visits on such a thread, where compiled code finds its context quickest. */
  static long onRunnerThread(LongSupplier task) {
    return CompletableFuture.supplyAsync(
            task::getAsLong, body -> new RunnerThread("measured", body).start())
        .join();
  }

  byte[] encode(Call call) {
    return program
        .catalogue()
        .encode(call.className(), call.key(), call.method(), call.argumentsJson());
  }

  /** Returns the result's JSON. */
  byte[] commit(String requestId, byte[] call) {
    Outcome outcome =
        runner.start(parking, new Facts(++position, 0, 1, 2, Limits.DEFAULT), requestId, call);
    if (outcome instanceof Outcome.Committed committed) {
      return committed.resultJson();
    }
    throw new IllegalStateException("expected a commit, not " + outcome);
  }

  /** Runs a call to its end, and returns whether it committed. */
  boolean run(String requestId, byte[] call) {
    Facts facts = new Facts(++position, 0, 1, position, Limits.DEFAULT);
    boolean isAborted = runner.start(parking, facts, requestId, call) instanceof Outcome.Aborted;
    if (isAborted) {
      undo().revert(0, undo().savepoint());
    }
    undo().clear();
    return !isAborted;
  }

  void onEntering(Consumer<Cell> listener) {
    this.listener = listener;
  }

  Runner runner() {
    return runner;
  }

  /** The cell with a name such as {@code Wallet/w1}. */
  Cell cell(String name) {
    return cellsByType.stream()
        .flatMap(cells -> cells.values().stream())
        .filter(cell -> cell.toString().equals(name))
        .findFirst()
        .orElseThrow();
  }

  Undo undo() {
    return runner.undo();
  }

  @Override
  public int worker() {
    return 0;
  }

  @Override
  public Cell enter(EntityType type, String key) {
    Map<String, Cell> cells = cellsByType.get(type.number());
    Cell cell = cells.get(key);
    if (cell == null) {
      cell = new Cell(type, key);
      cells.put(key, cell);
    }
    if (listener != null) {
      listener.accept(cell);
    }
    return cell;
  }

  @Override
  public void reenter(Cell cell) {}
}
