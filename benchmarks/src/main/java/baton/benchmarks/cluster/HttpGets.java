package baton.benchmarks.cluster;

import baton.command.TokenFiles;
import baton.server.http.AdminSecret;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Occasional GET requests, where convenience matters more than cost. */
public final class HttpGets {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(TIMEOUT).build();

  private HttpGets() {}

  /** The body, or nothing unless the status was 200. It sends the environment's admin token. */
  public static CompletableFuture<Optional<String>> get(URI worker, String path) {
    return bodyOf(requestWithToken(worker, path), 200);
  }

  private static HttpRequest.Builder requestWithToken(URI worker, String path) {
    HttpRequest.Builder request = HttpRequest.newBuilder(worker.resolve(path));
    TokenFiles.read(null, TokenFiles.ADMIN_VARIABLE).stream()
        .findFirst()
        .ifPresent(token -> request.header("Authorization", "Bearer " + token));
    return request;
  }

  /** The same for an admin route, even of a worker that this user has started with no token. */
  public static Optional<String> getAsOperator(URI worker, String path) {
    HttpRequest.Builder request = requestWithToken(worker, path);
    secretOf(worker)
        .ifPresent(secret -> request.setHeader("Authorization", "Bearer " + secret.token()));
    return bodyOf(request, 200).join();
  }

  /** Of such a worker, which is trusted to name its file. Empty if it does not. */
  public static Optional<AdminSecret> secretOf(URI worker) {
    String refusal =
        bodyOf(HttpRequest.newBuilder(worker.resolve("/v1/admin/status")), 401).join().orElse("{}");
    try {
      return Optional.of(
          AdminSecret.read(
              Path.of(new ObjectMapper().readTree(refusal).path("tokenFile").asText())));
    } catch (IOException notNamed) {
      return Optional.empty();
    }
  }

  private static CompletableFuture<Optional<String>> bodyOf(
      HttpRequest.Builder request, int status) {
    return CLIENT
        .sendAsync(request.timeout(TIMEOUT).build(), HttpResponse.BodyHandlers.ofString())
        .handle(
            (response, _) ->
                Optional.ofNullable(response)
                    .filter(r -> r.statusCode() == status)
                    .map(HttpResponse::body));
  }

  public static boolean isReady(URI worker) {
    return get(worker, "/readyz").join().isPresent();
  }

  public static void awaitReady(List<URI> workers, Duration timeout)
      throws IOException, InterruptedException {
    awaitReady(workers, 0, timeout);
  }

  /** Waits for all but so many of them. */
  public static void awaitReady(List<URI> workers, int maxAwayCount, Duration timeout)
      throws IOException, InterruptedException {
    long start = System.nanoTime();
    List<URI> away = new ArrayList<>(workers);
    for (away.removeIf(HttpGets::isReady);
        away.size() > maxAwayCount;
        away.removeIf(HttpGets::isReady)) {
      if (System.nanoTime() - start > timeout.toNanos()) {
        throw new IOException(
            away.getFirst() + " was not ready within " + timeout.toSeconds() + " s.");
      }
      Thread.sleep(100);
    }
  }
}
