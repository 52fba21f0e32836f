package baton.server.http;

import baton.Entity;
import baton.Workflow;
import baton.abi.EntityType;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.code.DeployRequest;
import baton.engine.cluster.code.DeployResult;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.Crash;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Provider;
import baton.engine.cluster.quarantine.ReleaseResult;
import baton.server.aborts.AbortTracer;
import baton.server.aborts.AbortedRequest;
import baton.server.aborts.ClusterAborts;
import baton.server.archive.LogReader;
import baton.server.effects.ReceiverTable;
import baton.server.http.backend.Admin;
import baton.server.http.backend.Backend;
import baton.server.http.backend.CallGroup;
import baton.server.spans.Spans;
import baton.steps.Host;
import baton.steps.Runner;
import baton.steps.calls.Catalogue;
import baton.steps.calls.Errors;
import baton.steps.calls.ResolvedCall;
import baton.steps.program.Program;
import io.micrometer.core.instrument.MeterRegistry;
import java.lang.reflect.InvocationTargetException;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Stands in for a worker. It runs plain classes at once, or keeps call groups for the test to
 * answer.
 */
class EchoBackend implements Backend, Admin, Program {
  private final ClusterAborts aborts =
      new ClusterAborts(new ClusterMember("echo", "echo", "", 0), List::of, (_, _) -> {});

  static final class Door extends Entity {
    Door(String key) {
      super(key);
    }

    @Workflow
    public String knock() {
      return key();
    }
  }

  static final class Meter {
    @Workflow(readOnly = true)
    public static void show() {}

    @Workflow(readOnly = true)
    public static void of(String name) {}
  }

  private final ReceiverTable receivers = new ReceiverTable(Map.of());

  static final class Lobby {
    @Workflow(signedIn = true)
    public static void greet() {}

    @Workflow(signedIn = true, readOnly = true)
    public static void look() {}

    record News(String kind) {}

    @Workflow
    public static void raw(String body) {}

    @Workflow
    public static void parsed(News news) {}
  }

  static final class Echo {
    enum Mood {
      CALM,
      WILD
    }

    record Item(Door door, int count, Optional<Item> next, Map<Long, Set<Mood>> moods) {}

    @Workflow
    public static String say(String text) {
      return text;
    }

    @Workflow
    public static List<Item> items(List<Item> items, double ratio, BigDecimal sum, LocalDate day) {
      return items;
    }

    @Workflow
    public static int pay(Collection<String> payees, Collection<BigDecimal> amounts) {
      return payees.size();
    }

    record Hold(int section, List<Integer> seats, long cents, Door payee) {}

    record Receipt(Door order, Hold hold, String declined) {}

    @Workflow
    public static Receipt buy(String buyer, int wallet, String event, int seats) {
      Hold hold = new Hold(1234, List.of(310, 311), 26_000, door(null, event + ".promoter"));
      return new Receipt(door(null, "order-7f3a-000012345"), hold, null);
    }

    @Workflow
    public static void fail() {
      throw new IllegalStateException("no");
    }

    @Workflow
    public static void fail(Object reason) {
      throw new IllegalStateException(String.valueOf(reason));
    }
  }

  private static final List<EntityType> TYPES = List.of(new EntityType(0, "Door"));
  private static final Catalogue CATALOGUE =
      Catalogue.of(List.of(EchoBackend.class.getNestMembers()), TYPES);

  final AtomicLong submitted = new AtomicLong();

  /** Leaves out the look-ups, which a call that fits no workflow causes too. */
  final AtomicLong called = new AtomicLong();

  final BlockingQueue<CallGroup> kept = new LinkedBlockingQueue<>();
  volatile List<Catalogue> earlierCatalogues = List.of();
  volatile boolean keepsCallGroups;
  volatile CompletableFuture<DeployResult> deployOutcome =
      CompletableFuture.completedFuture(new DeployResult(List.of(), Optional.of("no"), false, ""));
  volatile boolean isReady = true;

  /** How many more times it will say that it has room. */
  final AtomicLong looksWithRoom = new AtomicLong(Long.MAX_VALUE);

  volatile boolean isResting;
  volatile boolean hasOutdatedCode;
  volatile long shedsBelowMillis;
  volatile long logTimeMillis;
  private volatile Program program = this;

  @Override
  public long logTimeMillis() {
    return logTimeMillis;
  }

  @Override
  public boolean isResting() {
    return isResting;
  }

  @Override
  public boolean hasOutdatedCode() {
    return hasOutdatedCode;
  }

  @Override
  public boolean hasRoom() {
    return looksWithRoom.getAndDecrement() > 0;
  }

  @Override
  public boolean shedsPost(long waitedMillis) {
    return waitedMillis < shedsBelowMillis;
  }

