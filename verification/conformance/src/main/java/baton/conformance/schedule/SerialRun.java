package baton.conformance.schedule;

import baton.engine.batch.Batch;
import baton.engine.batch.BatchPart;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.simulator.scheduler.SchedulerSimulator;
import baton.steps.Facts;
import baton.steps.Limits;
import baton.steps.PendingEffect;
import baton.steps.calls.InternalCall;
import baton.testkit.Call;
import baton.testkit.Testkit;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Collectors;

/** The oracle for a log: it runs the uncompiled classes one request at a time, once for each ID. */
public final class SerialRun {
  /** Where a new cluster starts. */
  public static final Batch FIRST_BATCH = new Batch(0, 0, 11, 13, Limits.DEFAULT);

  private record Expected(
      Call call, long position, long timeMillis, baton.testkit.Reply outcome, boolean isIdleWake) {}

  /** A call's bytes, compared by content. */
  private record Sent(String requestId, ByteBuffer call) {
    Sent(Submission.Call submission) {
      this(submission.requestId(), ByteBuffer.wrap(submission.call()));
    }
  }

  private final PlainAndCompiled forms;
  private final Testkit oracle;
  private final Map<Sent, Call> sent = new HashMap<>();
  private final Map<String, Expected> expected = new HashMap<>();
  private final Map<String, byte[]> firstBodies = new HashMap<>();
  private long position;
  private long timeMillis;

  public SerialRun(PlainAndCompiled forms) {
    this.forms = forms;
    oracle = forms.plain().newTestkit();
  }

  /** Every call that may be logged must be made here. A request with no call is a look-up. */
  public Submission submissionOf(Scenario.Request request) {
    if (request.call() == null) {
      return new Submission.Lookup(request.id());
    }
    Submission.Call submission = forms.submission(request.id(), request.call());
    sent.put(new Sent(submission), request.call());
    return submission;
  }

  /** The effects that an entity is waiting for, after all that has been checked. */
  public List<PendingEffect> pendingEffects(String entity) {
    return oracle.pendingEffects(entity);
  }

  public SortedMap<String, String> state() {
    return oracle.state();
  }

  /** Runs the calls that the next batch logged, and checks every answer that it gave. */
  public void check(SchedulerSimulator.Result result) {
    run(result);
    checkPositions(result);
  }

  /** Only runs the calls that the next batch logged, for a caller that wants the state. */
  public void follow(SchedulerSimulator.Logged logged) {
    run(new SchedulerSimulator.Result(logged, List.of()));
  }

  private void run(SchedulerSimulator.Result result) {
    Batch batch = result.logged().batch();
    require(batch.firstPosition() == position, "a batch does not follow the last");
    require(batch.timeMillis() >= timeMillis, "time went back");
    timeMillis = batch.timeMillis();
    Deque<SchedulerSimulator.Answer> reads = readsInOrder(result);
    for (BatchPart.LoggedCall logged : result.logged().callsInOrder()) {
      require(!logged.call().isRead(), "a read was logged");
      checkReadsBefore(logged.position(), reads, batch);
      String id = logged.call().requestId();
      Call call = sent.get(new Sent(logged.call()));
      boolean isInternal = InternalCall.isInternal(logged.call().call());
      require(isInternal || call != null, id + " was logged, but never sent");
      require(!expected.containsKey(id), id + " has taken effect twice");
      require(
          logged.position() >= position && logged.position() < result.logged().endPosition(),
          id + " has a wrong position");
      position = logged.position() + 1;
      Facts facts = batch.factsAt(logged.position());
      baton.testkit.Reply outcome =
          isInternal
              ? oracle.run(id, facts, InternalCall.decode(logged.call().call()))
              : oracle.run(id, facts, call);
      boolean isIdleWake =
          outcome.equals(baton.testkit.Reply.GAP)
              && isWakeOfARun(InternalCall.decode(logged.call().call()), oracle);
      expected.put(id, new Expected(call, logged.position(), timeMillis, outcome, isIdleWake));
    }
    position = result.logged().endPosition();
    checkReadsBefore(position, reads, batch);
    require(reads.isEmpty(), "a read is as of a position beyond its batch");
    result.answers().stream().filter(answer -> !answer.submission().isRead()).forEach(this::check);
  }

  /** Such a wake may commit although the run's wait is not over, and then does nothing. */
  public static boolean isWakeOfARun(InternalCall call, Testkit oracle) {
    return call instanceof InternalCall.Wake && oracle.isRun(call.entity());
  }

  private static Deque<SchedulerSimulator.Answer> readsInOrder(SchedulerSimulator.Result result) {
    return result.answers().stream()
        .filter(answer -> answer.submission().isRead())
        .sorted(Comparator.comparingLong(answer -> answer.reply().position()))
        .collect(Collectors.toCollection(ArrayDeque::new));
  }

