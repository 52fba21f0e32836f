package baton.server.rehearsal;

import baton.engine.state.StateKey;
import baton.review.differential.ArgumentGenerator;
import baton.server.rehearsal.CallPattern.Slot;
import baton.server.rehearsal.ScratchState.Trial;
import baton.server.rehearsal.ScratchState.Use;
import baton.server.worker.StateSampler;
import baton.steps.calls.Endpoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Finds patterns whose calls get far into their workflows, by trying them.
 *
 * <p>Most keys are declared as strings. But when a run asks for an entity by one of its own
 * strings, that shows which class the string is a key of. What the trials create is kept, so an
 * application with no entities yet gets some from its own workflows.
 */
final class PatternSearch {
  private static final List<Integer> SMALL_NUMBERS = List.of(0, 1, 1, 2, 3, 4);
  private static final List<Integer> LARGE_NUMBERS = List.of(10, 100, 1_000, 100_000);
  private static final int PATTERNS_OF_A_PATH = 3;
  private static final int MAX_RUNS_OF_A_PATTERN = 24;

  /** The sizes that are tried for a range of integers that select entities. */
  private static final List<Integer> RANGE_SIZES = List.of(1_000, 100, 10, 2);

  private static final int RUNS_OF_A_RANGE = 6;

  /** More changes than this make a call no likelier to be the busy one. */
  private static final int MAX_COUNTED_CHANGES = 5;

  /**
   * A pattern that has run.
   *
   * @param weight its share among others. Workflows that change several existing entities are the
   *     likeliest to be contended, and run the most code.
   */
  record Found(CallPattern pattern, int weight) {}

  private final ScratchState state;
  private final KeyPools pools;
  private final Random random;
  private final ArgumentGenerator arguments;
  private final Map<String, Integer> countsByPath = new HashMap<>();
  private final List<Found> generated = new ArrayList<>();

  PatternSearch(ScratchState state, KeyPools pools, Random random) {
    this.state = state;
    this.pools = pools;
    this.random = random;
    arguments = new Arguments(random);
  }

  /** A few for each path that {@link #tryAny} has seen a workflow take. */
  List<Found> generated() {
    return generated;
  }

  void tryAny(Endpoint workflow) {
    String key = workflow.isStatic() ? null : pools.freshText();
    String json = arguments.argumentsFor(workflow);
    CallPattern pattern =
        CallPattern.of(
            new ScriptedCall(
                workflow.owner().getSimpleName(), key, workflow.method().getName(), json));
    // A workflow that creates what it does not find would otherwise never find anything.
    for (int i = 0; i < pattern.slots().size(); i++) {
      if (pattern.slots().get(i) instanceof CallPattern.Fixed fixed && random.nextInt(3) == 0) {
        pattern = pattern.with(i, pools.anyKeyOr(fixed));
      }
    }
    fit(pattern)
        .filter(run -> countsByPath.merge(run.path(), 1, Integer::sum) <= PATTERNS_OF_A_PATH)
        .ifPresent(run -> generated.add(keep(widened(run))));
  }

  /** A pattern for calls like that one: with other keys if they commit too, and else as it is. */
  Optional<Found> tryLike(ScriptedCall model) {
    CallPattern exact = CallPattern.of(model);
    return fit(exact).filter(run -> run.trial.hasCommitted()).or(() -> run(exact)).map(this::keep);
  }

  /** Runs that very call, for what it stores. */
  void load(ScriptedCall call) {
    state.runLoading(call, pools.freshText()).ifPresent(this::apply);
  }

  private record Run(CallPattern pattern, List<String> texts, Trial trial) {
    String path() {
      return pattern.workflow()
          + trial.hasCommitted()
          + trial.uses().stream()
              .map(use -> use.key().typeName() + use.existed() + use.isChanged())
              .distinct()
              .toList();
    }
  }

  private Optional<Run> run(CallPattern pattern) {
    List<String> texts = pattern.textsBy(pools::textFor);
    return state
        .run(pattern.call(texts), pools.freshText())
        .map(trial -> new Run(pattern, texts, trial));
  }

