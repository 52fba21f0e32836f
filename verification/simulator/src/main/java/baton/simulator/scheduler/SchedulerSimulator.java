package baton.simulator.scheduler;

import baton.engine.batch.Batch;
import baton.engine.batch.BatchPart;
import baton.engine.batch.ClientRequest;
import baton.engine.batch.RequestAnswer;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.scheduling.CutPoint;
import baton.engine.scheduler.common.SchedulerTuning;
import baton.engine.scheduler.wire.Topology;
import baton.engine.settings.Tuning;
import baton.engine.state.Placement;
import baton.engine.state.StateKey;
import baton.simulator.cluster.EventLoop;
import baton.simulator.cluster.SimulatedReplay;
import baton.steps.program.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Lets a test drive one {@link SchedulerCluster}, whose links are quick and which never crashes.
 */
public final class SchedulerSimulator {
  private static final long MAX_WAIT_MICROS = 60 * EventLoop.SECOND;

  /** By this long after a batch has been settled, its answers have left their origins. */
  private static final long ANSWER_MICROS = 3 * EventLoop.MILLI;

  /** A batch as the log would have it. */
  public record Logged(Batch batch, long endPosition, List<BatchPart> parts, long digest) {
    public List<BatchPart.LoggedCall> callsInOrder() {
      return BatchPart.effectiveCalls(parts);
    }
  }

  /** The reply is null if the request was refused. */
  public record Answer(Submission submission, SubmissionReply reply) {}

  public record Result(Logged logged, List<Answer> answers) {}

  /** What a run may vary besides its tuning. */
  public static final class Options {
    /** Gets a line for each step that each worker takes, or is null. */
    public Consumer<String> trace;

    public long fingerprintKey;

    /** A replay stops for a snapshot when a worker holds more changes than this. */
    public long maxUnstoredBytes = Long.MAX_VALUE;

    /** Whether a log that is replayed says who ran each batch. If not, one worker runs it all. */
    public boolean knowsRunners = true;

    /** Of each worker in a replay. */
    public long heapBytes = Long.MAX_VALUE;

    /** Makes the last worker's tuning from that of the others. */
    public UnaryOperator<Tuning> lastTuning = UnaryOperator.identity();
  }

  private record Sent(Submission submission) implements ClientRequest {}

  private final Program program;
  private final Placement placement;
  private final Tuning budgets;
  private final Map<StateKey, byte[]> stored;
  private final Options options;
  private final EventLoop loop;

  /** Those that have not been returned yet. A refusal has no position, and comes first. */
  private final TreeMap<Long, List<Answer>> answersByPosition = new TreeMap<>();

  // Null until it serves.
  private SchedulerHistory history;
  private SchedulerCluster cluster;

  private long returnedPosition;
  private long answeredPosition;
  private long timeMillis;
  private boolean hasRunningClock;
  private int unansweredCount;
  private int nextWorker;

  /** Starts from the state in {@code stored}, and applies its snapshots there. */
  public SchedulerSimulator(
      Program program,
      Placement placement,
      Tuning budgets,
      Map<StateKey, byte[]> stored,
      RandomGenerator random,
      Options options) {
    this.program = program;
    this.placement = placement;
    this.budgets = budgets;
    this.stored = stored;
    this.options = options;
    loop = new EventLoop(random.nextLong(), options.trace);
  }

  /** Runs logged batches again, as one, and returns their digest. Only before {@link #serve}. */
  public long replay(List<Logged> joined) {
    List<LoggedBatch> batches = joined.stream().map(this::inlined).toList();
    CutPoint start = new CutPoint(joined.getFirst().batch().firstPosition(), 0, 0, 0);
    SimulatedReplay replay =
        new SimulatedReplay(loop, loop.random, stored, options.fingerprintKey, start);
    replay.limitHeapsTo(options.heapBytes);
    var _ =
        replay.run(
            program,
            batches,
            placement,
            budgets.budgetBytes(),
            options.maxUnstoredBytes,
            () -> false);
    return replay.reached().digest();
  }

  /** Replays the batches as one, and throws unless they give the replies that they first did. */
  public void replayAndCheck(List<Logged> log) {
    if (replay(log) != log.stream().mapToLong(Logged::digest).sum()) {
      throw new AssertionError("a replay gives other replies");
    }
  }

  public void serve(Batch first) {
    if (cluster != null) {
      cluster.end(false);
    }
    int count = placement.workerCount();
    returnedPosition = first.firstPosition();
    answeredPosition = first.firstPosition();
    history = SchedulerHistory.unchecked(program, stored, first);
    SchedulerCluster.Setup setup =
        new SchedulerCluster.Setup(
            new Topology(placement, count, count),
            SchedulerTuning.within(budgets),
            shard -> shard == count - 1 ? options.lastTuning.apply(budgets) : budgets,
            first,
            options.fingerprintKey,
            () -> hasRunningClock ? loop.now() / EventLoop.MILLI : timeMillis,
            /* isCalm= */ true);
    cluster = new SchedulerCluster(loop, history, setup, options.trace != null, this::answered);
  }

