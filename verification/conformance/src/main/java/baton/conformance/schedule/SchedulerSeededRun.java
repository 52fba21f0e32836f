package baton.conformance.schedule;

import baton.abi.EntityType;
import baton.engine.batch.ClientRequest;
import baton.engine.batch.RequestAnswer;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.scheduler.common.SchedulerCounter;
import baton.engine.scheduler.common.SchedulerTuning;
import baton.engine.settings.Tuning;
import baton.engine.state.Placement;
import baton.engine.state.StateKey;
import baton.simulator.cluster.EventLoop;
import baton.simulator.cluster.RandomTuning;
import baton.simulator.scheduler.RandomSchedulerTuning;
import baton.simulator.scheduler.SchedulerCluster;
import baton.simulator.scheduler.SchedulerHistory;
import baton.simulator.scheduler.SchedulerSimulator;
import baton.simulator.scheduler.SchedulerSimulator.Answer;
import baton.testkit.state.StateText;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One seed of the async scheduler. Clients send a scenario's requests to generations of changing
 * size and tuning, which crash at any moment. Each answer must be durable and in real-time order
 * when it is given. In the end all answers and the state must equal the serial run of the log, and
 * no loan or stamp may be left.
 */
public final class SchedulerSeededRun {
  /** Far longer than it takes, even if every request must reserve a position. */
  private static final long MAX_MICROS_WITHOUT_AN_ANSWER = 30 * EventLoop.SECOND;

  /**
   * In a storm, this many others may be answered while one request waits. That is over twice the
   * worst seen.
   */
  private static final int MAX_OVERTAKERS = 8_000;

  /** One client's wait for one submission, through any crashes. */
  private static final class Question implements ClientRequest {
    final Submission submission;
    final long mustFollowPosition;
    final long answersBefore;
    final boolean isFiller;

    Question(Submission submission, long mustFollowPosition, long answersBefore, boolean isFiller) {
      this.submission = submission;
      this.mustFollowPosition = mustFollowPosition;
      this.answersBefore = answersBefore;
      this.isFiller = isFiller;
    }

    @Override
    public Submission submission() {
      return submission;
    }
  }

  private final Scenario scenario;
  private final boolean isStorm;
  private final boolean isTracing;
  private final EventLoop loop;
  private final SplittableRandom random;
  private final SchedulerHistory history;
  private final SerialRun judge;

  /** Keeps up with the log, so that wakes and answers can be made for what is pending. */
  private final SerialRun follower;

  private final RandomInternalCalls internalCalls;
  private final ArrayDeque<Scenario.Request> unsent;
  private final Set<Question> open = new LinkedHashSet<>();
  private final Map<String, Long> mustFollowById = new HashMap<>();
  private final TreeMap<Long, List<Answer>> answersByPosition = new TreeMap<>();
  private final int clientCount;
  private SchedulerCluster cluster;
  private long highestAnswered = -1;
  private long followedPosition;
  private long answerCount;
  private long lastAnswerMicros;
  private int crashesLeft;

  /** A generation crashes as soon as it has counted one of these, once for each. */
  private final Set<SchedulerCounter> aimedPaths = EnumSet.noneOf(SchedulerCounter.class);

  private int maxOvertakers = MAX_OVERTAKERS;
  private int fillerCount;

  /** Null if each generation draws its own. */
  private SchedulerTuning fixedTuning;

  private SchedulerSeededRun(
      Scenario scenario, long seed, boolean isStorm, Consumer<String> trace) {
    this.scenario = scenario;
    this.isStorm = isStorm;
    isTracing = trace != null;
    loop = new EventLoop(seed, trace);
    random = loop.random;
    history = new SchedulerHistory(scenario.forms().program());
    judge = new SerialRun(scenario.forms());
    boolean hasPending =
        scenario.forms().program().entityTypes().stream().anyMatch(EntityType::hasPending);
    follower = hasPending ? new SerialRun(scenario.forms()) : null;
    internalCalls = new RandomInternalCalls(scenario.forms(), follower, seed);
    unsent = new ArrayDeque<>(scenario.withRetries(random));
    clientCount = isStorm ? 16 : 1 + random.nextInt(2 << random.nextInt(6));
    crashesLeft = isStorm ? 0 : random.nextInt(5);
  }

  /** Returns what was counted, or throws. The trace may be null. */
  public static Map<String, Long> run(Scenario scenario, long seed, Consumer<String> trace) {
    return new SchedulerSeededRun(scenario, seed, false, trace).run();
  }

