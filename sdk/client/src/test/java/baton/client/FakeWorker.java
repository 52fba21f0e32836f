package baton.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.function.IntConsumer;

/** Gives each batch the next scripted response, and once those run out, echoes first arguments. */
final class FakeWorker implements AutoCloseable {
  /** Status 0 hangs up. "$ID" stands for the first entry's ID. */
  record Scripted(int status, String body) {}

  final Queue<Scripted> script = new ConcurrentLinkedQueue<>();
  final List<JsonNode> batches = new CopyOnWriteArrayList<>();
  final List<String> waitedHeaders = new CopyOnWriteArrayList<>();
  final Map<Integer, String> traceparentsByArgument = new ConcurrentHashMap<>();
  volatile CountDownLatch gate = new CountDownLatch(0);
  volatile String authorization;
  volatile String watched;
  volatile long horizonMillis;

  /** Unless null, half of each batch is answered in lines, and this is given each line's result. */
  volatile IntConsumer afterLine;

  private final HttpServer server;

  FakeWorker() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 100);
    server.createContext("/v1/batch", this::handle);
    server.createContext("/v1/requests", this::lookUp);
    server.createContext("/v1/watch", this::watch);
    server.createContext("/v1/runs", this::watch);
    server.start();
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      gate.await();
      JsonNode batch = ClientJson.MAPPER.readTree(exchange.getRequestBody());
      batches.add(batch);
      waitedHeaders.add(String.valueOf(exchange.getRequestHeaders().getFirst("Baton-Waited")));
      authorization = exchange.getRequestHeaders().getFirst("Authorization");
      String traceparent = exchange.getRequestHeaders().getFirst("traceparent");
      if (traceparent != null) {
        batch.forEach(
            entry -> traceparentsByArgument.put(entry.at("/args/0").asInt(), traceparent));
      }
      if (afterLine != null) {
        echoHalfInLines(exchange, batch);
        return;
      }
      Scripted next = script.isEmpty() ? new Scripted(200, echo(batch)) : script.remove();
      if (next.status() != 0) {
        String body = next.body().replace("$ID", batch.at("/0/id").toString());
        exchange.sendResponseHeaders(next.status(), 0);
        exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Each scripted body is one whole stream. Once they run out, it answers 503. */
  private void watch(HttpExchange exchange) throws IOException {
    try (exchange) {
      watched = exchange.getRequestURI().toString();
      Scripted next = script.isEmpty() ? new Scripted(503, "{}") : script.remove();
      exchange.sendResponseHeaders(next.status(), 0);
      exchange.getResponseBody().write(next.body().getBytes(StandardCharsets.UTF_8));
    }
  }

  private void lookUp(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(410, 0);
      exchange
          .getResponseBody()
          .write(("{\"horizon\":" + horizonMillis + "}").getBytes(StandardCharsets.UTF_8));
    }
  }

  private static String echo(JsonNode batch) {
    StringJoiner replies = new StringJoiner(",", "[", "]");
    for (JsonNode entry : batch) {
      replies.add(replyTo(entry));
    }
    return replies.toString();
  }

  private void echoHalfInLines(HttpExchange exchange, JsonNode batch) throws IOException {
    exchange.getResponseHeaders().set("Content-Type", ReplyLines.TYPE);
    exchange.sendResponseHeaders(200, 0);
    for (int i = batch.size() - 1; i >= batch.size() / 2; i--) {
      String line = "{\"entry\":%d,\"reply\":%s}\n".formatted(i, replyTo(batch.get(i)));
      exchange.getResponseBody().write(line.getBytes(StandardCharsets.UTF_8));
      exchange.getResponseBody().flush();
      afterLine.accept(batch.get(i).at("/args/0").asInt());
    }
  }

  private static String replyTo(JsonNode entry) {
    return "{\"id\":%s,\"status\":\"committed\",\"position\":1,\"time\":2,\"result\":%s}"
        .formatted(entry.get("id"), entry.get("args").get(0));
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
