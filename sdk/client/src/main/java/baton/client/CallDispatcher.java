package baton.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Gathers calls into batches, and sends each until it is answered. No call is delayed to fill a
 * batch: batches form only while every sender is busy.
 */
final class CallDispatcher {
  private static final int MAX_SENDERS = 32;
  private static final int MAX_BATCH_ENTRIES = 1_000;

  /** Without the IDs, which leaves room for those in the 1 MiB that nginx takes by default. */
  private static final int MAX_BATCH_BYTES = 512 << 10;

  private static final Duration REST = Duration.ofSeconds(1);
  private static final long HORIZON_TIMEOUT_MILLIS = 2_000;
  private static final String OLDEST_ID = "00000000-0001-7000-8000-000000000000";

  private final ClientSettings settings;
  private final NameRoutes routes;
  private volatile HttpClient http;
  private final WorkerRotation rotation;
  private final ExecutorService threads = Executors.newCachedThreadPool(CallDispatcher::daemon);
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(CallDispatcher::daemon);

  /** Timeouts follow this, so that a slow cluster is not buried in repeats. */
  private final AtomicLong usualWaitMillis = new AtomicLong();

  private final ArrayDeque<InFlightCall> waiting = new ArrayDeque<>();
  private int senders;

  private final Object horizonLock = new Object();
  private volatile boolean hasAskedForHorizon;

  CallDispatcher(ClientSettings settings, NameRoutes routes) {
    this.routes = routes;
    this.settings = settings;
    http = settings.newHttpClient(HttpClient.Version.HTTP_2, routes);
    rotation = new WorkerRotation(settings.workers);
  }

  synchronized void add(InFlightCall delivery) {
    waiting.add(delivery);
    if (senders < MAX_SENDERS) {
      senders++;
      threads.execute(this::sendAll);
    }
  }

  void stop() {
    timer.shutdown();
    threads.shutdown();
    closeSoon(http);
  }

  /**
   * An open HTTP client keeps its connections, and delays the JVM's exit by 300 ms. It can be
   * closed from Java 21 on. That waits for its requests, so another thread does it.
   */
  static void closeSoon(Object httpClient) {
    if (httpClient instanceof AutoCloseable closeable) {
      daemon(
              new FutureTask<>(
                  () -> {
                    closeable.close();
                    return null;
                  }))
          .start();
    }
  }

  private void sendAll() {
    for (List<InFlightCall> batch; !(batch = nextBatch()).isEmpty(); ) {
      if (!hasAskedForHorizon && batch.stream().anyMatch(call -> !call.requestId.isFixed())) {
        askForHorizon(Math.min(HORIZON_TIMEOUT_MILLIS, batch.get(0).millisLeft() / 4));
      }
      send(batch, rotation.pick());
    }
  }

  /**
   * Looks up an ID that has long expired, before this client dates its first. A 410 to a call would
   * come too late, since it leaves open whether the call has run.
   */
  private void askForHorizon(long timeoutMillis) {
    long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    synchronized (horizonLock) {
      for (int i = 0; i < settings.workers.size() && !hasAskedForHorizon; i++) {
        long millisLeft = TimeUnit.NANOSECONDS.toMillis(endNanos - System.nanoTime());
        hasAskedForHorizon = millisLeft <= 0 || asksForHorizon(rotation.pick(), millisLeft);
      }
      hasAskedForHorizon = true;
    }
  }

  /** Returns whether the worker answered. If none does, the calls will report what is wrong. */
  private boolean asksForHorizon(URI worker, long timeoutMillis) {
    long startNanos = System.nanoTime();
    try {
      HttpRequest lookUp = settings.request(worker, "/v1/requests/" + OLDEST_ID).build();
      RequestId.noteHorizon(
          parse(exchange(lookUp, timeoutMillis, line -> {}).body()).path("horizon").asLong());
      return true;
    } catch (RuntimeException unanswered) {
      routes.passOver(worker, startNanos, false);
      return false;
    }
  }

