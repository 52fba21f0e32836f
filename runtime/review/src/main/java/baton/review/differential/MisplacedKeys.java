package baton.review.differential;

import baton.Entity;
import baton.abi.run.CompiledProgram;
import baton.abi.run.Sandbox;
import baton.review.differential.ScratchHost.EntityName;
import baton.review.differential.ScratchHost.Result;
import baton.review.upgrade.AcceptedLosses;
import baton.review.upgrade.LargeInitialValues;
import baton.review.upgrade.StoredFormCheck;
import baton.review.upgrade.StoredPaths;
import baton.steps.Limits;
import baton.steps.UnreadableState;
import baton.steps.calls.Endpoint;
import baton.steps.program.Program;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Objects to a deploy whose code looks for keys where the old code did not put them, whatever the
 * structure. Both versions build a state from the same generated calls. It takes three facts:
 *
 * <ul>
 *   <li>The two states hold the same values in the fields that both versions have, but in other
 *       places. So a new field, or a number from a new formula, is never the reason.
 *   <li>A workflow nearly always answers alike under each version on its own state, and otherwise
 *       under the new one on the old state. So the difference is not what the edit meant.
 *   <li>It still does so once the entities' new fields are filled, as {@code baton each} may do.
 * </ul>
 *
 * <p>Made-up arguments do not get past a check of their format, nor to code that only a large
 * structure needs. So further histories have stored keys as arguments, or begin with stored
 * entities. The calls are seeded, so the same jars and state always get the same verdict.
 */
public final class MisplacedKeys {
  private static final String CONSENT = ".keyPlacement";

  /** Each of these already says that stored keys may be out of place. */
  private static final Pattern OTHER_CONSENTS =
      Pattern.compile(".*\\.(search|binarySearch|compareTo|equals|hashCode)");

  /** The histories take them in turn. */
  private static final List<Duration> LONGEST_PAUSES =
      List.of(Duration.ZERO, Duration.ofDays(30), Duration.ofMinutes(10), Duration.ZERO);

  private static final int WRITES_FOR_A_WORKFLOW = 12;
  private static final int QUERIES_FOR_A_WORKFLOW = 32;
  private static final int MAX_CALLS_IN_A_PHASE = 1_000;

  /**
   * Keys that collide make the two versions differ now and then, though the edit did not mean it.
   */
  private static final long MISSES_FOR_A_DIFFERENCE = 32;

  private static final int VALUES_OF_AN_ENTITY = 200;
  private static final int MAX_PLACES = 50_000;
  private static final int MAX_OVERRUNS_FOR_A_WORKFLOW = 16;

  /** Each workflow gets an equal share, so that a costly one does not crowd out the others. */
  private static final long MAX_WORK_IN_A_PHASE = 32 << 20;

  /** Where a string or a primitive is stored. */
  private record Place(String entityKey, long path, Object value) {
    Stream<Place> arguments(ArgumentPool pool) {
      return pool.argumentsIn(value).stream().map(each -> new Place(entityKey, path, each));
    }
  }

  /** How some calls are generated, and the state that they begin with. */
  private record History(
      int seed,
      int callsForAWorkflow,
      Duration longestPause,
      ArgumentPool pool,
      Map<EntityName, byte[]> start) {
    static History numbered(int number, ArgumentPool pool, Map<EntityName, byte[]> start) {
      int turn = (number - 1) % LONGEST_PAUSES.size();
      return new History(
          number, (turn + 1) * WRITES_FOR_A_WORKFLOW, LONGEST_PAUSES.get(turn), pool, start);
    }
  }

  /** The states that the two versions make of the same calls. */
  private record States(Map<EntityName, byte[]> old, Map<EntityName, byte[]> next) {
    /** Without the stored entities that no call has visited, whose one form is in both. */
    States visited() {
      States visited = new States(new LinkedHashMap<>(old), new LinkedHashMap<>(next));
      visited.old.keySet().removeIf(name -> old.get(name) == next.get(name));
      visited.next.keySet().removeIf(name -> old.get(name) == next.get(name));
      return visited;
    }
  }

  private record Miss(String typeName, GeneratedCall call, String expected, String actual) {
    String sentence() {
      return "The new code keeps the keys of a %s in other places, and would miss stored ones. In a trial, %s gave %.200s under either version alone, but %.200s under the new one on what the old one had stored. Leave the old code as it was, and fill a new field. If nothing stored depends on the change, deploy with --drop %1$s%s."
          .formatted(typeName, call, expected, actual, CONSENT);
    }
  }

