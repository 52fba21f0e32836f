package baton.testkit;

import baton.Caller;
import baton.Entity;
import baton.RunStatus;
import baton.World;
import baton.abi.EntityType;
import baton.abi.values.RunnerThread;
import baton.steps.Facts;
import baton.steps.LogLine;
import baton.steps.Outcome;
import baton.steps.PendingEffect;
import baton.steps.PendingSummary;
import baton.steps.calls.BadCall;
import baton.steps.calls.CallJson;
import baton.steps.calls.CallerBytes;
import baton.steps.calls.Exactness;
import baton.steps.calls.HiddenIndex;
import baton.steps.calls.HiddenRun;
import baton.steps.calls.HiddenState;
import baton.steps.calls.InternalCall;
import baton.steps.calls.UnorderedArrays;
import baton.steps.program.Program;
import baton.steps.run.Programs;
import baton.steps.run.SavedRequest;
import baton.testkit.state.IndexText;
import baton.testkit.state.StateText;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Runs a compiled program. An {@link AssertionError} from it means a fault in Baton itself. */
public final class CompiledTestkit extends Testkit {
  private record Progress(RunStatus.State state, int resumptions) {}

  /** Starting a thread takes longer than most calls do. */
  private static final Executor DEEP_STACKS =
      Executors.newCachedThreadPool(
          body -> {
            Thread thread = new RunnerThread("testkit", body);
            thread.setDaemon(true);
            return thread;
          });

  private final Mode mode;
  private Program program;
  private InProcessCluster cluster;

  /** Null if it was given only a loaded program. */
  private Versions versions;

  // Both are null unless it began with a saved request.
  private SavedRequest saved;
  private Program savedProgram;

  private Map<byte[], String> textOfStored = Map.of();
  private List<LogLine> logLines = List.of();
  private IntSummaryStatistics messageBytes = new IntSummaryStatistics();

  public CompiledTestkit(Program program, Mode mode) {
    this.program = program;
    this.mode = mode;
    this.cluster = new InProcessCluster(program, mode);
  }

  CompiledTestkit(byte[] jar, Mode mode) {
    this(WorkerDefaults.during(() -> Programs.load(jar)), mode);
    versions = new Versions(jar);
  }

  /** It holds what that request saw, under the code that ran it. */
  static CompiledTestkit before(SavedRequest saved) {
    CompiledTestkit kit = new CompiledTestkit(saved.jar(), Mode.REMOTE);
    kit.saved = saved;
    kit.savedProgram = kit.program;
    kit.moveTo(saved.facts());
    Program.KindReader kinds = kit.program.newLiveKindReader();
    for (SavedRequest.Seen seen : saved.entities()) {
      EntityType type =
          kit.program.entityTypes().stream()
              .filter(each -> each.name().equals(seen.typeName()))
              .findAny()
              .orElseThrow();
      kit.cluster.stored().put(new EntityName(type, seen.key()), seen.stored());
      kit.versions.noteStored(
          onDeepStack(() -> kinds.kindsIn(seen.typeName(), seen.key(), seen.stored())));
    }
    return kit;
  }

  @Override
  public Reply runSaved() {
    if (saved == null) {
      return super.runSaved();
    }
    // Other code may give an argument another type, so it reads the call anew from its JSON.
    if (program != savedProgram && !InternalCall.isInternal(saved.call())) {
      CallJson json = CallJson.of(saved.call());
      String[] classAndMethod = savedProgram.workflowOf(saved.call()).split("\\.", 2);
      return run(
          saved.requestId(),
          saved.facts(),
          new Call(
              classAndMethod[0],
              json.key(),
              classAndMethod[1],
              json.arguments(),
              callerIn(saved.call())));
    }
    return onDeepStack(
        () -> run(new EncodedRequest(saved.requestId(), saved.facts(), saved.call()), false));
  }

  /** Null unless a signed-in user sent the call. */
  private static Caller callerIn(byte[] call) {
    if (!(CallerBytes.in(call) instanceof byte[] caller)) {
      return null;
    }
    String[] texts = CallerBytes.textsIn(caller);
    Map<String, List<String>> claims = new HashMap<>();
    for (int i = 1; i < texts.length; i += 2) {
      claims.computeIfAbsent(texts[i], _ -> new ArrayList<>()).add(texts[i + 1]);
    }
    return new Caller(texts[0], claims);
  }

