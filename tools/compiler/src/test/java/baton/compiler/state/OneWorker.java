package baton.compiler.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import baton.Entity;
import baton.abi.Cell;
import baton.abi.EntityType;
import baton.compiler.Compiler;
import baton.compiler.application.ApplicationReader;
import baton.steps.Facts;
import baton.steps.Host;
import baton.steps.Limits;
import baton.steps.Outcome;
import baton.steps.Runner;
import baton.steps.calls.ResultDetails;
import baton.steps.program.Program;
import baton.steps.run.Programs;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Runs a compiled program with every entity local, over stored state that a test can carry on. */
final class OneWorker implements Host {
  private static final String IMPORTS = "package shop; import baton.*; import java.util.*; ";

  private final Program program;
  private final Runner runner;
  private final Map<String, Cell> cells = new HashMap<>();
  private final Map<String, byte[]> stored;
  private long position;

  Limits limits = Limits.DEFAULT;
  String requestId = "request";
  long timeMillis;

  /** The journal entries that the last transaction made. */
  int entries;

  OneWorker(Program program, Map<String, byte[]> stored) {
    this.program = program;
    this.stored = new TreeMap<>(stored);
    runner = program.newRunner(this);
  }

  /** The source declares a public class {@code Main}, and whatever else it needs. */
  static Program compile(String source) {
    return Programs.load(jarOf(source));
  }

  static byte[] jarOf(String source) {
    return Compiler.compile(
        ApplicationReader.fromSources(Map.of("shop/Main.java", IMPORTS + source)));
  }

  /** Runs a workflow of {@code Main}, and returns the JSON of its result or its error. */
  String run(String method, String argumentsJson) {
    return run(program.catalogue().encode("Main", null, method, argumentsJson));
  }

  String run(byte[] call) {
    Facts facts = new Facts(++position, timeMillis, 1, 2, limits);
    Outcome outcome = runner.start(runner.newParking(), facts, requestId, call);
    entries = runner.undo().savepoint();
    if (outcome instanceof Outcome.Aborted) {
      runner.undo().revert(0, entries);
    }
    runner.undo().clear();
    return outcome instanceof Outcome.Aborted aborted
        ? new String(aborted.errorJson(), UTF_8)
        : ResultDetails.withoutDescription(
            new String(((Outcome.Committed) outcome).resultJson(), UTF_8));
  }

  /** The turns and the allocated bytes of the last transaction, which count against its limits. */
  List<Long> charges() {
    return List.of(runner.usage().turns(), runner.usage().allocatedBytes());
  }

  /** The state that the last transaction decoded or searched. */
  long walkedBytes() {
    return runner.usage().walkedBytes();
  }

  /** The estimate for the entity that was last encoded or decoded. */
  long lastHeapBytes() {
    return runner.lastHeapBytes();
  }

  /** Stores one entity and forgets it, as a host does. Returns the instance that had its state. */
  Entity evict(String name) {
    Entity entity = cells.remove(name).entity;
    stored.put(name, runner.encode(entity));
    return entity;
  }

  /** Encodes every live entity and forgets it. */
  Map<String, byte[]> store() {
    cells.values().stream()
        .filter(cell -> cell.entity != null)
        .forEach(cell -> stored.put(cell.toString(), runner.encode(cell.entity)));
    cells.values().stream()
        .filter(cell -> cell.entity == null)
        .map(Cell::toString)
        .forEach(stored::remove);
    cells.clear();
    return stored;
  }

  @Override
  public int worker() {
    return 0;
  }

  @Override
  public Cell enter(EntityType type, String key) {
    return cells.computeIfAbsent(
        type.name() + "/" + key,
        name -> {
          Cell cell = new Cell(type, key);
          cell.entity =
              stored.containsKey(name) ? runner.decode(type, key, stored.get(name)) : null;
          return cell;
        });
  }

  @Override
  public void reenter(Cell cell) {}
}