  private final Program oldProgram;
  private final Program nextProgram;
  private final ScratchHost old;
  private final ScratchHost next;
  private final StoredPaths paths;
  private final Map<Endpoint, Integer> overrunCounts = new HashMap<>();
  private final Map<Endpoint, Long> workInPhase = new HashMap<>();

  /** How often each workflow has answered differently even with each version on its own state. */
  private final Map<Endpoint, Integer> differenceCounts = new HashMap<>();

  private final List<History> tried = new ArrayList<>();
  private final List<Miss> misses = new ArrayList<>();

  /** Many histories together get no more than the first few. */
  private long maxWorkInPhase;

  /** Both programs must be private copies, since each notes the kinds that the trial stores. */
  public MisplacedKeys(Program old, Program reviewed, StoredPaths paths) {
    oldProgram = old;
    nextProgram = reviewed;
    this.old = new ScratchHost(old);
    next = new ScratchHost(reviewed);
    this.paths = paths;
  }

  /** A sentence for each class of entities whose keys would be missed. */
  public List<String> obstacles(AcceptedLosses consent, Consumer<StoredSample> sampler) {
    if (consent.dropped().stream().anyMatch(OTHER_CONSENTS.asMatchPredicate())) {
      return List.of();
    }
    List<String> obstacles = obstaclesIn(madeUpFrom(Map.of()), consent);
    if (!obstacles.isEmpty()) {
      return obstacles;
    }
    StoredSample sample = new StoredSample();
    sampler.accept(sample);
    Map<EntityName, byte[]> stored = sample.state();
    if (stored.isEmpty()) {
      return List.of();
    }
    obstacles = obstaclesIn(withKeysOf(ArgumentPool.of(readableValuesIn(stored))), consent);
    // These come last, since a missed stored key makes a workflow look edited.
    return obstacles.isEmpty() ? obstaclesIn(madeUpFrom(stored), consent) : obstacles;
  }

  private static List<History> madeUpFrom(Map<EntityName, byte[]> start) {
    return IntStream.rangeClosed(1, LONGEST_PAUSES.size())
        .mapToObj(number -> History.numbered(number, ArgumentPool.MADE_UP, start))
        .toList();
  }

  private static List<History> withKeysOf(List<ArgumentPool> pools) {
    int count = pools.isEmpty() ? 0 : Math.max(pools.size(), 2 * LONGEST_PAUSES.size());
    return IntStream.range(0, count)
        .mapToObj(i -> History.numbered(i + 1, pools.get(i % pools.size()), Map.of()))
        .toList();
  }

  /**
   * It removes the forms that either version cannot read, or that new fields would swell. A search
   * of the state judges those.
   */
  private List<Object> readableValuesIn(Map<EntityName, byte[]> stored) {
    LargeInitialValues large =
        LargeInitialValues.fromBytes(nextProgram.resource(LargeInitialValues.RESOURCE));
    Sandbox before = ((CompiledProgram) oldProgram).newSandbox();
    List<Object> values = new ArrayList<>();
    for (EntityName name : List.copyOf(stored.keySet())) {
      byte[] form = stored.get(name);
      if (!old.canRead(name, form)
          || large
              .obstacleIn(before, ScratchHost.MAX_STATE_BYTES, name.type(), name.key(), form)
              .isPresent()
          || !next.canRead(name, form)) {
        stored.remove(name);
      } else if (paths.covers(name.type())) {
        values.add(name.key());
        List<StoredPaths.Part> leaves = paths.leavesOf(next.decode(name, form));
        ArgumentPool.spreadOver(leaves, VALUES_OF_AN_ENTITY)
            .forEach(leaf -> values.add(leaf.value()));
      }
    }
    return values;
  }

  private List<String> obstaclesIn(List<History> histories, AcceptedLosses consent) {
    tried.addAll(histories);
    maxWorkInPhase = MAX_WORK_IN_A_PHASE * LONGEST_PAUSES.size() / Math.max(1, histories.size());
    misses.clear();
    histories.forEach(history -> tryHistory(history, consent, false));
    if (!misses.isEmpty()) {
      // Any history may show that the edit was meant to change that workflow's answers.
      misses.clear();
      differenceCounts.clear();
      tried.forEach(history -> tryHistory(history, consent, true));
    }
    Map<Endpoint, Long> missCounts =
        misses.stream()
            .collect(Collectors.groupingBy(miss -> miss.call.workflow(), Collectors.counting()));
    Map<String, String> byType = new TreeMap<>();
    for (Miss miss : misses) {
      Endpoint workflow = miss.call.workflow();
      if (missCounts.get(workflow)
          > MISSES_FOR_A_DIFFERENCE * differenceCounts.getOrDefault(workflow, 0)) {
        byType.putIfAbsent(miss.typeName, miss.sentence());
      }
    }
    return List.copyOf(byType.values());
  }

