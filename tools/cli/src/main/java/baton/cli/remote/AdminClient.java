package baton.cli.remote;

import baton.client.ClientSettings;
import baton.command.TokenFiles;
import baton.command.UsageException;
import baton.engine.cluster.WorkerStatus;
import baton.engine.state.DatedIds;
import baton.steps.calls.JsonInput;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;

/**
 * Uses the routes for operators. They are all safe to repeat, so it tries one worker after another.
 */
final class AdminClient {
  private static final Duration USUAL_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration OPENING_TIMEOUT = Duration.ofSeconds(20);

  /** How long a worker may be silent before it is probed, and then again, if others could serve. */
  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(10);

  private static final Duration PAUSE = Duration.ofMillis(250);

  /** Of the timeout. No proxy is set to wait less for an answer. */
  private static final int LEAST_PATIENCE_DIVISOR = 30;

  /** A worker or a proxy answers these for trouble that may pass. */
  private static final Set<Integer> PASSING_STATUSES = Set.of(408, 429, 502, 503, 504);

  private static final ObjectMapper JSON = new ObjectMapper(JsonInput.factoryBuilder().build());

  private static final Pattern CLOSED = Pattern.compile("(?i)terminated|closed|reset|broken pipe");

  private interface Exchange {
    HttpResponse<String> run(HttpClient http, URI worker, HttpRequest.Builder request)
        throws IOException, InterruptedException;
  }

  private final ClientSettings settings;
  private final Duration timeout;
  private final List<URI> workers;
  private final FoundSecrets secrets = new FoundSecrets();

  /** Null if a request ends as soon as no worker takes a connection. */
  private PrintWriter restartNotices;

  /** The index of the worker that answered last, with which the next request begins. */
  private volatile int answeringWorker;

  AdminClient(ConnectionOptions connection) throws IOException {
    this(connection, connection.settings(TokenFiles.ADMIN_VARIABLE));
  }

  /** With the token of those settings. */
  AdminClient(ConnectionOptions connection, ClientSettings settings) {
    this(settings, connection.timeout(USUAL_TIMEOUT), settings.workers());
  }

  private AdminClient(ClientSettings settings, Duration timeout, List<URI> workers) {
    this.settings = settings;
    this.timeout = timeout;
    this.workers = workers;
  }

  /** For what only that worker can do. */
  AdminClient at(URI worker, Duration timeout) {
    return new AdminClient(settings, timeout, List.of(worker));
  }

  /**
   * Makes it keep trying until the timeout while no worker takes a connection, and say so there.
   */
  AdminClient outlastingRestarts(PrintWriter notices) {
    restartNotices = notices;
    return this;
  }

  List<URI> workers() {
    return workers;
  }

  /** Posts the body, and returns the sentence that says what was done. */
  String change(String path, byte[] body) throws IOException, InterruptedException {
    return messageIn(post(path, body));
  }

  /**
   * It outwaits the timeout for as long as the worker shows that it is alive. The work must go on
   * without its caller, since the request is repeated whenever a proxy tires of waiting.
   */
  String postHoweverLong(String path, byte[] body) throws InterruptedException {
    return send("POST", path, body, this::exchangeBeyondProxysPatience);
  }

  private static String messageIn(String json) throws IOException {
    return JSON.readTree(json).path("message").asText();
  }

  String post(String path, byte[] body) throws InterruptedException {
    return send("POST", path, body, this::exchangeInTime);
  }

  /** For a route that runs a call. Every try has the same request ID, so it takes effect once. */
  String postOnce(String path) throws InterruptedException {
    return postOnce(path, new byte[0]);
  }

  String postOnce(String path, byte[] body) throws InterruptedException {
    // The log's time, and so the horizon, may be ahead of this host's clock.
    long logMillis =
        ArgumentText.read(get("/v1/admin/status")).at("/gauges/" + WorkerStatus.LOG_TIME).asLong();
    String id = DatedIds.of(Math.max(logMillis, System.currentTimeMillis()), UUID.randomUUID());
    return send(
        "POST",
        path,
        body,
        (http, worker, request) ->
            exchangeInTime(http, worker, request.header("Idempotency-Key", id)));
  }