  /** An empty batch retires the sender. */
  private synchronized List<InFlightCall> nextBatch() {
    List<InFlightCall> batch = new ArrayList<>();
    long bytes = 0;
    while (!waiting.isEmpty() && batch.size() < MAX_BATCH_ENTRIES) {
      bytes += waiting.peek().entry.length;
      if (!batch.isEmpty()
          && (bytes > MAX_BATCH_BYTES
              || !waiting.peek().traceHeaders.equals(batch.get(0).traceHeaders))) {
        break;
      }
      batch.add(waiting.remove());
    }
    senders -= batch.isEmpty() ? 1 : 0;
    return batch;
  }

  private void send(List<InFlightCall> batch, URI worker) {
    long millisLeft = batch.stream().mapToLong(InFlightCall::millisLeft).max().orElseThrow();
    long least = batch.stream().mapToLong(InFlightCall::leastTimeoutMillis).max().orElseThrow();
    long timeout = Math.max(least, 4 * usualWaitMillis.get());
    long startNanos = System.nanoTime();
    // A call leaves its place once it is answered, or belongs to its next attempt.
    InFlightCall[] open = batch.toArray(InFlightCall[]::new);
    try {
      HttpRequest.Builder request =
          settings
              .request(worker, "/v1/batch")
              .header("Content-Type", "application/json")
              .header("Accept", ReplyLines.TYPE + ", application/json")
              .POST(HttpRequest.BodyPublishers.ofByteArray(body(batch)));
      batch.get(0).traceHeaders.forEach(request::header);
      long waitedMillis = batch.stream().mapToLong(InFlightCall::waitedMillis).max().orElseThrow();
      if (waitedMillis > 0) {
        request.header("Baton-Waited", Long.toString(Math.min(waitedMillis, Integer.MAX_VALUE)));
      }
      long timeoutMillis = Math.max(1, Math.min(timeout, millisLeft));
      receive(
          open,
          worker,
          exchange(request.build(), timeoutMillis, line -> receiveLine(open, worker, line)));
      if (batch.stream().noneMatch(delivery -> delivery.answer.isDone())) {
        routes.passOver(worker, startNanos, true);
      }
    } catch (RuntimeException e) {
      Throwable cause = e instanceof CompletionException ? e.getCause() : e;
      Duration waited = Duration.ofNanos(System.nanoTime() - startNanos);
      rotation.rest(worker, REST.plus(waited.multipliedBy(4)));
      routes.passOver(worker, startNanos, false);
      String obstacle = obstacleToConnecting(cause, worker);
      String problem = obstacle != null ? obstacle : worker + ": " + cause;
      for (InFlightCall delivery : open) {
        if (delivery != null) {
          delivery.noteUnansweredFor(waited.toMillis());
          retry(delivery, delivery.failed(problem, obstacle == null));
        }
      }
    }
    long waitMillis = (System.nanoTime() - startNanos) / 1_000_000;
    usualWaitMillis.updateAndGet(usual -> usual + (waitMillis - usual) / 8);
  }