  private void tryHistory(History history, AcceptedLosses consent, boolean queriesAll) {
    CallGenerator generator = new CallGenerator(history.seed, history.longestPause, history.pool);
    overrunCounts.clear();
    try {
      States states =
          new States(new LinkedHashMap<>(history.start), new LinkedHashMap<>(history.start));
      Set<String> suspects = build(generator, history.callsForAWorkflow, states, history.pool);
      suspects.removeIf(type -> consent.dropped().contains(type + CONSENT));
      if (queriesAll || !suspects.isEmpty()) {
        query(generator, states, suspects);
      }
    } catch (RuntimeException failure) {
      // It shows nothing, and the deploy may be the very repair of what has failed.
      assert failure instanceof UnreadableState : failure;
    }
  }

  /**
   * Returns the suspect types. It looks whenever the count of changes has doubled, since keys that
   * share a place or a part make two large states differ in their values too.
   */
  private Set<String> build(
      CallGenerator generator, int callsForAWorkflow, States states, ArgumentPool pool) {
    Set<String> suspects = new HashSet<>();
    int changeCount = 0;
    List<Endpoint> writers =
        oldProgram.catalogue().workflows().stream().filter(each -> !each.isReadOnly()).toList();
    workInPhase.clear();
    for (int left = callCount(writers, callsForAWorkflow); left > 0; left--) {
      GeneratedCall call = generator.callOfAny(writers, states.old.keySet());
      if (isAffordable(call, writers.size())) {
        Result was = run(old, call, states.old);
        Result now = was.hasCommitted() ? run(next, call, states.next) : was;
        if (now.hasCommitted() && !was.hasReplyOf(now)) {
          differenceCounts.merge(call.workflow(), 1, Integer::sum);
        }
        if (now.hasCommitted() && was.fitsIn(states.old) && now.fitsIn(states.next)) {
          boolean changes = was.changes(states.old);
          was.applyTo(states.old);
          now.applyTo(states.next);
          if (changes && Integer.bitCount(++changeCount) == 1) {
            suspects.addAll(suspectTypesIn(states.visited(), pool));
          }
        }
      }
    }
    suspects.addAll(suspectTypesIn(states.visited(), pool));
    return suspects;
  }

  private void query(CallGenerator generator, States states, Set<String> suspects) {
    List<Endpoint> workflows = oldProgram.catalogue().workflows();
    Map<EntityName, byte[]> filled = suspects.isEmpty() ? states.old : withNewFieldsFilled(states);
    workInPhase.clear();
    for (int left = callCount(workflows, QUERIES_FOR_A_WORKFLOW); left > 0; left--) {
      GeneratedCall call = generator.callOfAny(workflows, states.old.keySet());
      if (!isAffordable(call, workflows.size())) {
        continue;
      }
      Result was = run(old, call, states.old);
      Result now = run(next, call, states.next);
      Result mixed = run(next, call, states.old);
      if (was.exceededLimit() || now.exceededLimit() || mixed.exceededLimit()) {
        continue;
      } else if (!was.hasReplyOf(now)) {
        differenceCounts.merge(call.workflow(), 1, Integer::sum);
      } else if (now.isAlreadyExists()) {
        continue; // A workflow that sets things up may be edited to make other entities.
      } else if (!mixed.hasReplyOf(now) && !next.run(call, filled).hasReplyOf(now)) {
        now.visited().keySet().stream()
            .map(EntityName::type)
            .filter(suspects::contains)
            .distinct()
            .forEach(type -> misses.add(new Miss(type, call, now.json(), mixed.json())));
      }
    }
  }

