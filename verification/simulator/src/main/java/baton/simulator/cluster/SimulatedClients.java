package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;
import static baton.simulator.cluster.LogOracle.require;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Sends the workload, retries until answered, asks again later, and checks each reply as it comes.
 */
final class SimulatedClients {
  private static final long TIMEOUT = 3 * SECOND;
  private static final long TIME_TO_ANSWER = 200 * MILLI;

  /** {@code wasAnswered}: whether its ID had a reply when it was first sent. */
  private static final class SentRequest {
    final Submission submission;
    final String requestId;
    final boolean isConflict;
    boolean wasAnswered;
    long mustFollowPosition;
    boolean isAnswered;
    long sentAt;
    long answeredAt = Long.MAX_VALUE;

    SentRequest(Submission submission, String requestId, boolean isConflict) {
      this.submission = submission;
      this.requestId = requestId;
      this.isConflict = isConflict;
    }
  }

  private final SimulatedCluster cluster;
  private final EventLoop eventLoop;
  private final LogOracle oracle;
  private final List<Submission.Call> calls;
  private final List<Submission.Call> reads;
  private final Map<String, SubmissionReply> firstReplies = new HashMap<>();
  private final Map<String, Long> boundsOfFirstCalls = new HashMap<>();
  private final List<SentRequest> sent = new ArrayList<>();
  private long highestAnsweredPosition = -1;
  private int openCount;
  private int unsentCount;

  SimulatedClients(SimulatedCluster cluster, LogOracle oracle, List<Submission.Call> calls) {
    this.cluster = cluster;
    this.oracle = oracle;
    this.calls = calls;
    reads = oracle.reads();
    eventLoop = cluster.eventLoop;
  }

  /** Spreads the calls over that time, in bursts, so that batches have something to fight over. */
  void sendOver(long micros) {
    int maxInGroup = 1 + eventLoop.random.nextInt(12);
    long at = 0;
    for (int from = 0, to; from < calls.size(); from = to) {
      to = Math.min(calls.size(), from + 1 + eventLoop.random.nextInt(maxInGroup));
      at = eventLoop.chance(0.6) ? at : micros * from / calls.size();
      // Each burst takes its share of the reads along, so that they meet in a batch.
      Stream<Submission.Call> alongside =
          reads
              .subList(reads.size() * from / calls.size(), reads.size() * to / calls.size())
              .stream();
      askAfter(
          at,
          Stream.concat(calls.subList(from, to).stream(), alongside)
              .map(call -> new SentRequest(call, call.requestId(), false))
              .toList());
    }
    for (int left = calls.size() / 5; left > 0; left--) {
      String requestId = anyCall().requestId();
      askAfter(
          eventLoop.random.nextLong(micros),
          List.of(new SentRequest(new Submission.Lookup(requestId), requestId, false)));
    }
  }

  /** Sends each call once, at equal gaps, so that some come late whatever is drawn. */
  void sendEvenlyOver(long micros) {
    for (int i = 0; i < calls.size(); i++) {
      Submission.Call call = calls.get(i);
      askAfter(micros * i / calls.size(), List.of(new SentRequest(call, call.requestId(), false)));
    }
  }

  /** Sends every call once more. */
  void repeatAll() {
    askAfter(
        0, calls.stream().map(call -> new SentRequest(call, call.requestId(), false)).toList());
  }

  int openCount() {
    return openCount;
  }

  /** The open questions whose time to be sent has not come. */
  int unsentCount() {
    return unsentCount;
  }

  /** The open questions that repeat an answered one, and were sent too lately to have an answer. */
  int justRepeatedCount() {
    return (int)
        sent.stream()
            .filter(
                request ->
                    request.wasAnswered
                        && !request.isAnswered
                        && eventLoop.now() - request.sentAt < TIME_TO_ANSWER)
            .count();
  }

  /** Of the questions that have been sent, whether or not they have an answer yet. */
  long longestWaitMicros() {
    return sent.stream()
        .mapToLong(request -> Math.min(request.answeredAt, eventLoop.now()) - request.sentAt)
        .max()
        .orElse(0);
  }

  private void askAfter(long micros, List<SentRequest> requests) {
    openCount += requests.size();
    unsentCount += requests.size();
    eventLoop.after(
        micros,
        () -> {
          unsentCount -= requests.size();
          for (SentRequest request : requests) {
            sent.add(request);
            request.sentAt = eventLoop.now();
            request.wasAnswered = firstReplies.containsKey(request.requestId);
            request.mustFollowPosition = request.wasAnswered ? -1 : mustFollowPosition(request);
          }
          ask(requests);
        });
  }