  /** Null unless the failure shows that no request can have arrived. */
  static String obstacleToConnecting(Throwable failure, URI worker) {
    if (failure instanceof ConnectException || failure instanceof HttpConnectTimeoutException) {
      return "cannot connect to " + worker;
    }
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof CertificateException) {
        return "the certificate of " + worker + " is not trusted";
      }
    }
    return null;
  }

  /** The HTTP client's own timeout would not cover a body that stops half-way. */
  private HttpResponse<byte[]> exchange(
      HttpRequest request, long timeoutMillis, Consumer<byte[]> onLine) {
    HttpClient client = http;
    ReplyLines lines = new ReplyLines();
    var response = client.sendAsync(request, lines);
    try {
      var ended =
          response
              .copy()
              .orTimeout(timeoutMillis, TimeUnit.MILLISECONDS)
              .whenComplete((whole, failure) -> lines.end());
      for (byte[] line; (line = lines.next()) != null; ) {
        onLine.accept(line);
      }
      return ended.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof TimeoutException) {
        dropConnections(client);
      }
      throw e;
    } finally {
      response.cancel(true);
    }
  }

  /**
   * In HTTP/2 a cancelled request leaves its connection open, so every retry would take the same
   * dead path, such as a load balancer's to a frozen worker. Only a new HTTP client is sure to
   * connect afresh. The old one closes itself once its requests have ended and it is collected.
   */
  private synchronized void dropConnections(HttpClient suspect) {
    if (http == suspect) {
      http = settings.newHttpClient(HttpClient.Version.HTTP_2, routes);
    }
  }

  private void receiveLine(InFlightCall[] open, URI worker, byte[] line) {
    JsonNode json = parse(line);
    int index = json.path("entry").asInt(-1);
    if (index >= 0 && index < open.length) {
      settle(open, index, worker, 200, json.path("reply"));
    }
  }

  /** Settles the calls that had no line. */
  private void receive(InFlightCall[] open, URI worker, HttpResponse<byte[]> response) {
    JsonNode json = parse(response.body());
    if (!json.isArray() && !ReplyLines.areIn(response.statusCode(), response.headers())) {
      String seconds = response.headers().firstValue("Retry-After").orElse("");
      boolean isGiven = seconds.matches("\\d{1,4}");
      rotation.rest(worker, isGiven ? Duration.ofSeconds(Long.parseLong(seconds)) : REST);
    }
    if (response.statusCode() == 503) {
      retryTogether(open, problemIn(json, worker, response.statusCode()));
    }
    for (int i = 0; i < open.length; i++) {
      settle(open, i, worker, response.statusCode(), json.isArray() ? json.path(i) : json);
    }
  }

  /**
   * The sender itself waits out a refused batch's backoff, and the batch then goes before all that
   * came later. Otherwise the senders would run through the waiting calls as fast as they are
   * refused, and each of those would come back by itself.
   */
  private void retryTogether(InFlightCall[] refused, String problem) {
    List<InFlightCall> again = new ArrayList<>();
    long pauseMillis = 0;
    for (InFlightCall delivery : refused) {
      long waitMillis = delivery.refused(problem);
      if (waitMillis >= 0) {
        pauseMillis = again.isEmpty() ? waitMillis : pauseMillis;
        again.add(delivery);
      }
    }
    Arrays.fill(refused, null);
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(pauseMillis));
    putBack(again);
  }

  private synchronized void putBack(List<InFlightCall> calls) {
    for (int i = calls.size() - 1; i >= 0; i--) {
      waiting.addFirst(calls.get(i));
    }
  }

  private static String problemIn(JsonNode reply, URI worker, int status) {
    return worker + ": " + reply.at("/error/message").asText("HTTP " + status);
  }

  private void settle(InFlightCall[] open, int index, URI worker, int status, JsonNode reply) {
    InFlightCall delivery = open[index];
    if (delivery == null) {
      return;
    }
    boolean isFinal = status != 408 && delivery.accept(reply);
    open[index] = null;
    if (!isFinal) {
      retry(delivery, delivery.refused(problemIn(reply, worker, status)));
    }
  }

  private void retry(InFlightCall delivery, long waitMillis) {
    if (waitMillis >= 0) {
      var unused = timer.schedule(() -> add(delivery), waitMillis, TimeUnit.MILLISECONDS);
    }
  }

  private static byte[] body(List<InFlightCall> batch) {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    for (InFlightCall delivery : batch) {
      body.write(body.size() == 0 ? '[' : ',');
      body.writeBytes(
          ("{\"id\":" + new TextNode(delivery.requestId.text()) + ",")
              .getBytes(StandardCharsets.UTF_8));
      body.write(delivery.entry, 1, delivery.entry.length - 1);
    }
    body.write(']');
    return body.toByteArray();
  }

  /** A proxy may answer with a page of its own, which settles nothing. */
  static JsonNode parse(byte[] body) {
    try {
      return ClientJson.parse(body);
    } catch (IOException e) {
      return MissingNode.getInstance();
    }
  }

  static Thread daemon(Runnable work) {
    Thread thread = new Thread(work, "baton-client");
    thread.setDaemon(true);
    return thread;
  }
}
