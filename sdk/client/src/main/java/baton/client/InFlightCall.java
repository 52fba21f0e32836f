package baton.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A call that has no final answer yet, with its state of retries. Only one attempt at a time uses
 * it.
 */
final class InFlightCall {
  private static final long FIRST_TIMEOUT_MILLIS = 5_000;

  final RequestId requestId;

  /** Its entry in a batch, but for the ID. */
  final byte[] entry;

  final Map<String, String> traceHeaders;
  final CompletableFuture<Reply> answer = new CompletableFuture<>();

  private final RetrySchedule retries;
  private long leastTimeoutMillis = FIRST_TIMEOUT_MILLIS;
  private String lastRefusal;

  InFlightCall(
      RequestId requestId, byte[] entry, Map<String, String> traceHeaders, Duration deadline) {
    this.traceHeaders = traceHeaders;
    this.requestId = requestId;
    this.entry = entry;
    retries = new RetrySchedule(deadline);
  }

  /** Returns false if the reply is not final. */
  boolean accept(JsonNode reply) {
    String id = requestId.text();
    String status = reply.path("status").asText();
    if (status.equals("rejected")) {
      String reason = reply.at("/error/type").asText();
      String message = reply.at("/error/message").asText();
      if (message.equals("'exact' must be true or false")) {
        message =
            "these arguments would arrive otherwise than they are, until the cluster runs Baton 0.4.0";
      }
      // A deploy or a new token may turn away the retry of a call that ran.
      boolean isCertain = !requestId.mayHaveRun || reason.equals("conflict");
      answer.completeExceptionally(
          isCertain ? new Rejected(reason, message) : new InDoubt(id, message));
    } else if (status.equals("expired") && id.equals(reply.path("id").asText())) {
      RequestId.noteHorizon(reply.path("horizon").asLong());
      answer.completeExceptionally(
          new Expired(id, Instant.ofEpochMilli(reply.path("horizon").asLong())));
    } else if (status.matches("committed|aborted|read") && id.equals(reply.path("id").asText())) {
      requestId.mayHaveRun = true;
      answer.complete(new Reply(reply));
    }
    return answer.isDone();
  }

  /** Notes a refusal. Returns how long to wait before the next attempt, or -1 if it is too late. */
  long refused(String reason) {
    lastRefusal = reason;
    return setBack(reason, true);
  }

  /**
   * The same for an attempt with no response. The deadline may have cut it short, so a worker's
   * earlier refusal is reported too.
   */
  long failed(String problem, boolean mayHaveArrived) {
    return setBack(
        lastRefusal == null ? problem : lastRefusal + "; then " + problem, mayHaveArrived);
  }

  private long setBack(String problem, boolean mayHaveArrived) {
    if (mayHaveArrived) {
      requestId.mayHaveRun = true;
    }
    long waitMillis = retries.nextWaitMillis();
    if (waitMillis < 0) {
      answer.completeExceptionally(new InDoubt(requestId.text(), problem));
    }
    return waitMillis;
  }

  /** Each try that fails late doubles this, so that a slow call ends although others are quick. */
  long leastTimeoutMillis() {
    return leastTimeoutMillis;
  }

  void noteUnansweredFor(long millis) {
    leastTimeoutMillis *= millis > leastTimeoutMillis / 2 ? 2 : 1;
  }

  long waitedMillis() {
    return retries.waitedMillis();
  }

  long millisLeft() {
    return retries.millisLeft();
  }
}