  /** An entity's twin is the one of its class that the next version made in the same turn. */
  private Map<EntityName, byte[]> withNewFieldsFilled(States states) {
    Map<String, List<EntityName>> twins = namesByType(states.visited().next);
    Map<EntityName, byte[]> filled = new LinkedHashMap<>(states.old);
    namesByType(states.visited().old)
        .forEach(
            (type, names) -> {
              List<EntityName> others = twins.getOrDefault(type, List.of());
              for (int i = 0; i < Math.min(names.size(), others.size()); i++) {
                Entity entity = next.decode(names.get(i), states.old.get(names.get(i)));
                paths.fillNewFields(
                    entity, next.decode(others.get(i), states.next.get(others.get(i))));
                filled.put(names.get(i), next.encode(entity));
              }
            });
    return filled;
  }

  private Map<String, List<EntityName>> namesByType(Map<EntityName, byte[]> state) {
    return state.keySet().stream()
        .filter(name -> paths.covers(name.type()))
        .collect(Collectors.groupingBy(EntityName::type));
  }

  private static int callCount(List<Endpoint> workflows, int callsForAWorkflow) {
    return Math.min(MAX_CALLS_IN_A_PHASE, workflows.size() * callsForAWorkflow);
  }

  private boolean isAffordable(GeneratedCall call, int workflowCount) {
    return overrunCounts.getOrDefault(call.workflow(), 0) < MAX_OVERRUNS_FOR_A_WORKFLOW
        && workInPhase.getOrDefault(call.workflow(), 0L) < maxWorkInPhase / workflowCount;
  }

  private Result run(ScratchHost host, GeneratedCall call, Map<EntityName, byte[]> state) {
    Result result = host.run(call, state);
    workInPhase.merge(call.workflow(), result.work(), Long::sum);
    if (result.exceededLimit()) {
      overrunCounts.merge(call.workflow(), 1, Integer::sum);
    }
    return result;
  }

  /**
   * The classes of entities that hold the same values in other places. The real state must pass the
   * key check, so a generated one that does not says nothing about it.
   */
  private Set<String> suspectTypesIn(States states, ArgumentPool pool) {
    Set<String> types = new HashSet<>();
    Map<String, List<Place>> after = placesByType(states.next);
    placesByType(states.old)
        .forEach(
            (type, before) -> {
              if (isRearranged(before, after.getOrDefault(type, List.of()), pool)) {
                types.add(type);
              }
            });
    return types.isEmpty() || passesKeyCheck(states.old) ? types : new HashSet<>();
  }

  private boolean passesKeyCheck(Map<EntityName, byte[]> state) {
    Program.StateCheck check = new StoredFormCheck(oldProgram, nextProgram, Limits.DEFAULT);
    return state.keySet().stream()
        .filter(name -> paths.covers(name.type()))
        .allMatch(name -> check.obstacleIn(name.type(), name.key(), state.get(name)).isEmpty());
  }

  /** A bitmap holds no argument, and a map's key may hold one beside text that has changed. */
  private static boolean isRearranged(List<Place> before, List<Place> after, ArgumentPool pool) {
    Map<Object, List<Place>> was = argumentsIn(before, pool);
    Map<Object, List<Place>> now = argumentsIn(after, pool);
    return isPermuted(before, after)
        || (before.size() == after.size()
            && was.keySet().stream()
                .anyMatch(each -> isPermuted(was.get(each), now.getOrDefault(each, List.of()))));
  }

  private static Map<Object, List<Place>> argumentsIn(List<Place> places, ArgumentPool pool) {
    return places.stream()
        .flatMap(place -> place.arguments(pool))
        .collect(Collectors.groupingBy(Place::value));
  }

  private static boolean isPermuted(List<Place> before, List<Place> after) {
    return countsOf(before).equals(countsOf(after))
        && !Set.copyOf(before).equals(Set.copyOf(after));
  }

  private static Map<Object, Long> countsOf(List<Place> places) {
    return places.stream().collect(Collectors.groupingBy(Place::value, Collectors.counting()));
  }

  /** The next version reads both states, so that their paths have the same names. */
  private Map<String, List<Place>> placesByType(Map<EntityName, byte[]> state) {
    Map<String, List<Place>> byType = new HashMap<>();
    int placeCount = 0;
    for (EntityName name : state.keySet()) {
      if (paths.covers(name.type()) && placeCount < MAX_PLACES) {
        List<Place> places = byType.computeIfAbsent(name.type(), _ -> new ArrayList<>());
        for (StoredPaths.Part leaf : paths.leavesOf(next.decode(name, state.get(name)))) {
          places.add(new Place(name.key(), leaf.path(), leaf.value()));
          placeCount++;
        }
      }
    }
    return byType;
  }
}
