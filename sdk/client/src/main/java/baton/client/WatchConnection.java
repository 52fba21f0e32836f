package baton.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/** One stream of server-sent events from one worker. It keeps only the newest event. */
final class WatchConnection {
  /** Three of a worker's heartbeats. */
  private static final long LONGEST_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(15);

  private static final String DATA = "data:";

  private final URI worker;
  private CompletableFuture<HttpResponse<byte[]>> response;
  private long silenceEndNanos;
  private String unfinished;
  private String newest;
  private Rejected rejection;

  /** Why the stream has ended, or null while it is open. */
  private String problem;

  private WatchConnection(URI worker, long patienceNanos) {
    this.worker = worker;
    silenceEndNanos = System.nanoTime() + Math.min(patienceNanos, LONGEST_SILENCE_NANOS);
  }

  static WatchConnection open(HttpClient http, URI worker, HttpRequest request, long millisLeft) {
    var connection = new WatchConnection(worker, TimeUnit.MILLISECONDS.toNanos(millisLeft));
    connection.response = http.sendAsync(request, connection::bodyOf);
    var unused = connection.response.whenComplete(connection::ended);
    return connection;
  }

  private BodySubscriber<byte[]> bodyOf(HttpResponse.ResponseInfo head) {
    return head.statusCode() == 200
        ? LineSplitter.of(this::heard, line -> add(new String(line, StandardCharsets.UTF_8)))
        : BodySubscribers.ofByteArray();
  }

  /** Waits for an event that has not been taken. Fails if the stream has ended or is silent. */
  synchronized Reply take() throws IOException, InterruptedException {
    while (newest == null) {
      long nanosLeft = silenceEndNanos - System.nanoTime();
      if (rejection != null) {
        throw rejection;
      } else if (problem != null || nanosLeft <= 0) {
        throw new IOException(problem != null ? problem : worker + " is silent");
      }
      TimeUnit.NANOSECONDS.timedWait(this, nanosLeft);
    }
    JsonNode event = CallDispatcher.parse(newest.getBytes(StandardCharsets.UTF_8));
    newest = null;
    if (!event.path("status").asText().equals("read")) {
      throw new IOException(worker + " sent an event that is no reply");
    }
    return new Reply(event);
  }

  void close() {
    response.cancel(true);
  }

  private synchronized void ended(HttpResponse<byte[]> whole, Throwable failure) {
    if (failure != null) {
      Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
      String obstacle = CallDispatcher.obstacleToConnecting(cause, worker);
      problem = obstacle != null ? obstacle : worker + ": " + cause;
    } else {
      JsonNode json = CallDispatcher.parse(whole.body());
      String message = json.at("/error/message").asText("HTTP " + whole.statusCode());
      problem = worker + ": " + message;
      if (json.path("status").asText().equals("rejected") && whole.statusCode() != 408) {
        rejection = new Rejected(json.at("/error/type").asText(), message);
      }
    }
    notifyAll();
  }

  private synchronized void heard() {
    silenceEndNanos = System.nanoTime() + LONGEST_SILENCE_NANOS;
  }

  /** An event counts only at its empty line, since a stream may break anywhere. */
  private synchronized void add(String line) {
    if (line.startsWith(DATA)) {
      unfinished = line.substring(DATA.length());
    } else if (line.isEmpty() && unfinished != null) {
      newest = unfinished;
      unfinished = null;
      notifyAll();
    }
  }
}