  @Override
  List<String> deploy(byte[] jar, Set<String> dropped) {
    if (versions == null) {
      return super.deploy(jar, dropped);
    }
    if (versions.isMigrating(program)) {
      sweep();
    }
    Versions.Deployed next =
        onDeepStack(() -> versions.deploy(program, jar, dropped, cluster.stored()));
    if (!next.obstacles().isEmpty()) {
      throw new DeployRefused(next.obstacles());
    }
    program = next.program();
    cluster = cluster.handedTo(program);
    textOfStored = Map.of();
    return next.changes();
  }

  /** A cluster does this straight after a deploy. Here it waits, so that tests meet first uses. */
  private void sweep() {
    for (EntityName name : List.copyOf(cluster.stored().keySet())) {
      Facts facts = nextFacts(time());
      Reply reply =
          run(
              World.internalRequestId(facts.position()),
              facts,
              new InternalCall.Rewrite(name.type().name(), name.key()));
      if (!reply.committed()) {
        throw new AssertionError(name + " could not be stored anew: " + reply);
      }
    }
    program.noteSwept();
  }

  @Override
  byte[] encode(Call call, UnorderedArrays unordered) {
    byte[] json = call.argumentsJson().getBytes(StandardCharsets.UTF_8);
    return program
        .catalogue()
        .encode(call.className(), call.key(), call.method(), json, 0, json.length, unordered);
  }

  @Override
  Reply run(String requestId, Facts facts, Call call, Exactness exactness) {
    byte[] encoded = encode(call, UnorderedArrays.NONE);
    byte[] marked = program.catalogue().mark(encoded, exactness);
    requireAllowed(call, program.catalogue().open(marked).endpoint().isSignedIn());
    byte[] callBytes =
        call.caller() == null ? marked : CallerBytes.attach(marked, CallerBytes.of(call.caller()));
    // As on a worker, a read has no ID, and is undone along with any cache that it has filled.
    boolean isRead = program.catalogue().isRead(callBytes);
    return onDeepStack(
        () -> run(new EncodedRequest(isRead ? "" : requestId, facts, callBytes), isRead));
  }

  @Override
  public Reply run(String requestId, Facts facts, InternalCall call) {
    Optional<Progress> before = progressOfRun(call);
    Reply reply =
        onDeepStack(() -> run(new EncodedRequest(requestId, facts, call.toBytes()), false));
    // A wake that finds a run's wait not over commits only its timer, which a test cannot rely on.
    return reply.committed() && before.isPresent() && before.equals(progressOfRun(call))
        ? Reply.GAP
        : reply;
  }

  /** Empty unless the call is a wake of a run that exists. */
  private Optional<Progress> progressOfRun(InternalCall call) {
    return existing(call.entity())
        .filter(_ -> call instanceof InternalCall.Wake && isRun(call.entity()))
        .flatMap(
            name ->
                HiddenRun.of(cluster.worker(0).decode(name, cluster.stored().get(name))).stream())
        .map(run -> new Progress(run.status().state(), run.resumptions()))
        .findFirst();
  }

  @Override
  public Reply cancel(String run, boolean force, Facts facts) {
    String[] name = run.split("/", 2);
    byte[] call = program.catalogue().encodeRunCancel(name[0], name[1], force);
    String requestId = World.internalRequestId(facts.position());
    return onDeepStack(() -> run(new EncodedRequest(requestId, facts, call), false));
  }

  @Override
  public Reply status(String run, Facts facts) {
    String[] name = run.split("/", 2);
    byte[] call = program.catalogue().encodeRunStatus(name[0], name[1]);
    return onDeepStack(() -> run(new EncodedRequest("", facts, call), true));
  }

  @Override
  public List<PendingEffect> pendingEffects(String entity) {
    return existing(entity)
        .flatMap(
            name ->
                HiddenState.effectsOf(cluster.worker(0).decode(name, cluster.stored().get(name)))
                    .stream())
        .toList();
  }