  /** A repeat gets the first call's position, which may have been given long before any reply. */
  private long mustFollowPosition(SentRequest request) {
    return request.submission instanceof Submission.Call
            && !request.submission.isRead()
            && !request.isConflict
        ? boundsOfFirstCalls.computeIfAbsent(request.requestId, _ -> highestAnsweredPosition)
        : highestAnsweredPosition;
  }

  private void ask(List<SentRequest> requests) {
    List<SentRequest> open = requests.stream().filter(request -> !request.isAnswered).toList();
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
    List<Submission> submissions = open.stream().map(request -> request.submission).toList();
    SimulatedProcess process = cluster.anyMachine().process().orElse(null);
    eventLoop.after(process == null ? 200 * MILLI : eventLoop.span(TIMEOUT / 100, TIMEOUT), retry);
    if (process != null) {
      process.post(
          worker -> worker.submit(clientOf(open), submissions, replies -> answered(open, replies)));
    }
  }

  /** A few clients, so that some have several calls waiting. */
  private static long clientOf(List<SentRequest> requests) {
    return requests.getFirst().requestId.hashCode() % 3;
  }

  private void answered(List<SentRequest> requests, SubmissionReply[] replies) {
    for (int i = 0; i < replies.length; i++) {
      SentRequest request = requests.get(i);
      if (replies[i] != null && replies[i].status() == SubmissionReply.Status.QUARANTINED) {
        require(
            cluster.poisonRequests.requestIds().contains(request.requestId),
            request.requestId + " is innocent, but was refused as quarantined");
      } else if (replies[i] != null) {
        check(request, replies[i]);
        if (!request.isAnswered) {
          request.isAnswered = true;
          request.answeredAt = eventLoop.now();
          openCount--;
          maybeAskAgain(request);
        }
      }
    }
  }

  private void check(SentRequest request, SubmissionReply reply) {
    String id = request.requestId;
    eventLoop.count("replies_checked", 1);
    if (request.submission.isRead()) {
      require(
          reply.position() >= request.mustFollowPosition,
          "a read is as of a position before one that was answered before it was sent");
      oracle.noteRead(reads.indexOf(request.submission), reply);
      highestAnsweredPosition = Math.max(highestAnsweredPosition, reply.position());
      return;
    }
    if (request.isConflict) {
      require(
          reply.status() == SubmissionReply.Status.CONFLICT,
          "another call with the ID " + id + " was not refused");
      return;
    }
    if (reply.status() == SubmissionReply.Status.UNKNOWN
        && request.submission instanceof Submission.Lookup) {
      require(!request.wasAnswered, "a look-up missed " + id + ", which had been answered");
      return;
    }
    require(oracle.isCommitted(reply.position()), id + " was answered before it was durable");
    oracle.onceSettled(reply.position(), () -> compareWithTheLog(id, reply));
    SubmissionReply first = firstReplies.computeIfAbsent(id, _ -> reply);
    require(Arrays.equals(first.body(), reply.body()), "a retry of " + id + " got another reply");
    if (request.submission instanceof Submission.Call) {
      require(
          reply.position() > request.mustFollowPosition,
          id + " is ordered before a request that was answered before it was sent");
      highestAnsweredPosition = Math.max(highestAnsweredPosition, reply.position());
    }
  }

  private void compareWithTheLog(String id, SubmissionReply reply) {
    LogOracle.Verdict verdict =
        oracle
            .verdictOn(id)
            .orElseThrow(() -> new AssertionError(id + " was answered before it was durable"));
    require(
        reply.position() == verdict.facts().position(),
        id + " has another position than in the log");
    require(
        reply.timeMillis() == verdict.facts().timeMillis(),
        id + " has another time than in the log");
    require(verdict.isRight().test(reply), id + " has another result than the serial run");
  }

  private void maybeAskAgain(SentRequest answered) {
    if (!(answered.submission instanceof Submission.Call call)
        || answered.wasAnswered
        || call.isRead()
        || !eventLoop.chance(0.2)) {
      return;
    }
    String id = call.requestId();
    byte[] other = anyCall().call();
    List<SentRequest> again = new ArrayList<>();
    again.add(new SentRequest(eventLoop.chance(0.5) ? call : new Submission.Lookup(id), id, false));
    if (!Arrays.equals(other, call.call()) && eventLoop.chance(0.3)) {
      again.add(new SentRequest(new Submission.Call(id, other), id, true));
    }
    askAfter(eventLoop.span(10, 2 * SECOND), again);
  }

  private Submission.Call anyCall() {
    return calls.get(eventLoop.random.nextInt(calls.size()));
  }
}