  @Override
  public boolean submit(CallGroup callGroup) {
    if (!isReady) {
      return false;
    }
    submitted.addAndGet(callGroup.submissions().size());
    called.addAndGet(
        callGroup.submissions().stream().filter(Submission.Call.class::isInstance).count());
    if (keepsCallGroups) {
      kept.add(callGroup);
    } else {
      answer(callGroup);
    }
    return true;
  }

  static void answer(CallGroup callGroup) {
    for (int i = 0; i < callGroup.submissions().size(); i++) {
      answerOne(callGroup, i);
    }
  }

  static void answerOne(CallGroup callGroup, int i) {
    boolean isCall = callGroup.submissions().get(i) instanceof Submission.Call;
    callGroup.answer(
        i,
        isCall
            ? run((Submission.Call) callGroup.submissions().get(i))
            : new SubmissionReply(SubmissionReply.Status.UNKNOWN, 0, 0, new byte[0]));
  }

  private static SubmissionReply run(Submission.Call submission) {
    ResolvedCall call = CATALOGUE.open(submission.call());
    List<Object> arguments = new ArrayList<>(Arrays.asList(call.arguments(EchoBackend::door)));
    Object target = call.endpoint().isStatic() ? null : arguments.removeFirst();
    try {
      Object result = call.endpoint().method().invoke(target, arguments.toArray());
      return new SubmissionReply(
          SubmissionReply.Status.COMMITTED, 7, 99, call.endpoint().resultJson(result, 16 << 20));
    } catch (InvocationTargetException e) {
      return new SubmissionReply(SubmissionReply.Status.ABORTED, 7, 99, Errors.json(e.getCause()));
    } catch (IllegalAccessException e) {
      throw new AssertionError(e);
    }
  }

  private static Door door(EntityType type, String key) {
    return Entity.find(Door.class, key).orElseGet(() -> new Door(key));
  }

  @Override
  public Program program() {
    return program;
  }

  void redeploy() {
    program = new EchoBackend();
  }

  @Override
  public boolean hasRunOtherCode() {
    return !earlierCatalogues.isEmpty();
  }

  @Override
  public CompletableFuture<List<Catalogue>> cataloguesAt(List<Long> positions) {
    return CompletableFuture.completedFuture(earlierCatalogues);
  }

  @Override
  public boolean isReady() {
    return isReady;
  }

  @Override
  public Spans spans() {
    return Spans.NONE;
  }

  @Override
  public ClusterAborts aborts() {
    return aborts;
  }

  @Override
  public CompletableFuture<AbortTracer.Trace> trace(AbortedRequest request) {
    return CompletableFuture.completedFuture(AbortTracer.Trace.unavailable("Nothing runs here."));
  }

  @Override
  public List<Long> deployPositions() {
    return List.of();
  }

  @Override
  public Admin admin() {
    return this;
  }

  @Override
  public Map<String, Object> status() {
    return Map.of();
  }

  @Override
  public void refresh(MeterRegistry registry) {}

  @Override
  public CompletableFuture<DeployResult> deploy(DeployRequest request, BooleanSupplier isAwaited) {
    return deployOutcome;
  }

  @Override
  public Optional<List<Crash.Suspect>> quarantined() {
    return Optional.of(List.of());
  }

  @Override
  public CompletableFuture<ReleaseResult> release(String requestId) {
    return CompletableFuture.completedFuture(ReleaseResult.NOT_QUARANTINED);
  }

  @Override
  public CompletableFuture<Pending> pending(int limit) {
    return CompletableFuture.completedFuture(new Pending(List.of(), List.of(), List.of()));
  }

  @Override
  public CompletableFuture<String> leave() {
    return CompletableFuture.failedFuture(new Refused("An echo never changes."));
  }

  @Override
  public ReceiverTable receivers() {
    return receivers;
  }

  @Override
  public CompletableFuture<Void> changeProvider(String key, List<Provider> next) {
    receivers.adopt(next);
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<String> raiseVersion() {
    return leave();
  }

  @Override
  public CompletableFuture<String> purge(String id, PurgeScope scope) {
    boolean includesLog = scope != PurgeScope.STORE;
    return leave();
  }

  @Override
  public LogReader logReader() {
    throw new LogUnavailable("an echo has no log");
  }

  @Override
  public Catalogue catalogue() {
    return CATALOGUE;
  }

  @Override
  public boolean wasOnceLogged(byte[] read) {
    return hasRunOtherCode();
  }

  @Override
  public List<EntityType> entityTypes() {
    return TYPES;
  }

  @Override
  public Runner newRunner(Host host) {
    throw new UnsupportedOperationException();
  }
}
