package baton.testkit;

import baton.Entity;
import baton.Http;
import baton.HttpText;
import baton.Run;
import baton.Timed;
import baton.Unsupported;
import baton.Workflow;
import baton.World;
import baton.steps.Facts;
import baton.steps.PendingEffect;
import baton.steps.PendingSummary;
import baton.steps.calls.Exactness;
import baton.steps.calls.InternalCall;
import baton.steps.calls.UnorderedArrays;
import baton.testkit.json.Arguments;
import baton.testkit.json.Results;
import baton.testkit.json.WrittenValue;
import baton.testkit.state.IndexText;
import baton.testkit.state.StateText;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.time.Instant;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs the uncompiled classes. It has no limit but that on keys, and refuses no sharing. */
final class PlainTestkit extends Testkit {
  /** All that it takes to run a transaction again. The work finds its entities by their keys. */
  private record Transaction(
      String requestId, String randomSeed, Facts facts, Class<?> target, Supplier<Reply> work) {}

  private static final Reply COMMITTED = new Reply(true, "null");

  private final PlainApplication application;
  private final Arguments arguments;
  private final Results results = new Results();
  private final List<Transaction> committed = new ArrayList<>();
  private final Rollback.Slot rollbacks = new Rollback.Slot();
  private World world;

  /** Each effect as it was when it was sent. */
  private final Map<World.Sent, PendingEffect> asSent = new IdentityHashMap<>();

  PlainTestkit(PlainApplication application) {
    this.application = application;
    this.arguments = new Arguments(application::entityClass);
    emptyTheWorld();
  }

  private void emptyTheWorld() {
    world = new World();
    asSent.clear();
    world.onUse(Rollback::using);
    world.onSend(sent -> asSent.put(sent, asPending(sent)));
  }

  @Override
  byte[] encode(Call call, UnorderedArrays unordered) {
    return application.encode(call, unordered);
  }

  @Override
  Reply run(String requestId, Facts facts, Call call, Exactness exactness) {
    var _ = encode(call, UnorderedArrays.NONE);
    Method workflow = application.workflow(call);
    requireAllowed(call, workflow.getAnnotation(Workflow.class).signedIn());
    return transact(
        new Transaction(
            requestId,
            requestId,
            facts,
            workflow.getDeclaringClass(),
            () ->
                isRead(call)
                    ? read(workflow, call, exactness)
                    : invoke(workflow, call, exactness)));
  }

  @Override
  public Reply run(String requestId, Facts facts, InternalCall call) {
    Class<? extends Entity> type = application.entityClass(call.typeName());
    return transact(
        new Transaction(
            World.internalRequestId(facts.position()),
            requestId,
            facts,
            type,
            () -> Entity.find(type, call.key()).map(each -> invoke(each, call)).orElse(Reply.GAP)));
  }

  @Override
  public Reply cancel(String run, boolean force, Facts facts) {
    return onRun(
        run,
        facts,
        found -> new Reply(true, "" + (force ? world.cancelByForce(found) : found.cancel())));
  }

  @Override
  public Reply status(String run, Facts facts) {
    return onRun(run, facts, found -> new Reply(true, results.writeStatus(found)));
  }

  private Reply onRun(String run, Facts facts, Function<Run<?>, Reply> work) {
    String[] name = run.split("/", 2);
    Class<? extends Entity> type = application.entityClass(name[0]);
    if (!Run.class.isAssignableFrom(type)) {
      throw new IllegalArgumentException(name[0] + " is not a class of runs");
    }
    String requestId = World.internalRequestId(facts.position());
    return transact(
        new Transaction(
            requestId,
            requestId,
            facts,
            type,
            () -> outcomeOf(() -> work.apply((Run<?>) Entity.get(type, name[1])))));
  }

  @Override
  public List<PendingEffect> pendingEffects(String entity) {
    return find(entity).stream()
        .flatMap(sender -> world.sentBy(sender).stream())
        .map(asSent::get)
        .toList();
  }

  private PendingEffect asPending(World.Sent sent) {
    String name = sent.effect().getClass().getSimpleName();
    String json = results.writeEffect(sent.effect());
    String request = null;
    if (sent.request() instanceof Http own) {
      Object body = own.jsonBody();
      request = HttpText.of(own.parts()) + (body == null ? "" : results.writeAny(body));
    }
    return new PendingEffect(sent.id(), name, json, name, sent.idempotencyKey(), request);
  }

  @Override
  String answerJsonIn(String entity, PendingEffect effect, int status, String body) {
    World.Sent sent = sentBy(find(entity).orElseThrow(), effect.id());
    return application.answerJsonIn(sent.effect().getClass(), status, body);
  }

  /** Null unless it is pending. */
  private World.Sent sentBy(Entity entity, String effectId) {
    return world.sentBy(entity).stream()
        .filter(each -> each.id().equals(effectId))
        .findFirst()
        .orElse(null);
  }

  @Override
  public Optional<Instant> dueTime(String entity) {
    return WorkerDefaults.during(() -> find(entity).flatMap(world::dueTime));
  }

  @Override
  public boolean isRun(String entity) {
    return application.isRun(entity) && find(entity).isPresent();
  }

  private Optional<? extends Entity> find(String entity) {
    String[] name = entity.split("/", 2);
    World outer = world.enter();
    try {
      return Entity.find(application.entityClass(name[0]), name[1]);
    } finally {
      outer.enter();
    }
  }