  /**
   * Likewise, but the scenario's last call is sent again and again under new IDs, for as long as
   * any of its own requests waits. So one that can starve does.
   */
  public static Map<String, Long> runStorm(
      Scenario scenario, long seed, boolean crashesWhenOvertaken, Consumer<String> trace) {
    SchedulerSeededRun storm = new SchedulerSeededRun(scenario, seed, true, trace);
    if (crashesWhenOvertaken) {
      storm.aimedPaths.add(SchedulerCounter.RESERVATIONS_OVERTAKEN);
    }
    return storm.run();
  }

  /** A plain run that crashes just after it has first taken each path, and not at random. */
  public static Map<String, Long> runAimed(Scenario scenario, long seed, Consumer<String> trace) {
    SchedulerSeededRun aimed = new SchedulerSeededRun(scenario, seed, false, trace);
    if (seed % 3 == 0) {
      // Weights decide only between objects that have long stayed with their hosts.
      aimed.fixedTuning = SchedulerTuning.DEFAULT.with("hotUses", 2).with("sharedUses", 1 << 20);
      aimed.aimedPaths.add(SchedulerCounter.PULLED_DOWN);
    } else {
      aimed.aimedPaths.addAll(EnumSet.allOf(SchedulerCounter.class));
    }
    aimed.crashesLeft = 0;
    return aimed.run();
  }

  /** A storm whose tuning is known, so that a request may be held to a shorter wait. */
  public static Map<String, Long> runTunedStorm(
      Scenario scenario,
      long seed,
      SchedulerTuning tuning,
      int maxOvertakers,
      Consumer<String> trace) {
    SchedulerSeededRun storm = new SchedulerSeededRun(scenario, seed, true, trace);
    storm.fixedTuning = tuning;
    storm.maxOvertakers = maxOvertakers;
    return storm.run();
  }

  private Map<String, Long> run() {
    startGeneration();
    sendMore();
    while (!(open.isEmpty() && history.isAllInSnapshot() && cluster.isIdle())) {
      loop.runFor(10 * EventLoop.MILLI);
      Map<String, Long> totals = aimedPaths.isEmpty() ? Map.of() : cluster.totals();
      if (aimedPaths.removeIf(path -> totals.get(path.metricName()) > 0)) {
        crash(cluster);
      }
      require(
          loop.now() - lastAnswerMicros < MAX_MICROS_WITHOUT_AN_ANSWER,
          open.isEmpty()
              ? "a snapshot never ends, or a loan never comes back"
              : "a request is never answered");
    }
    cluster.end(false);
    for (SchedulerSimulator.Logged logged : history.settledFrom(0)) {
      List<Answer> answers = new ArrayList<>();
      answersByPosition
          .subMap(logged.batch().firstPosition(), logged.endPosition())
          .values()
          .forEach(answers::addAll);
      judge.check(new SchedulerSimulator.Result(logged, answers));
    }
    StateText.difference(judge.state(), scenario.forms().describe(history.snapshot()))
        .ifPresent(difference -> require(false, "the final state differs at " + difference));
    replaySideBySide();
    return loop.counters;
  }

  /** Several workers replay the whole log together, and must come to the same replies and bytes. */
  private void replaySideBySide() {
    List<SchedulerSimulator.Logged> log = List.copyOf(history.settledFrom(0));
    SchedulerSimulator.Options options = new SchedulerSimulator.Options();
    options.fingerprintKey = SchedulerHistory.FINGERPRINT_KEY;
    Map<StateKey, byte[]> stored = new HashMap<>();
    SchedulerSimulator workers =
        new SchedulerSimulator(
            history.program(),
            Placement.even(2 + random.nextInt(5)),
            Tuning.DEFAULT.with("budgetBytes", 16_384L << random.nextInt(9)),
            stored,
            random,
            options);
    require(
        workers.replay(log) == log.stream().mapToLong(SchedulerSimulator.Logged::digest).sum(),
        "a replay side by side gives other replies");
    for (StateKey key :
        Stream.concat(stored.keySet().stream(), history.snapshot().keySet().stream()).toList()) {
      require(
          key.isIndex() || Arrays.equals(stored.get(key), history.snapshot().get(key)),
          "a replay side by side differs in " + key);
    }
    Stream.of("stretches_replayed_side_by_side", "stretches_replayed_again")
        .forEach(name -> loop.count(name, workers.total(name)));
  }