  /** It outwaits the timeout for as long as the worker shows that it is alive. */
  String getHoweverLong(String path) throws InterruptedException {
    return send("GET", path, new byte[0], this::exchangeWhileAlive);
  }

  String get(String path) throws InterruptedException {
    return send("GET", path, new byte[0], this::exchangeInTime);
  }

  /** False if the worker answers 404. */
  boolean has(String path) throws InterruptedException {
    try {
      var _ = get(path);
      return true;
    } catch (UsageException refusal) {
      if (refusal.getCause() instanceof NoSuchElementException) {
        return false;
      }
      throw refusal;
    }
  }

  /** For one segment of a path. */
  static String encode(String segment) {
    return URLEncoder.encode(segment, StandardCharsets.UTF_8).replace("+", "%20");
  }

  private String send(String method, String path, byte[] body, Exchange exchange)
      throws InterruptedException {
    Instant deadline = Instant.now().plus(timeout);
    try (HttpClient http = settings.newHttpClient()) {
      int unreachableInARow = 0;
      for (int attempt = answeringWorker; ; attempt++) {
        URI worker = workers().get(attempt % workers().size());
        HttpRequest.Builder request = secrets.addTo(settings.request(worker, path), worker);
        request.method(method, HttpRequest.BodyPublishers.ofByteArray(body));
        try {
          HttpResponse<String> response = exchange.run(http, worker, request);
          if (secrets.learnFrom(worker, response.statusCode(), response.body())) {
            attempt--; // The same worker again.
            continue;
          }
          answeringWorker = attempt % workers().size();
          return accept(response.statusCode(), response.body(), worker);
        } catch (IOException e) {
          requireWorkingTls(e, worker);
          unreachableInARow = e instanceof ConnectException ? unreachableInARow + 1 : 0;
          boolean isLate = Instant.now().isAfter(deadline);
          if (unreachableInARow >= workers().size() && (isLate || restartNotices == null)) {
            throw new UsageException("Cannot connect to " + worker + ".", e);
          } else if (isLate) {
            throw new UsageException("Gave up on " + worker + ": " + e.getMessage() + ".", e);
          } else if (unreachableInARow == workers().size()) {
            restartNotices.println("baton: cannot connect to " + worker + "; trying again");
          }
        }
        Thread.sleep(PAUSE);
      }
    }
  }

  private HttpResponse<String> exchangeInTime(
      HttpClient http, URI worker, HttpRequest.Builder request)
      throws IOException, InterruptedException {
    return exchangeWhileAlive(http, worker, request, Instant.now().plus(timeout));
  }

