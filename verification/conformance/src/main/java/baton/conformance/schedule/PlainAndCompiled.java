package baton.conformance.schedule;

import baton.Entity;
import baton.abi.Cell;
import baton.abi.EntityType;
import baton.compiler.application.Application;
import baton.compiler.application.ApplicationReader;
import baton.conformance.corpus.Resources;
import baton.engine.batch.Submission;
import baton.engine.pending.PendingIndex;
import baton.engine.pending.TimeIndex;
import baton.engine.state.Overlay;
import baton.engine.state.Partitioner;
import baton.engine.state.StateKey;
import baton.steps.Host;
import baton.steps.PendingSummary;
import baton.steps.Runner;
import baton.steps.calls.HiddenIndex;
import baton.steps.program.Program;
import baton.testkit.Call;
import baton.testkit.PlainApplication;
import baton.testkit.Testkit;
import baton.testkit.state.IndexText;
import baton.testkit.state.StateText;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** One application, both as it was written and compiled. */
public record PlainAndCompiled(PlainApplication plain, Program program) {
  private static final Map<String, PlainAndCompiled> EXAMPLES = new ConcurrentHashMap<>();

  private static final class Nowhere implements Host {
    @Override
    public int worker() {
      return 0;
    }

    @Override
    public Cell enter(EntityType type, String key) {
      throw new AssertionError("decoding entered " + type.name() + "/" + key);
    }

    @Override
    public void reenter(Cell cell) {}
  }

  public static PlainAndCompiled of(Application application) {
    PlainApplication plain = new PlainApplication(application);
    return new PlainAndCompiled(plain, Testkit.compile(application));
  }

  /** An application that is one source file among the resources. */
  static PlainAndCompiled resource(String path) {
    return of(ApplicationReader.fromSources(Resources.text(path)));
  }

  /** An application under {@code examples/}, compiled once. */
  public static PlainAndCompiled example(String name) {
    Path sources = Path.of(System.getProperty("baton.home"), "examples", name, "src/main/java");
    return EXAMPLES.computeIfAbsent(name, _ -> of(ApplicationReader.read(sources)));
  }

  public Submission.Call submission(String requestId, Call call) {
    byte[] bytes =
        program
            .catalogue()
            .encode(call.className(), call.key(), call.method(), call.argumentsJson());
    return program.catalogue().isRead(bytes)
        ? Submission.Call.read(bytes)
        : new Submission.Call(requestId, bytes);
  }

  /** The stored entities, in the form that the uncompiled run gives its own. */
  public SortedMap<String, String> describe(Map<StateKey, byte[]> stored) {
    Map<String, EntityType> types =
        program.entityTypes().stream().collect(Collectors.toMap(EntityType::name, type -> type));
    Runner runner = program.newRunner(new Nowhere());
    SortedMap<String, String> state = new TreeMap<>();
    List<Entity> nodes = new ArrayList<>();
    stored.forEach(
        (name, bytes) -> {
          if (HiddenIndex.isNode(name.typeName())) {
            nodes.add(runner.decode(types.get(name.typeName()), name.key(), bytes));
          } else if (name.isEntity()) {
            EntityType type = types.get(name.typeName());
            state.put(
                name.toString(),
                program.inspect(() -> StateText.of(runner.decode(type, name.key(), bytes))));
          }
        });
    state.putAll(program.inspect(() -> IndexText.ofNodes(nodes)));
    requireExactIndex(stored);
    return state;
  }

  /** Whether that entity's class has timers or effects. */
  public boolean hasPending(String entity) {
    return program.entityTypes().stream()
        .anyMatch(type -> type.hasPending() && entity.startsWith(type.name() + "/"));
  }

  /**
   * The index must list exactly the entities' timers and effects, and leave nothing else behind.
   */
  private static void requireExactIndex(Map<StateKey, byte[]> stored) {
    PendingIndex index =
        new PendingIndex(new Overlay(key -> stored.get(StateKey.decode(key)), Partitioner.UNKEYED));
    List<String> expected = new ArrayList<>();
    Set<Integer> partitions = new HashSet<>();
    stored.forEach(
        (name, bytes) -> {
          PendingSummary summary =
              name.isEntity() ? PendingSummary.in(bytes) : PendingSummary.NOTHING;
          if (summary.dueMillis() != PendingSummary.NONE) {
            expected.add(name + " wakes at " + summary.dueMillis());
          }
          if (summary.oldestSendMillis() != PendingSummary.NONE) {
            expected.add(name + " sent at " + summary.oldestSendMillis());
          }
          if (name.isIndex()) {
            partitions.add(Partitioner.UNKEYED.partitionOf(name.key()));
          }
        });
    List<String> listed = new ArrayList<>();
    for (int partition : partitions) {
      int before = listed.size();
      list(index.timers(), partition, " wakes at ", listed);
      list(index.senders(), partition, " sent at ", listed);
      if (listed.size() == before) {
        throw new AssertionError("an empty index is stored in partition " + partition);
      }
    }
    if (!listed.stream().sorted().toList().equals(expected.stream().sorted().toList())) {
      throw new AssertionError("the index has " + listed + " instead of " + expected);
    }
  }

  private static void list(TimeIndex index, int partition, String what, List<String> into) {
    for (long rank = 0; rank != TimeIndex.END; ) {
      rank =
          index.scan(
              partition, rank, TimeIndex.END, (name, millis) -> into.add(name + what + millis));
    }
  }
}
