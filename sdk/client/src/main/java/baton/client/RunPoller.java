package baton.client;

import baton.Run;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.type.TypeFactory;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** Asks the workers in turn for one run's state. */
final class RunPoller<R> {
  /** Short, so that a worker which hangs is soon noticed. */
  private static final long LONGEST_WAIT_MILLIS = 10_000;

  /** How long a worker may take beyond the wait that it was asked for. */
  private static final long SLACK_MILLIS = 10_000;

  /** A testkit does not wait, and must not be asked in a tight loop. */
  private static final long PAUSE_MILLIS = 10;

  private final ClientSettings settings;

  /** It throws once the client is closed, which ends a wait. */
  private final Supplier<HttpClient> http;

  private final NameRoutes routes;
  private final WorkerRotation rotation;
  private final Class<?> runClass;
  private final JavaType resultType;
  private final String path;

  RunPoller(Run<R> run, ClientSettings settings, NameRoutes routes, Supplier<HttpClient> http) {
    this.settings = settings;
    this.routes = routes;
    this.http = http;
    rotation = new WorkerRotation(settings.workers);
    runClass = run.getClass();
    JavaType[] arguments = ClientJson.MAPPER.constructType(runClass).findTypeParameters(Run.class);
    resultType = arguments.length == 0 ? TypeFactory.unknownType() : arguments[0];
    // The key goes in the query, since a path cannot hold the keys "." and "..".
    path =
        "/v1/runs/%s/?key=%s"
            .formatted(Call.escape(runClass.getSimpleName()), Call.escape(run.key()));
  }

  /** Returns once the run has ended, or that time has passed. */
  RunState<R> await(Duration patience) throws InterruptedException {
    long startNanos = System.nanoTime();
    long patienceMillis = Math.max(0, TimeUnit.MILLISECONDS.convert(patience));
    RetrySchedule retries = null;
    while (true) {
      long waitedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      long leftMillis = Math.max(0, patienceMillis - waitedMillis);
      URI worker = rotation.pick();
      long attemptNanos = System.nanoTime();
      try {
        RunState<R> state = ask(worker, Math.min(leftMillis, LONGEST_WAIT_MILLIS));
        if (state.hasEnded() || leftMillis == 0) {
          return state;
        }
        retries = null;
        Thread.sleep(PAUSE_MILLIS);
      } catch (IOException failure) {
        routes.passOver(worker, attemptNanos, false);
        retries = retries == null ? new RetrySchedule(settings.deadline) : retries;
        long backoffMillis = retries.nextWaitMillis();
        if (backoffMillis < 0) {
          throw new Unreachable("the run's state", failure.getMessage());
        }
        Thread.sleep(backoffMillis);
      }
    }
  }

  private RunState<R> ask(URI worker, long waitMillis) throws IOException, InterruptedException {
    String wait = "&wait=" + waitMillis / 1_000.0;
    var pending =
        http.get()
            .sendAsync(
                settings.request(worker, path + wait).build(),
                HttpResponse.BodyHandlers.ofByteArray());
    HttpResponse<byte[]> response;
    try {
      long slackMillis = Math.min(SLACK_MILLIS, settings.deadline.toMillis());
      response = pending.get(waitMillis + slackMillis, TimeUnit.MILLISECONDS);
    } catch (ExecutionException failed) {
      String obstacle = CallDispatcher.obstacleToConnecting(failed.getCause(), worker);
      throw new IOException(
          obstacle != null ? obstacle : worker + ": " + failed.getCause(), failed);
    } catch (TimeoutException late) {
      throw new IOException(worker + " is silent", late);
    } finally {
      pending.cancel(true);
    }

    JsonNode json = CallDispatcher.parse(response.body());
    String message = json.at("/error/message").asText("HTTP " + response.statusCode());
    if (response.statusCode() == 200 && json.has("state")) {
      return new RunState<>(json, runClass, resultType);
    } else if (json.path("status").asText().equals("rejected") && response.statusCode() != 408) {
      throw new Rejected(json.at("/error/type").asText(), message);
    }
    throw new IOException(worker + ": " + message);
  }
}
