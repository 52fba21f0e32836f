package baton.conformance.processes;

import baton.Caller;
import baton.conformance.differ.RandomJson;
import baton.engine.batch.Batch;
import baton.engine.batch.Submission;
import baton.engine.settings.Tuning;
import baton.engine.state.Placement;
import baton.engine.state.StateKey;
import baton.simulator.scheduler.SchedulerSimulator;
import baton.steps.Limits;
import baton.steps.PendingEffect;
import baton.steps.Runner;
import baton.steps.calls.BadCall;
import baton.steps.calls.CallerBytes;
import baton.steps.calls.Catalogue;
import baton.steps.calls.Endpoint;
import baton.steps.calls.InternalCall;
import baton.steps.program.Program;
import baton.steps.run.Programs;
import baton.testkit.Call;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Serves one generation on a simulated scheduler, and records it. */
final class FirstRun {
  private static final Limits LIMITS = Limits.DEFAULT.withLoopTurns(200_000);
  private static final long MILLIS_IN_A_BATCH = 600_000;
  private static final int MADE_UP_COUNT = 24;
  private static final int CROWD_COUNT = 3;
  private static final int CROWD_SIZE = 24;

  private final Program program;
  private final Catalogue catalogue;
  private final SplittableRandom random;
  private final SchedulerSimulator cluster;
  private final RecordedRun recorded;

  /** It changes the stored state as it goes. */
  FirstRun(String name, byte[] jar, Map<StateKey, byte[]> stored, long firstPosition, long seed) {
    program = Programs.load(jar);
    catalogue = program.catalogue();
    random = new SplittableRandom(seed);
    recorded =
        new RecordedRun(name, jar, new HashMap<>(stored), new ArrayList<>(), new HashMap<>());
    cluster =
        new SchedulerSimulator(
            program,
            Placement.even(3),
            Tuning.DEFAULT,
            stored,
            random,
            new SchedulerSimulator.Options());
    cluster.serve(new Batch(firstPosition, firstPosition * MILLIS_IN_A_BATCH, seed, ~seed, LIMITS));
  }

  Program program() {
    return program;
  }

  RecordedRun serve(List<Call> given) {
    List<byte[]> calls = new ArrayList<>();
    given.forEach(call -> addEncoded(call, calls));
    calls.forEach(call -> run(List.of(call)));

    List<byte[]> madeUp = new ArrayList<>();
    for (int i = 0; i < MADE_UP_COUNT && !catalogue.workflows().isEmpty(); i++) {
      addEncoded(makeUp(anyOf(catalogue.workflows())), madeUp);
    }
    madeUp.forEach(call -> run(List.of(call)));
    calls.addAll(madeUp);

    for (int i = 0; i < CROWD_COUNT && !calls.isEmpty(); i++) {
      List<byte[]> crowd = wakesAndAnswers();
      byte[] favourite = anyOf(calls);
      while (crowd.size() < CROWD_SIZE) {
        crowd.add(random.nextInt(3) == 0 ? favourite : anyOf(calls));
      }
      run(crowd);
    }
    cluster.snapshot();
    return recorded;
  }

  /** A read is never logged, and a call that does not fit never reaches the code. */
  private void addEncoded(Call call, List<byte[]> calls) {
    byte[] bytes;
    try {
      bytes = catalogue.encode(call.className(), call.key(), call.method(), call.argumentsJson());
    } catch (BadCall _) {
      return;
    }
    if (!catalogue.isRead(bytes)) {
      boolean isSignedIn = catalogue.open(bytes).endpoint().isSignedIn() && random.nextBoolean();
      Caller user = Caller.named("user" + random.nextInt(3));
      calls.add(isSignedIn ? CallerBytes.attach(bytes, CallerBytes.of(user)) : bytes);
    }
  }

  /** Its arguments have the right types, but seldom the values that the application expects. */
  private Call makeUp(Endpoint workflow) {
    String className = workflow.owner().getSimpleName();
    List<String> keys =
        entities().keySet().stream()
            .filter(name -> name.typeName().equals(className))
            .map(StateKey::key)
            .toList();
    String key = workflow.isStatic() ? null : keys.isEmpty() ? "absent" : anyOf(keys);
    String arguments =
        workflow.parameters().stream()
            .map(each -> random.nextInt(6) == 0 ? "null" : new RandomJson(random).of(each.shape()))
            .collect(Collectors.joining(",", "[", "]"));
    return new Call(className, key, workflow.method().getName(), arguments);
  }

  private List<byte[]> wakesAndAnswers() {
    List<byte[]> calls = new ArrayList<>();
    Runner reader = program.newRunner(null);
    Map<StateKey, byte[]> entities = entities();
    program.entityTypes().stream()
        .filter(type -> type.hasPending())
        .forEach(
            type ->
                entities.forEach(
                    (name, stored) -> {
                      if (name.typeName().equals(type.name()) && calls.size() < CROWD_SIZE) {
                        calls.add(new InternalCall.Wake(type.name(), name.key()).toBytes());
                        reader
                            .pendingEffects(type, name.key(), stored)
                            .forEach(effect -> addAnswer(name, effect, calls));
                      }
                    }));
    return calls;
  }

  private void addAnswer(StateKey sender, PendingEffect effect, List<byte[]> calls) {
    String json =
        catalogue
            .answerShape(sender.typeName(), effect)
            .map(new RandomJson(random)::of)
            .orElse("null");
    try {
      calls.add(catalogue.answer(sender.typeName(), sender.key(), effect, json).toBytes());
    } catch (BadCall _) {
      // The effect stays pending.
    }
  }

  private Map<StateKey, byte[]> entities() {
    Map<StateKey, byte[]> entities = new TreeMap<>(cluster.snapshot());
    entities.keySet().removeIf(name -> !name.isEntity());
    return entities;
  }

  private void run(List<byte[]> calls) {
    List<Submission.Call> submissions = new ArrayList<>();
    for (byte[] call : calls) {
      submissions.add(new Submission.Call("r" + Long.toHexString(random.nextLong()), call));
    }
    cluster.submitAll(submissions);
    while (cluster.unansweredCount() > 0) {
      long position = recorded.log().isEmpty() ? 0 : recorded.log().getLast().endPosition();
      SchedulerSimulator.Result result = cluster.runBatch(position * MILLIS_IN_A_BATCH);
      recorded.log().add(result.logged());
      for (SchedulerSimulator.Answer answer : result.answers()) {
        if (answer.reply() != null) {
          String id = ((Submission.Call) answer.submission()).requestId();
          recorded.replies().put(id, answer.reply().body());
        }
      }
    }
  }

  private <T> T anyOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
