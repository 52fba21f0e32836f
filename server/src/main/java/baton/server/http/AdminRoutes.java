package baton.server.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** The routes for operators. */
final class AdminRoutes {
  static final int MAX_JAR_BYTES = 16 << 20;

  private static final Refusal IN_DOUBT =
      new Refusal(Refusal.Kind.UNAVAILABLE, "the change may or may not be made; ask for it again");

  /** In a class of its own, since loading it would add a tenth of a second to every start. */
  private static final class Mapper {
    static final ObjectMapper JSON = new ObjectMapper();
  }

  private final Backend backend;
  private final HttpMetrics metrics;
  private final CallRoutes calls;

  AdminRoutes(Backend backend, HttpMetrics metrics, CallRoutes calls) {
    this.backend = backend;
    this.metrics = metrics;
    this.calls = calls;
  }

  Response status() {
    Map<String, Object> status = new LinkedHashMap<>(backend.admin().status());
    status.put("ready", backend.isReady());
    status.put("http", metrics.summary());
    return json(status);
  }

  void deploy(Exchange exchange) {
    await(exchange, backend.admin().deploy(Arrays.copyOf(exchange.body(), exchange.bodyLength())));
  }

  void leave(Exchange exchange, String workerName) {
    await(exchange, backend.admin().leave(workerName));
  }

  void condemn(Exchange exchange, String position) {
    if (!position.matches("\\d{1,16}")) {
      throw Refusal.malformed("a position is a whole number");
    }
    await(exchange, backend.admin().condemn(Long.parseLong(position)));
  }

  private static void await(Exchange exchange, CompletableFuture<String> change) {
    exchange.onTimeout = () -> exchange.refuse(IN_DOUBT);
    var _ = change.whenComplete((done, error) -> exchange.respondLater(() -> outcome(done, error)));
  }

  private static Response outcome(String message, Throwable error) {
    if (error == null) {
      return json(Map.of("status", "done", "message", message));
    }
    Throwable cause = error instanceof CompletionException ? error.getCause() : error;
    if (cause instanceof Admin.Refused) {
      throw new Refusal(Refusal.Kind.CONFLICT, cause.getMessage());
    }
    throw new IllegalStateException(cause);
  }

  static Response json(Object value) {
    try {
      return Response.json(Mapper.JSON.writeValueAsBytes(value));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
