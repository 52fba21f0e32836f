package baton.server.rehearsal;

import baton.server.rehearsal.CallPattern.KeyOf;
import baton.server.rehearsal.CallPattern.Slot;
import baton.server.rehearsal.PatternSearch.Found;
import baton.server.worker.StateSampler;
import baton.steps.calls.CallJson;
import baton.steps.calls.Endpoint;
import baton.steps.program.Program;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Writes a script: an uneven load in which most calls commit. It runs each call as it adds it, and
 * so learns which entities the script's cluster must begin with.
 */
final class ScriptWriter {
  /**
   * How much goes into a script.
   *
   * @param longestStage for each of: the loading, each of three searches, and the calls
   */
  record Effort(int callCount, Duration longestStage) {
    static final Effort USUAL = new Effort(40_000, Duration.ofSeconds(8));
  }

  private static final int TRIES_OF_A_WORKFLOW = 150;
  private static final int CALLS_FOR_AN_ABORT = 20;
  private static final int CALLS_THAT_SHARE_FETCHES = 500;

  // The rarest class among a call's keys is the one that its callers meet at. One key of it is hot,
  // a few more are busy, and all of them change now and then, as when another event goes on sale.
  private static final int HOT_PERCENT = 30;
  private static final int BUSY_PERCENT = 40;
  private static final int BUSY_KEY_COUNT = 8;
  private static final int CALLS_WITH_THE_SAME_HOT_KEY = 10_000;

  private final Program program;
  private final Pace pace;
  private final Effort effort;
  private final Random random;
  private final KeyPools pools;
  private final ScratchState state;
  private final PatternSearch search;
  private final List<ScriptedCall> calls = new ArrayList<>();
  private int trialCount;
  private int abortCount;

  /** Once the pace forbids it, it soon ends with a script that is of no use. */
  ScriptWriter(
      Program program,
      ScratchState state,
      List<StateSampler.Keys> keys,
      Effort effort,
      Random random,
      Pace pace) {
    this.program = program;
    this.state = state;
    this.pace = pace;
    this.effort = effort;
    this.random = random;
    pools = new KeyPools(random);
    keys.forEach(pools::add);
    search = new PatternSearch(state, pools, random);
  }

  /** The operator's samples, recent calls and generated ones have shares of 8, 2 and 1. */
  LoadScript write(SampleRequests samples, List<byte[]> recentCalls) {
    BooleanSupplier mayLoad = beginStage();
    samples.loads().stream().takeWhile(_ -> mayLoad.getAsBoolean()).forEach(search::load);
    pools.closeKnownTypes();
    List<Found> sampled = patternsLike(samples.calls());
    List<Found> recent = patternsLike(recentCalls.stream().map(this::decode).toList());
    List<Found> generated = generate();
    Lottery<CallPattern> patterns = new Lottery<>(random);
    patterns.addAll(sampled, 8, _ -> 1, Found::pattern);
    // Recent calls that change little may be only the checks of a monitor.
    double recentShare = meanWeightOf(recent) >= meanWeightOf(generated) / 2 ? 2 : 0.1;
    patterns.addAll(recent, recentShare, Found::weight, Found::pattern);
    patterns.addAll(generated, 1, Found::weight, Found::pattern);
    state.beginScript();
    if (!patterns.isEmpty()) {
      addCalls(patterns);
    }
    return new LoadScript(state.initialState(), calls);
  }

  private static double meanWeightOf(List<Found> patterns) {
    return patterns.stream().mapToInt(Found::weight).average().orElse(0);
  }

  private ScriptedCall decode(byte[] call) {
    String workflow = program.workflowOf(call);
    int dot = Math.max(0, workflow.indexOf('.'));
    CallJson json = CallJson.of(call);
    return new ScriptedCall(
        workflow.substring(0, dot), json.key(), workflow.substring(dot + 1), json.arguments());
  }

  private List<Found> patternsLike(List<ScriptedCall> models) {
    BooleanSupplier maySearch = beginStage();
    return models.stream()
        .takeWhile(_ -> maySearch.getAsBoolean())
        .map(search::tryLike)
        .flatMap(Optional::stream)
        .toList();
  }

  private List<Found> generate() {
    BooleanSupplier maySearch = beginStage();
    for (int pass = 0; pass < TRIES_OF_A_WORKFLOW; pass++) {
      for (Endpoint workflow : program.catalogue().workflows()) {
        if (maySearch.getAsBoolean()) {
          search.tryAny(workflow);
        }
      }
    }
    return search.generated();
  }

  private void addCalls(Lottery<CallPattern> patterns) {
    BooleanSupplier mayWrite = beginStage();
    pools.reachAll();
    while (calls.size() < effort.callCount && mayWrite.getAsBoolean()) {
      List<ScriptedCall> group =
          Stream.generate(() -> callOf(patterns.draw()))
              .limit(Math.min(CALLS_THAT_SHARE_FETCHES, effort.callCount - calls.size()))
              .toList();
      state.runAll(group, pools::freshText, mayWrite, this::consider);
    }
  }

  /** Where nearly all calls abort, so will those of the script. */
  private void consider(ScriptedCall call, ScratchState.Trial trial) {
    if (trial.hasCommitted() || abortCount <= trialCount / CALLS_FOR_AN_ABORT) {
      abortCount += trial.hasCommitted() ? 0 : 1;
      state.apply(trial);
      calls.add(call);
    }
    trialCount++;
  }

  private ScriptedCall callOf(CallPattern pattern) {
    List<String> texts = new ArrayList<>(pattern.textsBy(pools::textFor));
    int percent = random.nextInt(100);
    if (percent < HOT_PERCENT + BUSY_PERCENT && rarestKeyIn(pattern) instanceof KeyOf rarest) {
      List<String> keys = pools.keysOf(rarest.typeName());
      int hot = calls.size() / CALLS_WITH_THE_SAME_HOT_KEY * (1 + BUSY_KEY_COUNT);
      int index = percent < HOT_PERCENT ? hot : hot + 1 + random.nextInt(BUSY_KEY_COUNT);
      texts.set(pattern.slots().lastIndexOf(rarest), keys.get(index % keys.size()));
    }
    return pattern.call(texts);
  }

  /** Null if it has no key. */
  private Slot rarestKeyIn(CallPattern pattern) {
    return pattern.slots().stream()
        .filter(KeyOf.class::isInstance)
        .min(Comparator.comparingLong(slot -> pools.countOf(((KeyOf) slot).typeName())))
        .orElse(null);
  }

  private BooleanSupplier beginStage() {
    long startNanos = pace.activeNanos();
    return () ->
        pace.activeNanos() - startNanos < effort.longestStage.toNanos()
            && !state.isFull()
            && pace.mayGoOn();
  }
}