  /** The JDK's own timeout ends with the headers, so it would wait for ever for a body. */
  private static <T> T await(Future<T> response, Duration patience)
      throws IOException, InterruptedException {
    try {
      return response.get(patience.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException late) {
      throw new IOException("request timed out", late);
    } catch (ExecutionException failure) {
      throw causeOf(failure);
    } finally {
      response.cancel(true);
    }
  }

  private static IOException causeOf(ExecutionException failure) {
    return failure.getCause() instanceof IOException cause ? cause : new IOException(failure);
  }

  /**
   * The JDK also reports a connection that closes in its handshake so, which is worth another try.
   */
  static void requireWorkingTls(IOException failure, URI worker) {
    if (failure instanceof SSLException
        && !CLOSED.matcher(String.valueOf(failure.getMessage())).find()) {
      throw new UsageException("TLS with " + worker + " failed; check the URL and --ca.", failure);
    }
  }

  /** A proxy that tires answers 504, or hangs up. One that does so at once has other trouble. */
  private HttpResponse<String> exchangeBeyondProxysPatience(
      HttpClient http, URI worker, HttpRequest.Builder request)
      throws IOException, InterruptedException {
    while (true) {
      Instant earliest = Instant.now().plus(timeout.dividedBy(LEAST_PATIENCE_DIVISOR));
      try {
        HttpResponse<String> response = exchangeWhileAlive(http, worker, request);
        if (response.statusCode() != 504 || !wasAtWork(http, worker, earliest)) {
          return response;
        }
      } catch (IOException cut) {
        if (cut.getCause() instanceof TimeoutException || !wasAtWork(http, worker, earliest)) {
          throw cut;
        }
      }
    }
  }

  private boolean wasAtWork(HttpClient http, URI worker, Instant earliest)
      throws IOException, InterruptedException {
    return Instant.now().isAfter(earliest) && healthStatus(http, worker) == 200;
  }

  private int healthStatus(HttpClient http, URI worker) throws IOException, InterruptedException {
    HttpRequest probe = settings.request(worker, "/healthz").build();
    return await(http.sendAsync(probe, HttpResponse.BodyHandlers.discarding()), allowedSilence())
        .statusCode();
  }

  /** A frozen worker must leave the others some of the timeout. */
  private Duration allowedSilence() {
    return workers.size() == 1
        ? timeout.dividedBy(2)
        : Collections.min(List.of(timeout.dividedBy(4), LONGEST_SILENCE));
  }

  private HttpResponse<String> exchangeWhileAlive(
      HttpClient http, URI worker, HttpRequest.Builder request)
      throws IOException, InterruptedException {
    return exchangeWhileAlive(http, worker, request, Instant.MAX);
  }

  private HttpResponse<String> exchangeWhileAlive(
      HttpClient http, URI worker, HttpRequest.Builder request, Instant deadline)
      throws IOException, InterruptedException {
    Future<HttpResponse<String>> response =
        http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
    try {
      while (true) {
        try {
          return response.get(allowedSilence().toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException stillAtWork) {
          if (!Instant.now().isBefore(deadline)) {
            throw new IOException("request timed out", stillAtWork);
          }
          requireAlive(http, worker, response);
        }
      }
    } catch (ExecutionException failure) {
      throw causeOf(failure);
    } finally {
      response.cancel(true);
    }
  }

  private void requireAlive(HttpClient http, URI worker, Future<?> response)
      throws IOException, InterruptedException {
    try {
      var _ = healthStatus(http, worker);
    } catch (IOException silent) {
      if (!response.isDone()) {
        throw silent;
      }
    }
  }

  /**
   * Opens a response that has no end. Throws an {@link IOException} for what is worth another try.
   */
  HttpResponse<InputStream> open(HttpClient http, URI worker, String path)
      throws IOException, InterruptedException {
    HttpRequest request =
        secrets.addTo(settings.request(worker, path), worker).timeout(OPENING_TIMEOUT).build();
    HttpResponse<InputStream> response =
        http.send(request, HttpResponse.BodyHandlers.ofInputStream());
    if (response.statusCode() != 200) {
      try (InputStream body = response.body()) {
        String refusal = new String(body.readAllBytes(), StandardCharsets.UTF_8);
        if (secrets.learnFrom(worker, response.statusCode(), refusal)) {
          return open(http, worker, path);
        }
        accept(response.statusCode(), refusal, worker);
      }
    }
    return response;
  }

  HttpClient newHttpClient() {
    return settings.newHttpClient();
  }

  Duration timeout() {
    return timeout;
  }

  /** Throws an {@link IOException} for what is worth another try. */
  private static String accept(int status, String body, URI worker) throws IOException {
    JsonNode json;
    try {
      json = JSON.readTree(body);
    } catch (JacksonException e) {
      if (PASSING_STATUSES.contains(status)) {
        throw new IOException("status " + status, e);
      }
      String advice = status == 413 ? " Raise the limit on bodies of the proxy before it." : "";
      throw new UsageException(
          "%s does not answer like a Baton worker (status %d).%s".formatted(worker, status, advice),
          e);
    }
    String problem = json.at("/error/message").asText("status " + status).replaceFirst("\\.$", "");
    if (PASSING_STATUSES.contains(status)) {
      throw new IOException(problem);
    }
    return switch (status) {
      case 200 -> body;
      case 422 ->
          throw new UsageException(
              "Aborted with " + json.at("/error/type").asText() + ": " + problem + ".");
      case 404 ->
          throw new UsageException("Refused: " + problem + ".", new NoSuchElementException());
      case 401 ->
          throw new UsageException(
              "Refused: %s.%s"
                  .formatted(
                      problem,
                      json.has("tokenFile")
                          ? " Through a proxy or a redirected port, give that file as --token-file."
                          : ""));
      case 403 -> throw new UsageException("Refused: " + problem + ".", new SecurityException());
      default -> throw new UsageException("Refused: " + problem + ".");
    };
  }
}