  private void startGeneration() {
    if (fixedTuning != null) {
      cluster =
          new SchedulerCluster(
              loop, history, fixedTuning, Tuning.DEFAULT, isTracing, this::answered);
      return;
    }
    Tuning budgets =
        random.nextBoolean() ? Tuning.DEFAULT : RandomTuning.tighten(Tuning.DEFAULT, random);
    budgets = random.nextInt(8) == 0 ? budgets.with("cacheBytes", random.nextInt(2_000)) : budgets;
    // Nearly every request is heavy then.
    budgets =
        random.nextInt(8) == 0
            ? budgets.with("budgetCalls", 1).with("budgetAllocatedBytes", 1)
            : budgets;
    cluster =
        new SchedulerCluster(
            loop, history, RandomSchedulerTuning.next(random), budgets, isTracing, this::answered);
    if (crashesLeft-- > 0) {
      SchedulerCluster doomed = cluster;
      loop.after(loop.span(3_000, 300_000), () -> crash(doomed));
    }
  }

  private void crash(SchedulerCluster doomed) {
    loop.count("crashes", 1);
    doomed.end(true);
    startGeneration();
    for (Question question : List.copyOf(open)) {
      // A wake that did nothing leaves no record, so its worker would not send that ID again.
      Optional<SubmissionReply> gap = history.gapReplyTo(question.submission.name());
      gap.ifPresentOrElse(
          reply -> answered(new RequestAnswer(question, reply)), () -> cluster.submit(question));
    }
  }

  private void sendMore() {
    while (open.size() < clientCount) {
      if (!unsent.isEmpty()) {
        send(unsent.remove(), false);
        sendInternalCalls();
      } else if (isStorm && open.stream().anyMatch(question -> !question.isFiller)) {
        send(
            new Scenario.Request("filler" + fillerCount++, scenario.requests().getLast().call()),
            true);
      } else {
        return;
      }
    }
  }

  private void sendInternalCalls() {
    if (follower != null && random.nextInt(16) == 0) {
      for (SchedulerSimulator.Logged logged : history.settledFrom(followedPosition)) {
        follower.follow(logged);
        followedPosition = logged.endPosition();
      }
      internalCalls.next().forEach(call -> send(call, false));
    }
  }

  private void send(Scenario.Request request, boolean isFiller) {
    if (follower != null) {
      var _ = follower.submissionOf(request);
    }
    send(judge.submissionOf(request), isFiller);
  }

  private void send(Submission submission, boolean isFiller) {
    if (submission instanceof Submission.Call call) {
      mustFollowById.putIfAbsent(call.requestId(), highestAnswered);
    }
    Question question = new Question(submission, highestAnswered, answerCount, isFiller);
    open.add(question);
    cluster.submit(question);
  }

  private void answered(RequestAnswer answer) {
    Question question = (Question) answer.request();
    SubmissionReply reply = answer.reply();
    String name = question.submission.name();
    require(open.remove(question), name + " was answered twice");
    require(reply != null, name + " was refused");
    require(history.isCommitted(reply.position()), name + " was answered before it was durable");
    require(
        reply.position() > mustFollowPosition(question, reply),
        name + " came before a request that was answered before it was sent");
    if (isStorm && !open.isEmpty()) {
      long overtakers = answerCount - open.iterator().next().answersBefore;
      require(overtakers < maxOvertakers, open.iterator().next().submission.name() + " starves");
    }
    if (isStorm && answerCount - question.answersBefore >= maxOvertakers / 8) {
      loop.count("overtaken_by_" + Long.highestOneBit(answerCount - question.answersBefore), 1);
    }
    highestAnswered = Math.max(highestAnswered, reply.position());
    answersByPosition
        .computeIfAbsent(reply.position(), _ -> new ArrayList<>())
        .add(new Answer(question.submission, reply));
    answerCount++;
    lastAnswerMicros = loop.now();
    sendMore();
  }

  /**
   * A stored reply has the position of the first run, which need only follow the first sending of
   * its ID.
   */
  private long mustFollowPosition(Question question, SubmissionReply reply) {
    if (reply.status() != SubmissionReply.Status.COMMITTED
        && reply.status() != SubmissionReply.Status.ABORTED) {
      return question.mustFollowPosition;
    }
    return question.submission instanceof Submission.Call call
        ? mustFollowById.get(call.requestId())
        : -1;
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new AssertionError(otherwise);
    }
  }
}
