package baton.conformance.steps;

import baton.abi.Cell;
import baton.abi.EntityType;
import baton.compiler.Compiler;
import baton.compiler.application.ApplicationReader;
import baton.steps.Facts;
import baton.steps.Host;
import baton.steps.Limits;
import baton.steps.Outcome;
import baton.steps.Runner;
import baton.steps.program.Program;
import baton.steps.run.Programs;
import baton.testkit.Call;
import baton.testkit.Reply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Gives every entity a worker of its own, and remembers the last request's messages. */
final class WorkerPerEntity {
  private static final String REQUEST_ID = "123e4567-e89b-12d3-a456-426614174000";
  private static final String IMPORTS = "import baton.*; import java.util.*;";

  private final Program program;
  private final List<Worker> workers = new ArrayList<>();
  private final Map<String, Worker> homes = new HashMap<>();
  private final List<Outcome> hops = new ArrayList<>();
  private Facts facts;
  private long position;

  WorkerPerEntity(Program program) {
    this.program = program;
    workers.add(new Worker(0, null));
  }

  static WorkerPerEntity of(String source) {
    return new WorkerPerEntity(Programs.load(compile(source)));
  }

  static byte[] compile(String source) {
    return Compiler.compile(ApplicationReader.fromSources(IMPORTS + source));
  }

  /** Aborted requests are not undone. */
  Reply run(String call) {
    Outcome outcome = start(call);
    while (outcome instanceof Outcome.Call || outcome instanceof Outcome.Return) {
      hops.add(outcome);
      outcome = deliver(outcome);
    }
    return outcome instanceof Outcome.Committed committed
        ? Reply.of(true, committed.resultJson())
        : Reply.of(false, ((Outcome.Aborted) outcome).errorJson());
  }

  Outcome start(String text) {
    Call call = Call.parse(text);
    hops.clear();
    for (Worker worker : workers) {
      worker.parking.clear();
      worker.runner.undo().clear();
    }
    facts = new Facts(++position, 0, 1, 2, Limits.DEFAULT);
    byte[] bytes =
        program
            .catalogue()
            .encode(call.className(), call.key(), call.method(), call.argumentsJson());
    return workers.getFirst().runner.start(workers.getFirst().parking, facts, REQUEST_ID, bytes);
  }

  Outcome deliver(Outcome hop) {
    Worker worker =
        hop instanceof Outcome.Call call
            ? home(call.type(), call.key())
            : workers.get(((Outcome.Return) hop).worker());
    return worker.runner.resume(worker.parking, facts, message(hop));
  }

  /** Each hop's destination: an entity's name, or "back" for an answer to parked frames. */
  List<String> route() {
    return hops.stream()
        .map(
            hop ->
                hop instanceof Outcome.Call call ? call.type().name() + "/" + call.key() : "back")
        .toList();
  }

  int largestMessageBytes() {
    return hops.stream().mapToInt(hop -> message(hop).length).max().orElse(0);
  }

  private static byte[] message(Outcome hop) {
    return hop instanceof Outcome.Call call ? call.message() : ((Outcome.Return) hop).message();
  }

  private Worker home(EntityType type, String key) {
    return homes.computeIfAbsent(
        type.name() + "/" + key,
        _ -> {
          workers.add(new Worker(workers.size(), new Cell(type, key)));
          return workers.getLast();
        });
  }

  private final class Worker implements Host {
    final int number;
    final Cell cell;
    final Runner runner = program.newRunner(this);
    final Runner.Parking parking = runner.newParking();

    Worker(int number, Cell cell) {
      this.number = number;
      this.cell = cell;
    }

    @Override
    public int worker() {
      return number;
    }

    @Override
    public Cell enter(EntityType type, String key) {
      return home(type, key) == this ? cell : null;
    }

    @Override
    public void reenter(Cell earlier) {}
  }
}