  @Override
  String answerJsonIn(String entity, PendingEffect effect, int status, String body) {
    try {
      return program.catalogue().answerJsonIn(entity.split("/", 2)[0], effect, status, body);
    } catch (BadCall notJson) {
      return body; // It is refused when it runs, like any answer that does not fit.
    }
  }

  @Override
  public Optional<Instant> dueTime(String entity) {
    return existing(entity)
        .filter(name -> name.type().hasPending())
        .map(name -> PendingSummary.in(cluster.stored().get(name)).dueMillis())
        .filter(millis -> millis != PendingSummary.NONE)
        .map(Instant::ofEpochMilli)
        .findFirst();
  }

  private Stream<EntityName> existing(String entity) {
    String[] parts = entity.split("/", 2);
    return program.entityTypes().stream()
        .filter(type -> type.name().equals(parts[0]))
        .map(type -> new EntityName(type, parts[1]))
        .filter(cluster.stored()::containsKey);
  }

  @Override
  public boolean isRun(String entity) {
    return existing(entity).anyMatch(name -> program.catalogue().isRun(name.type().name()));
  }

  @Override
  public boolean isRead(Call call) {
    return program.catalogue().isRead(encode(call, UnorderedArrays.NONE));
  }

  private Reply run(EncodedRequest transaction, boolean isRead) {
    messageBytes = new IntSummaryStatistics();
    Outcome outcome =
        mode.rewinds ? new Rewinder(cluster, transaction).run() : runStraight(transaction);
    Reply reply =
        switch (outcome) {
          case Outcome.Committed committed -> Reply.of(true, committed.resultJson());
          case Outcome.Aborted aborted -> Reply.of(false, aborted.errorJson());
          default -> throw new AssertionError("a true answer found no frame waiting for it");
        };
    logLines = outcome.log().lines();
    cluster.finish(reply.committed() && !isRead);
    return reply;
  }

  private Outcome runStraight(EncodedRequest transaction) {
    Outcome outcome = cluster.run(transaction, cluster.firstVisit());
    for (Visit visit = cluster.next(outcome); visit != null; visit = cluster.next(outcome)) {
      messageBytes.accept(visit.message().length);
      outcome = cluster.run(transaction, visit);
    }
    return outcome;
  }

  /** The sizes of the last transaction's messages between workers, in modes that do not rewind. */
  public IntSummaryStatistics messageBytes() {
    return messageBytes;
  }

  @Override
  public SortedMap<String, String> state() {
    SortedMap<String, String> state = new TreeMap<>();
    Map<byte[], String> texts = new IdentityHashMap<>();
    List<Entity> nodes = new ArrayList<>();
    for (Map.Entry<EntityName, byte[]> stored : cluster.stored().entrySet()) {
      if (HiddenIndex.isNode(stored.getKey().type().name())) {
        nodes.add(cluster.worker(0).decode(stored.getKey(), stored.getValue()));
        continue;
      }
      String text = textOfStored.get(stored.getValue());
      if (text == null) {
        text =
            program.inspect(
                () -> StateText.of(cluster.worker(0).decode(stored.getKey(), stored.getValue())));
      }
      texts.put(stored.getValue(), text);
      state.put(stored.getKey().toString(), text);
    }
    textOfStored = texts;
    state.putAll(program.inspect(() -> IndexText.ofNodes(nodes)));
    return state;
  }

  /** An entity's fields as the feed and an export give them. */
  String exported(String entity) {
    EntityName name = existing(entity).findFirst().orElseThrow();
    return program.newStateWriter().json(name.type(), name.key(), cluster.stored().get(name));
  }

  /** An entity's fields as {@code inspect} gives them. */
  String inspected(String entity) {
    EntityName name = existing(entity).findFirst().orElseThrow();
    return program.stateJson(name.type(), name.key(), cluster.stored().get(name));
  }

  private static <T> T onDeepStack(Supplier<T> task) {
    if (Thread.currentThread() instanceof RunnerThread) {
      return WorkerDefaults.during(task);
    }
    return CompletableFuture.supplyAsync(() -> WorkerDefaults.during(task), DEEP_STACKS).join();
  }

  /** What the last transaction logged, whether it committed or aborted. */
  public List<LogLine> logLines() {
    return logLines;
  }
}
