package baton.simulator.cluster;

import static baton.simulator.cluster.Timeline.MILLI;
import static baton.simulator.cluster.Timeline.SECOND;
import static baton.simulator.cluster.Truth.require;

import baton.engine.batch.Reply;
import baton.engine.batch.Submission;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Sends the workload, retries until answered, asks again later, and checks each reply as it comes.
 */
final class Clients {
  private static final long TIMEOUT = 3 * SECOND;

  /** {@code wasAnswered}: whether its ID had a reply when it was first sent. */
  private static final class Question {
    final Submission submission;
    final String requestId;
    final boolean isConflict;
    boolean wasAnswered;
    long mustFollowPosition;
    boolean isAnswered;
    long sentAt;
    long answeredAt = Long.MAX_VALUE;

    Question(Submission submission, String requestId, boolean isConflict) {
      this.submission = submission;
      this.requestId = requestId;
      this.isConflict = isConflict;
    }
  }

  private final Cluster cluster;
  private final Timeline timeline;
  private final Truth truth;
  private final List<Submission.Call> calls;
  private final List<Submission.Call> reads;
  private final Map<String, Reply> firstReplies = new HashMap<>();
  private final List<Question> sent = new ArrayList<>();
  private long highestAnsweredPosition = -1;
  private int openCount;

  Clients(Cluster cluster, Truth truth, List<Submission.Call> calls) {
    this.cluster = cluster;
    this.truth = truth;
    this.calls = calls;
    reads = truth.reads();
    timeline = cluster.timeline;
  }

  /** Spreads the calls over that time, in bursts, so that batches have something to fight over. */
  void sendOver(long micros) {
    int mostInGroup = 1 + timeline.random.nextInt(12);
    long at = 0;
    for (int from = 0, to; from < calls.size(); from = to) {
      to = Math.min(calls.size(), from + 1 + timeline.random.nextInt(mostInGroup));
      at = timeline.chance(0.6) ? at : micros * from / calls.size();
      // Each burst takes its share of the reads along, so that they meet in a batch.
      Stream<Submission.Call> alongside =
          reads
              .subList(reads.size() * from / calls.size(), reads.size() * to / calls.size())
              .stream();
      askAfter(
          at,
          Stream.concat(calls.subList(from, to).stream(), alongside)
              .map(call -> new Question(call, call.requestId(), false))
              .toList());
    }
    for (int left = calls.size() / 5; left > 0; left--) {
      String requestId = anyCall().requestId();
      askAfter(
          timeline.random.nextLong(micros),
          List.of(new Question(new Submission.Lookup(requestId), requestId, false)));
    }
  }

  /** Sends every call once more. */
  void repeatAll() {
    askAfter(0, calls.stream().map(call -> new Question(call, call.requestId(), false)).toList());
  }

  int openCount() {
    return openCount;
  }

  /** Of the questions that have been sent, whether or not they have an answer yet. */
  long longestWaitMicros() {
    return sent.stream()
        .mapToLong(question -> Math.min(question.answeredAt, timeline.now()) - question.sentAt)
        .max()
        .orElse(0);
  }

  private void askAfter(long micros, List<Question> questions) {
    openCount += questions.size();
    timeline.after(
        micros,
        () -> {
          for (Question question : questions) {
            sent.add(question);
            question.sentAt = timeline.now();
            question.wasAnswered = firstReplies.containsKey(question.requestId);
            question.mustFollowPosition = question.wasAnswered ? -1 : highestAnsweredPosition;
          }
          ask(questions);
        });
  }

  private void ask(List<Question> questions) {
    List<Question> open = questions.stream().filter(question -> !question.isAnswered).toList();
    if (open.isEmpty()) {
      return;
    }
    boolean[] retried = {false};
    Runnable retry =
        () -> {
          if (!retried[0]) {
            retried[0] = true;
            ask(open);
          }
        };
    List<Submission> submissions = open.stream().map(question -> question.submission).toList();
    SimulatedProcess process = cluster.anyMachine().process().orElse(null);
    timeline.after(process == null ? 200 * MILLI : timeline.span(TIMEOUT / 100, TIMEOUT), retry);
    if (process != null) {
      process.post(
          worker -> worker.submit(clientOf(open), submissions, replies -> answered(open, replies)));
    }
  }

  /** A few clients, so that some have several calls waiting. */
  private static long clientOf(List<Question> questions) {
    return questions.getFirst().requestId.hashCode() % 3;
  }

  private void answered(List<Question> questions, Reply[] replies) {
    for (int i = 0; i < replies.length; i++) {
      Question question = questions.get(i);
      if (replies[i] != null && replies[i].status() == Reply.Status.QUARANTINED) {
        require(
            cluster.killers.requestIds().contains(question.requestId),
            question.requestId + " is innocent, but was refused as quarantined");
      } else if (replies[i] != null) {
        check(question, replies[i]);
        if (!question.isAnswered) {
          question.isAnswered = true;
          question.answeredAt = timeline.now();
          openCount--;
          maybeAskAgain(question);
        }
      }
    }
  }

  private void check(Question question, Reply reply) {
    String id = question.requestId;
    timeline.count("replies_checked", 1);
    if (question.submission.isRead()) {
      require(
          reply.position() >= question.mustFollowPosition,
          "a read is as of a position before one that was answered before it was sent");
      truth.noteRead(reads.indexOf(question.submission), reply);
      highestAnsweredPosition = Math.max(highestAnsweredPosition, reply.position());
      return;
    }
    if (question.isConflict) {
      require(
          reply.status() == Reply.Status.CONFLICT,
          "another call with the ID " + id + " was not refused");
      return;
    }
    if (reply.status() == Reply.Status.UNKNOWN
        && question.submission instanceof Submission.Lookup) {
      require(!question.wasAnswered, "a look-up missed " + id + ", which had been answered");
      return;
    }
    Truth.Verdict verdict =
        truth
            .verdictOn(id)
            .orElseThrow(() -> new AssertionError(id + " was answered before it was durable"));
    require(
        reply.position() == verdict.facts().position(),
        id + " has another position than in the log");
    require(
        reply.timeMillis() == verdict.facts().timeMillis(),
        id + " has another time than in the log");
    require(verdict.isRight().test(reply), id + " has another result than the serial run");
    Reply first = firstReplies.computeIfAbsent(id, _ -> reply);
    require(Arrays.equals(first.body(), reply.body()), "a retry of " + id + " got another reply");
    if (question.submission instanceof Submission.Call) {
      require(
          reply.position() > question.mustFollowPosition,
          id + " is ordered before a request that was answered before it was sent");
      highestAnsweredPosition = Math.max(highestAnsweredPosition, reply.position());
    }
  }

  private void maybeAskAgain(Question answered) {
    if (!(answered.submission instanceof Submission.Call call)
        || answered.wasAnswered
        || call.isRead()
        || !timeline.chance(0.2)) {
      return;
    }
    String id = call.requestId();
    byte[] other = anyCall().call();
    List<Question> again = new ArrayList<>();
    again.add(new Question(timeline.chance(0.5) ? call : new Submission.Lookup(id), id, false));
    if (!Arrays.equals(other, call.call()) && timeline.chance(0.3)) {
      again.add(new Question(new Submission.Call(id, other), id, true));
    }
    askAfter(timeline.span(10, 2 * SECOND), again);
  }

  private Submission.Call anyCall() {
    return calls.get(timeline.random.nextInt(calls.size()));
  }
}
