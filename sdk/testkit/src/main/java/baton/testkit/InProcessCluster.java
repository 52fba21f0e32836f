package baton.testkit;

import baton.abi.EntityType;
import baton.steps.Outcome;
import baton.steps.program.Program;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** The workers, where each name lives, and the stored form of every committed entity. */
final class InProcessCluster {
  private final Program program;
  private final Mode mode;
  private final Map<Integer, InProcessWorker> workers = new HashMap<>();
  private final Map<EntityName, Integer> homes = new HashMap<>();
  private final Set<InProcessWorker> visited = new LinkedHashSet<>();
  private final Map<EntityName, byte[]> stored = new HashMap<>();
  private final Map<EntityName, byte[]> storedBefore = new HashMap<>();

  InProcessCluster(Program program, Mode mode) {
    this.program = program;
    this.mode = mode;
  }

  /** The same stored entities, under another version. Each version numbers its own classes. */
  InProcessCluster handedTo(Program next) {
    InProcessCluster successor = new InProcessCluster(next, mode);
    Map<String, EntityType> types = new HashMap<>();
    next.entityTypes().forEach(type -> types.put(type.name(), type));
    stored.forEach(
        (name, state) ->
            successor.stored.put(new EntityName(types.get(name.type().name()), name.key()), state));
    return successor;
  }

  /** Names are dealt out in the order of their first use. Worker 0 gets one last. */
  int home(EntityName name) {
    return homes.computeIfAbsent(name, _ -> (homes.size() + 1) % mode.workers);
  }

  InProcessWorker worker(int number) {
    return workers.computeIfAbsent(number, _ -> new InProcessWorker(number, program, this));
  }

  Map<EntityName, byte[]> stored() {
    return stored;
  }

  /** The version before the stored one, or null if the entity was absent then. */
  byte[] storedBefore(EntityName name) {
    return storedBefore.get(name);
  }

  Visit firstVisit() {
    return new Visit(worker(0), null);
  }

  /** Where the transaction goes on, or null if it does not. */
  Visit next(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Call call ->
          new Visit(worker(home(new EntityName(call.type(), call.key()))), call.message());
      case Outcome.Return answer -> new Visit(worker(answer.worker()), answer.message());
      case Outcome.Committed _, Outcome.Aborted _, Outcome.Stranded _ -> null;
    };
  }

  Outcome run(EncodedRequest transaction, Visit visit) {
    return run(transaction, visit, null);
  }

  /** Entities that the transaction has not entered yet appear in their pretended state, if any. */
  Outcome run(EncodedRequest transaction, Visit visit, Function<EntityName, byte[]> pretended) {
    visited.add(visit.worker());
    return visit.worker().visit(transaction, visit.message(), pretended);
  }

  /**
   * The stored form of what the running transaction has changed so far, or null if it is absent.
   */
  Map<EntityName, byte[]> changes() {
    Map<EntityName, byte[]> changes = new HashMap<>();
    visited.forEach(worker -> changes.putAll(worker.changes()));
    return changes;
  }

  void rewind() {
    visited.forEach(InProcessWorker::rewind);
  }

  void finish(boolean commits) {
    if (commits) {
      changes()
          .forEach(
              (name, state) ->
                  storedBefore.put(
                      name, state == null ? stored.remove(name) : stored.put(name, state)));
    } else {
      rewind();
    }
    visited.forEach(worker -> worker.finish(mode.reloads));
    visited.clear();
  }
}