  /** Runs the pattern and corrects its slots, until a run shows nothing more to correct. */
  private Optional<Run> fit(CallPattern pattern) {
    Optional<Run> latest = run(pattern);
    for (int count = 1; count < MAX_RUNS_OF_A_PATTERN && latest.isPresent(); count++) {
      CallPattern better = corrected(latest.get());
      if (better.slots().equals(latest.get().pattern.slots())) {
        break;
      }
      latest = run(better);
    }
    return latest;
  }

  private CallPattern corrected(Run run) {
    CallPattern pattern = run.pattern;
    List<Use> uses = run.trial.uses();
    String missingKey =
        run.trial.hasCommitted() || uses.isEmpty() || uses.getLast().existed()
            ? ""
            : uses.getLast().key().key();
    for (int i = 0; i < run.texts.size(); i++) {
      String text = run.texts.get(i);
      Slot slot = pattern.slots().get(i);
      Optional<Use> first = uses.stream().filter(use -> use.key().key().equals(text)).findFirst();
      if (slot instanceof CallPattern.Integers || text.isEmpty()) {
        continue;
      } else if (first.isPresent()) {
        pattern = pattern.with(i, slotFor(first.get(), slot));
      } else if (missingKey.contains(text)) {
        pattern = pattern.with(i, pools.anyKeyOr(slot)); // Such a key often has another in it.
      }
    }
    return pattern;
  }

  /** With a range for each integer that selects an entity, or all calls would meet there. */
  private Run widened(Run run) {
    CallPattern pattern = run.pattern;
    for (int i = 0; i < run.texts.size() && run.trial.hasCommitted(); i++) {
      if (pattern.slots().get(i) instanceof CallPattern.Integers(int value, int _)
          && selectsAnEntity(run, i, value + 1L)) {
        CallPattern narrow = pattern;
        int index = i;
        pattern =
            RANGE_SIZES.stream()
                .map(size -> narrow.with(index, new CallPattern.Integers(value, size)))
                .filter(this::alwaysCommits)
                .findFirst()
                .orElse(narrow);
      }
    }
    return new Run(pattern, run.texts, run.trial);
  }

  private boolean selectsAnEntity(Run run, int index, long otherValue) {
    List<String> texts = new ArrayList<>(run.texts);
    texts.set(index, Long.toString(otherValue));
    return state
        .run(run.pattern.call(texts), pools.freshText())
        .filter(other -> !existingKeysIn(other).equals(existingKeysIn(run.trial)))
        .isPresent();
  }

  private static List<StateKey> existingKeysIn(Trial trial) {
    return trial.uses().stream().filter(Use::existed).map(Use::key).toList();
  }

  private boolean alwaysCommits(CallPattern pattern) {
    return Stream.generate(() -> run(pattern))
        .limit(RUNS_OF_A_RANGE)
        .allMatch(run -> run.isPresent() && run.get().trial.hasCommitted());
  }

  private Slot slotFor(Use use, Slot present) {
    String typeName = use.key().typeName();
    if (use.isConstructed()) {
      return new CallPattern.Fresh();
    }
    return pools.keysOf(typeName).isEmpty() ? present : new CallPattern.KeyOf(typeName);
  }

  private void apply(Trial trial) {
    state.apply(trial);
    for (Use use : trial.uses()) {
      if (use.isChanged() && !use.existed()) {
        pools.add(new StateSampler.Keys(use.key().typeName(), 1, List.of(use.key().key())));
      }
    }
  }

  private Found keep(Run run) {
    apply(run.trial);
    long changeCount =
        run.trial.uses().stream().filter(use -> use.existed() && use.isChanged()).count();
    int counted = (int) Math.min(changeCount, MAX_COUNTED_CHANGES);
    return new Found(run.pattern, run.trial.hasCommitted() ? 4 + 8 * counted * counted : 1);
  }

  private final class Arguments extends ArgumentGenerator {
    Arguments(Random random) {
      super(random);
    }

    @Override
    protected String word() {
      return pools.freshText();
    }

    @Override
    protected int number() {
      return anyOf(random.nextInt(3) > 0 ? SMALL_NUMBERS : LARGE_NUMBERS);
    }

    @Override
    protected String text(boolean isLikelyAKey) {
      return word();
    }

    @Override
    protected String keyOf(String typeName) {
      return word();
    }
  }
}