  private Reply transact(Transaction transaction) {
    Rollback rollback = Rollback.begin(rollbacks);
    Reply reply = null;
    try {
      reply = perform(transaction);
      return reply;
    } finally {
      rollback.close();
      if (reply != null && reply.committed()) {
        committed.add(transaction);
      } else {
        undo(transaction, rollback);
      }
    }
  }

  /** Undoes in place where that is exact, since a replay takes as long as all earlier requests. */
  private void undo(Transaction aborted, Rollback rollback) {
    boolean isExact =
        world.canUndoRequest()
            && inside(
                aborted,
                () -> {
                  rollback.restore();
                  world.undoRequest();
                  return rollback.isExact();
                });
    if (!isExact) {
      replay();
    }
  }

  private void replay() {
    emptyTheWorld();
    for (Transaction transaction : committed) {
      try (Rollback _ = Rollback.begin(rollbacks)) {
        Reply reply = perform(transaction);
        if (!reply.committed()) {
          throw new IllegalStateException(
              "the application is not deterministic: %s had committed, but its replay %s"
                  .formatted(transaction.requestId(), reply));
        }
      }
    }
  }

  private Reply perform(Transaction transaction) {
    Facts facts = transaction.facts();
    world.beginRequest(
        transaction.requestId(),
        Instant.ofEpochMilli(facts.timeMillis()),
        facts.random(transaction.randomSeed()));
    world.setPosition(facts.position());
    Reply reply = inside(transaction, transaction.work());
    return world.abort() == null
        ? reply
        : Reply.aborted(world.abort().getClass().getName(), world.abort().getMessage());
  }

  /** Gives this thread what the application's code expects of it, for as long as the work takes. */
  private <T> T inside(Transaction transaction, Supplier<T> work) {
    World outer = world.enter();
    // A library finds its services by way of the thread.
    ClassLoader outerLoader = Thread.currentThread().getContextClassLoader();
    Thread.currentThread().setContextClassLoader(transaction.target().getClassLoader());
    try {
      return WorkerDefaults.during(work);
    } finally {
      outer.enter();
      Thread.currentThread().setContextClassLoader(outerLoader);
    }
  }

  private Reply invoke(Entity entity, InternalCall call) {
    if (!(call instanceof InternalCall.Answer answer)) {
      return outcomeOf(() -> world.wakeIfDue(entity) ? COMMITTED : Reply.GAP);
    }
    World.Sent sent = sentBy(entity, answer.effectId());
    if (sent == null) {
      return Reply.GAP;
    }
    application.checkAnswer(sent.effect().getClass(), answer.json());
    try {
      Object value = arguments.readAnswer(sent.effect().getClass(), answer.json());
      return outcomeOf(
          () -> {
            world.answer(sent, value);
            return COMMITTED;
          });
    } catch (InvocationTargetException thrown) {
      return Reply.abortedBy(thrown.getCause());
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot read the answer " + answer.json(), e);
    }
  }

  private static Reply outcomeOf(Supplier<Reply> work) {
    try {
      return work.get();
    } catch (Throwable thrown) {
      return Reply.abortedBy(thrown);
    }
  }

  @Override
  public boolean isRead(Call call) {
    return application.workflow(call).getAnnotation(Workflow.class).readOnly();
  }

  private Reply read(Method workflow, Call call, Exactness exactness) {
    world.makeReadOnly();
    Reply reply = invoke(workflow, call, exactness);
    return Rollback.restoreAndCompare() || world.hasChanges()
        ? Reply.aborted(Unsupported.class.getName(), World.PROBLEM_WITH_READ)
        : reply;
  }

  private Reply invoke(Method workflow, Call call, Exactness exactness) {
    world.signIn(call.caller());
    try {
      Object result = invokeOn(workflow, call, exactness);
      WrittenValue written = results.writtenResult(result, workflow);
      return Reply.returning(
          written, isServed() ? application.describe(result, written.json().length()) : null);
    } catch (InvocationTargetException thrown) {
      return Reply.abortedBy(thrown.getCause());
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot make the call " + call, e);
    }
  }

  private Object invokeOn(Method workflow, Call call, Exactness exactness)
      throws ReflectiveOperationException {
    Entity target =
        call.key() == null
            ? null
            : Arguments.entity(application.entityClass(call.className()), call.key());
    Class<?> owner = target == null ? workflow.getDeclaringClass() : target.getClass();
    if (exactness.description() != null) {
      return workflow.invoke(target, application.arguments(call, exactness.description()));
    }
    return workflow.invoke(
        target,
        exactness.isExact()
            ? arguments.readExactly(owner, workflow, call.argumentsJson())
            : arguments.read(owner, workflow, call.argumentsJson()));
  }

  @Override
  public SortedMap<String, String> state() {
    SortedMap<String, String> state = new TreeMap<>();
    for (Entity entity : world.entities()) {
      long dueMillis =
          entity instanceof Timed
              ? world.dueTime(entity).map(Instant::toEpochMilli).orElse(PendingSummary.NONE)
              : PendingSummary.NONE;
      state.put(
          entity.toString(),
          StateText.of(
              entity, dueMillis, world.sentBy(entity).stream().map(World.Sent::id).toList()));
    }
    state.putAll(IndexText.of(world.indexEntries()));
    return state;
  }
}
