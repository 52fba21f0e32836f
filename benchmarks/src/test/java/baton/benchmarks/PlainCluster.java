package baton.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;

import baton.benchmarks.cluster.BatonCommand;
import baton.benchmarks.drive.HttpEncoding;
import baton.compiler.application.ApplicationReader;
import baton.testkit.Call;
import baton.testkit.PlainApplication;
import baton.testkit.Reply;
import baton.testkit.Testkit;
import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The HTTP API over uncompiled classes, with workers that a test can make misbehave. */
public final class PlainCluster implements AutoCloseable {
  public enum Worker {
    HEALTHY,
    /** Runs each request, but answers that it should be sent again. */
    UNSURE,
    /** Runs the first half of a batch, and answers that the rest should be sent again. */
    BUSY,
    /** Runs each request, and hangs up. */
    DYING,
    /** Accepts connections and never answers. */
    FROZEN
  }

  /** What happens to the five hundredth request that has a random ID. */
  public enum Flaw {
    NONE,
    /** It is acknowledged with the reply of another, and never runs. */
    LOSES_ONE,
    /** It also runs under another ID. */
    REPEATS_ONE
  }

  /** A request's first run. */
  public record Ran(String id, String method, long nanos) {}

  private static final int FLAWED_REQUEST = 500;
  private static final Map<String, PlainApplication> EXAMPLES = new ConcurrentHashMap<>();

  private final Testkit state;
  private final Flaw flaw;
  private final Map<String, String> replies = new HashMap<>();
  private final List<HttpServer> servers = new ArrayList<>();
  private final List<Ran> ran = new ArrayList<>();
  private int loadRequests;
  private Reply previous;

  public PlainCluster(String example, Flaw flaw, Worker... workers) throws IOException {
    state = emptyExample(example);
    this.flaw = flaw;
    for (Worker worker : workers) {
      HttpServer server =
          HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1_000);
      server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
      server.createContext("/", exchange -> serve(worker, exchange));
      server.start();
      servers.add(server);
    }
  }

  public static Testkit emptyExample(String name) {
    return EXAMPLES
        .computeIfAbsent(
            name, _ -> new PlainApplication(ApplicationReader.read(BatonCommand.example(name))))
        .newTestkit();
  }

  public String urls() {
    return servers.stream()
        .map(server -> "http://127.0.0.1:" + server.getAddress().getPort())
        .collect(Collectors.joining(","));
  }

  public synchronized List<Ran> ran() {
    return List.copyOf(ran);
  }

  private void serve(Worker worker, HttpExchange exchange) throws IOException {
    String[] path = exchange.getRequestURI().getPath().split("/");
    if (path.length == 2) {
      respond(exchange, 200, "up");
    } else if (path[2].equals("requests")) {
      String reply = stored(path[3]);
      respond(exchange, reply == null ? 404 : 200, reply == null ? "{}" : reply);
    } else if (worker != Worker.FROZEN) {
      String body = answer(worker, exchange, path);
      switch (worker) {
        case UNSURE -> respond(exchange, 503, "{\"status\":\"retry\"}");
        case DYING -> exchange.close();
        default -> respond(exchange, 200, body);
      }
    }
  }

  private String answer(Worker worker, HttpExchange exchange, String[] path) throws IOException {
    JsonNode body = HttpEncoding.JSON.readTree(exchange.getRequestBody());
    if (path[2].equals("call")) {
      Call call =
          new Call(
              path[3], path.length > 5 ? path[4] : null, path[path.length - 1], body.toString());
      return run(exchange.getRequestHeaders().getFirst("Idempotency-Key"), call);
    }
    int accepted = worker == Worker.BUSY ? body.size() / 2 : body.size();
    return IntStream.range(0, body.size())
        .mapToObj(i -> i < accepted ? run(body.get(i)) : "{\"status\":\"retry\"}")
        .collect(Collectors.joining(",", "[", "]"));
  }

  private String run(JsonNode entry) {
    Call call =
        new Call(
            entry.get("class").asText(),
            entry.path("key").textValue(),
            entry.get("method").asText(),
            entry.get("args").toString());
    return run(entry.get("id").asText(), call);
  }

  private synchronized String stored(String id) {
    return replies.get(id);
  }

  private synchronized String run(String id, Call call) {
    if (!replies.containsKey(id)) {
      ran.add(new Ran(id, call.method(), System.nanoTime()));
      Reply reply = runWithFlaw(id, call);
      String form = "{\"id\":\"%s\",\"status\":\"%s\",\"position\":%d,\"time\":0,\"%s\":%s}";
      replies.put(
          id,
          form.formatted(
              id,
              reply.committed() ? "committed" : "aborted",
              replies.size(),
              reply.committed() ? "result" : "error",
              reply.json()));
    }
    return replies.get(id);
  }

  private Reply runWithFlaw(String id, Call call) {
    boolean flawed = !id.contains("-") && ++loadRequests == FLAWED_REQUEST;
    if (flawed && flaw == Flaw.LOSES_ONE) {
      return previous;
    }
    if (flawed && flaw == Flaw.REPEATS_ONE) {
      state.run(id + "-again", Instant.EPOCH, call);
    }
    previous = state.run(id, Instant.EPOCH, call);
    return previous;
  }

  private static void respond(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      byte[] bytes = body.getBytes(UTF_8);
      exchange.sendResponseHeaders(status, bytes.length);
      exchange.getResponseBody().write(bytes);
    }
  }

  @Override
  public void close() {
    servers.forEach(server -> server.stop(0));
  }
}