  public void allowHeavyRequests(boolean allowed) {
    cluster.allowHeavyRequests(allowed);
  }

  public void submit(int worker, Submission submission) {
    submit(worker, new Sent(submission));
  }

  public void submit(int worker, ClientRequest request) {
    unansweredCount++;
    cluster.submit(worker, request);
  }

  /** Deals them out to the workers in turn, which keeps them roughly in order. */
  public void submitAll(List<? extends Submission> submissions) {
    submissions.forEach(each -> submit(nextWorker++ % placement.workerCount(), each));
  }

  public int unansweredCount() {
    return unansweredCount;
  }

  /** A stored reply keeps its first position, so it comes with whichever batch is returned next. */
  /** Returns the next batch, and its answers. Something must be unanswered. */
  public Result runBatch(long nowMillis) {
    timeMillis = nowMillis;
    if (returnedPosition == answeredPosition) {
      await(
          "a request is never answered",
          () -> !answersByPosition.isEmpty() && history.settledPosition() > returnedPosition);
      answeredPosition = history.settledPosition();
      loop.runFor(ANSWER_MICROS);
    }
    Logged logged = history.settledFrom(returnedPosition).iterator().next();
    returnedPosition = logged.endPosition();
    List<Answer> answers = new ArrayList<>();
    answersByPosition.headMap(returnedPosition).values().forEach(answers::addAll);
    answersByPosition.headMap(returnedPosition).clear();
    unansweredCount -= answers.size();
    return new Result(logged, answers);
  }

  /**
   * From now on each run on a slow host takes that long, and the log's time is the simulation's.
   */
  public void letSlowRunsTake(long micros) {
    cluster.setSlowRunMicros(micros);
    hasRunningClock = true;
  }

  /** Runs until that many more requests have run, and returns the highest value of the gauge. */
  public long peakWhileRunning(int requestCount, LongSupplier gauge) {
    long end = total("transactions") + requestCount;
    LongSummaryStatistics seen = new LongSummaryStatistics();
    await(
        "a request never runs",
        () -> {
          seen.accept(gauge.getAsLong());
          return total("transactions") >= end;
        });
    return seen.getMax();
  }

  public long nowMicros() {
    return loop.now();
  }

  /** Runs for that long, in which the log commits nothing. */
  public void runWithoutTheLog(long micros) {
    cluster.stallLogUntil(loop.now() + micros);
    loop.runFor(micros);
  }

  /** Brings the stores up to date, and returns all that they hold. */
  public Map<StateKey, byte[]> snapshot() {
    if (cluster != null && !history.isAllInSnapshot()) {
      cluster.cutSoon();
      await("a snapshot never ends", history::isAllInSnapshot);
    }
    return stored;
  }

  /** Each worker's count, by the counter's name as a metric. */
  public LongSummaryStatistics acrossWorkers(String counter) {
    return cluster == null
        ? LongStream.of(loop.counters.getOrDefault(counter, 0L)).summaryStatistics()
        : IntStream.range(0, placement.workerCount())
            .mapToLong(worker -> cluster.totalsOf(worker).get(counter))
            .summaryStatistics();
  }

  public long total(String counter) {
    return acrossWorkers(counter).getSum();
  }

  private void answered(RequestAnswer answer) {
    answersByPosition
        .computeIfAbsent(
            answer.reply() == null ? -1 : answer.reply().position(), _ -> new ArrayList<>())
        .add(new Answer(answer.request().submission(), answer.reply()));
  }

  private void await(String otherwise, BooleanSupplier condition) {
    for (long end = loop.now() + MAX_WAIT_MICROS;
        !condition.getAsBoolean();
        loop.runFor(EventLoop.MILLI / 4)) {
      if (loop.now() > end) {
        throw new AssertionError(otherwise);
      }
    }
  }

  /** Who ran a batch is only a hint, so a random one must do, and makes the most objects move. */
  private LoggedBatch inlined(Logged logged) {
    List<Payload> parts =
        logged.parts().stream()
            .<Payload>map(part -> new Payload.InlinePayload(part.encodeBefore(Long.MAX_VALUE)))
            .toList();
    return new LoggedBatch(
        logged.batch(),
        logged.endPosition(),
        parts,
        LoggedBatch.UNKNOWN_DIGEST,
        0,
        options.knowsRunners
            ? 1 + loop.random.nextInt(2 * placement.workerCount())
            : LoggedBatch.UNKNOWN_RUNNER);
  }
}