  /** All that was acknowledged before a read was sent lies in earlier batches. */
  private void checkReadsBefore(long end, Deque<SchedulerSimulator.Answer> reads, Batch batch) {
    while (!reads.isEmpty() && reads.peek().reply().position() < end) {
      SchedulerSimulator.Answer answer = reads.remove();
      SubmissionReply reply = answer.reply();
      Call call = sent.get(new Sent((Submission.Call) answer.submission()));
      require(reply.position() >= batch.firstPosition() - 1, call + " is as of an earlier batch");
      require(reply.timeMillis() == batch.timeMillis(), call + " has a wrong time");
      baton.testkit.Reply wanted = oracle.run("read", batch.factsAt(reply.position()), call);
      require(
          isRightRead(wanted, reply),
          "%s as of %d should give %s, but gave %s"
              .formatted(
                  call,
                  reply.position(),
                  wanted,
                  new String(reply.body(), StandardCharsets.UTF_8)));
    }
  }

  public static boolean isRightRead(baton.testkit.Reply wanted, SubmissionReply actual) {
    return actual.status()
            == (wanted.committed()
                ? SubmissionReply.Status.READ
                : SubmissionReply.Status.READ_FAILED)
        && wanted.agreesWith(baton.testkit.Reply.of(wanted.committed(), actual.body()));
  }

  /**
   * A call that took effect is answered by the same batch. A refusal or an empty look-up has a
   * position of its own in that batch, without which it could claim to precede anything.
   */
  private static void checkPositions(SchedulerSimulator.Result result) {
    Batch batch = result.logged().batch();
    Set<Long> taken = new HashSet<>();
    Set<Long> answered = new HashSet<>();
    result.logged().callsInOrder().forEach(logged -> taken.add(logged.position()));
    List<SchedulerSimulator.Answer> replied =
        result.answers().stream().filter(answer -> answer.reply() != null).toList();
    replied.forEach(answer -> answered.add(answer.reply().position()));
    require(answered.containsAll(taken), "a call was logged, but not answered");
    for (SchedulerSimulator.Answer answer : replied) {
      SubmissionReply reply = answer.reply();
      if (reply.status() == SubmissionReply.Status.UNKNOWN
          || reply.status() == SubmissionReply.Status.CONFLICT) {
        require(
            reply.position() >= batch.firstPosition()
                && reply.position() < result.logged().endPosition()
                && reply.timeMillis() == batch.timeMillis()
                && taken.add(reply.position()),
            answer.submission().name() + " was answered with a wrong position or time");
      }
    }
  }

  private void check(SchedulerSimulator.Answer answer) {
    SubmissionReply reply = answer.reply();
    require(reply != null, answer.submission().name() + " was refused");
    switch (answer.submission()) {
      case Submission.Call call -> {
        Expected first = expected.get(call.requestId());
        require(first != null, call.requestId() + " was answered, but is not in the log");
        if (Objects.equals(first.call, sent.get(new Sent(call)))) {
          requireSame(call.requestId(), first, reply);
        } else {
          require(
              reply.status() == SubmissionReply.Status.CONFLICT
                  && reply.position() > first.position,
              "another call with the ID " + call.requestId() + " was not refused");
        }
      }
      case Submission.Lookup(String id, _) when reply.status() == SubmissionReply.Status.UNKNOWN ->
          require(
              !expected.containsKey(id) || expected.get(id).position > reply.position(),
              "a look-up missed " + id);
      case Submission.Lookup(String id, _) -> {
        require(expected.containsKey(id), "a look-up found " + id + ", which is not in the log");
        requireSame(id, expected.get(id), reply);
      }
      case Submission.Inspect _ ->
          throw new IllegalArgumentException("an inspection has no serial meaning here");
    }
  }

  private void requireSame(String id, Expected wanted, SubmissionReply actual) {
    baton.testkit.Reply outcome =
        baton.testkit.Reply.of(actual.status() == SubmissionReply.Status.COMMITTED, actual.body());
    baton.testkit.Reply allowed =
        wanted.isIdleWake && outcome.committed()
            ? new baton.testkit.Reply(true, "null")
            : wanted.outcome;
    boolean agrees =
        actual.status()
                == (allowed.committed()
                    ? SubmissionReply.Status.COMMITTED
                    : SubmissionReply.Status.ABORTED)
            && actual.position() == wanted.position
            && actual.timeMillis() == wanted.timeMillis
            && allowed.agreesWith(outcome);
    if (!agrees) {
      throw new AssertionError(
          "%s%n  expected %s%n  but was  %s"
              .formatted(id, wanted, Arrays.asList(actual.status(), actual.position(), outcome)));
    }
    require(
        Arrays.equals(firstBodies.computeIfAbsent(id, _ -> actual.body()), actual.body()),
        "a retry of " + id + " got other bytes than the first reply");
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new AssertionError(otherwise);
    }
  }
}
