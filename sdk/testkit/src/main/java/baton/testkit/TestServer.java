package baton.testkit;

import baton.Caller;
import baton.steps.calls.BadCall;
import baton.steps.calls.CallBytes;
import baton.steps.calls.CallerBytes;
import baton.steps.calls.Exactness;
import baton.steps.calls.RetryTerms;
import baton.steps.calls.UnorderedArrays;
import baton.testkit.json.Json;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Lets a {@code BatonClient} call a testkit, so that code which uses the client can be tested with
 * no cluster. It serves only batches and runs' states, on a free port of the loopback address. As
 * on a cluster, a repeated request ID gets the first reply.
 */
public final class TestServer implements AutoCloseable {
  private record Answered(byte[] call, ObjectNode reply) {}

  private static final String RUNS = "/v1/runs/";

  private final Testkit testkit;
  private final HttpServer server;
  private final Map<String, Answered> answered = new HashMap<>();
  private final Map<String, Caller> usersByHeader = new ConcurrentHashMap<>();

  TestServer(Testkit testkit) {
    this.testkit = testkit;
    try {
      server = HttpServer.create(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), 0), 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    server.createContext("/v1/batch", this::serve);
    server.createContext(RUNS, this::serveRun);
    server.start();
  }

  /** What to give to {@code BatonClient.connect}. */
  public String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  /** What to give to {@code ClientSettings.withToken}, for a client that calls as that user. */
  public String tokenOf(Caller user) {
    String token = UUID.randomUUID().toString();
    usersByHeader.put("Bearer " + token, user);
    return token;
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
      ArrayNode replies = Json.NODES.arrayNode();
      Caller user = userOf(exchange);
      Json.parse(body).forEach(entry -> replies.add(replyTo(entry, user)));
      respond(exchange, 200, replies);
    }
  }

  /** It takes the form that the client sends, {@code Class/?key=KEY&wait=S}, and never waits. */
  private void serveRun(HttpExchange exchange) throws IOException {
    try (exchange) {
      URI uri = exchange.getRequestURI();
      String key =
          URLDecoder.decode(uri.getRawQuery().split("[=&]", -1)[1], StandardCharsets.UTF_8);
      String run = uri.getPath().substring(RUNS.length()) + storedId(key, userOf(exchange));
      ObjectNode state = stateOf(run);
      respond(exchange, state.has("state") ? 200 : 404, state);
    }
  }

  private ObjectNode stateOf(String run) {
    synchronized (testkit) {
      try {
        Reply reply = testkit.status(run);
        return reply.committed()
            ? ((ObjectNode) reply.result()).put("asOf", testkit.position())
            : rejected(null, "unknown", "there is no " + BadCall.quote(run));
      } catch (BadCall | IllegalArgumentException mistake) {
        return rejected(null, "unknown", mistake.getMessage());
      }
    }
  }

  /** Null unless it has a user's token. */
  private Caller userOf(HttpExchange exchange) {
    String header = exchange.getRequestHeaders().getFirst("Authorization");
    return header == null ? null : usersByHeader.get(header);
  }

  private static void respond(HttpExchange exchange, int status, JsonNode json) throws IOException {
    byte[] bytes = json.toString().getBytes(StandardCharsets.UTF_8);
    exchange.getResponseHeaders().set("Content-Type", "application/json");
    exchange.sendResponseHeaders(status, bytes.length);
    exchange.getResponseBody().write(bytes);
  }

  /** The user may be null. */
  private ObjectNode replyTo(JsonNode entry, Caller user) {
    String id = entry.path("id").asText();
    Call call =
        new Call(
            entry.path("class").asText(),
            entry.path("key").textValue(),
            entry.path("method").asText(),
            entry.has("args") ? entry.get("args").toString() : "[]",
            user);
    Exactness exactness =
        Exactness.of(entry.path("exact").asText(), entry.path("description").textValue());
    try {
      if (testkit.isRead(call)) {
        ObjectNode reply = run(id, call, exactness).put("status", "read");
        return reply.set("asOf", reply.remove("position"));
      }
      Set<String> pointers = new HashSet<>();
      entry.path("unordered").forEach(pointer -> pointers.add(pointer.asText()));
      byte[] encoded = testkit.encode(call, UnorderedArrays.at(pointers));
      byte[] bytes =
          entry.path("digests").textValue() instanceof String digests
              ? RetryTerms.withDigests(encoded, digests)
              : encoded;
      Answered first =
          answered.computeIfAbsent(
              storedId(id, user), _ -> new Answered(bytes, run(id, call, exactness)));
      return isRetry(first.call, bytes)
          ? first.reply
          : rejected(id, "conflict", "this ID was used for another call");
    } catch (BadCall mistake) {
      return rejected(
          id, mistake.isUnknownWorkflow() ? "unknown" : "malformed", mistake.getMessage());
    } catch (IllegalArgumentException mistake) {
      return rejected(id, "malformed", mistake.getMessage());
    }
  }

  /** As on a cluster, each user has IDs of their own. */
  private static String storedId(String id, Caller user) {
    return user == null ? id : CallerBytes.undatedId(CallerBytes.hashOf(user.subject(), id));
  }

  private static boolean isRetry(byte[] first, byte[] later) {
    long key = 0; // Nobody looks for collisions here.
    return RetryTerms.of(first, key) instanceof byte[] terms
        ? RetryTerms.admit(CallBytes.fingerprint(first, key), terms, later, key)
        : Arrays.equals(CallBytes.identity(first), CallBytes.identity(later));
  }

  private ObjectNode run(String id, Call call, Exactness exactness) {
    synchronized (testkit) {
      Reply reply =
          testkit.run(
              storedId(id, call.caller()), testkit.nextFacts(testkit.time()), call, exactness);
      ObjectNode json =
          Json.NODES
              .objectNode()
              .put("id", id)
              .put("status", reply.committed() ? "committed" : "aborted")
              .put("position", testkit.position())
              .put("time", testkit.time().toEpochMilli())
              .set(reply.committed() ? "result" : "error", Json.parse(reply.json()));
      return reply.details() instanceof JsonNode details ? json.set("details", details) : json;
    }
  }

  private static ObjectNode rejected(String id, String type, String message) {
    ObjectNode reply = Json.NODES.objectNode().put("id", id).put("status", "rejected");
    reply.putObject("error").put("type", type).put("message", message);
    return reply;
  }
}
