package baton.benchmarks.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import baton.benchmarks.drive.HttpEncoding;
import baton.command.UsageException;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;

/** Takes an application's effects, notes each delivery, and fails some of them. */
final class Receiver implements AutoCloseable {
  private static final int FAIL_ONE_IN = 10;
  private static final int BACKLOG = 4_096;

  private final Map<String, List<String>> answersByType = new HashMap<>();
  private final SplittableRandom random;
  private final HttpServer server;
  private final List<JsonNode> deliveries = new ArrayList<>();
  private boolean isStopped;

  /**
   * @param answers each as {@code Class=JSON}, where <code>{n}</code> is the delivery's number
   * @param port zero for any that is free
   */
  Receiver(List<String> answers, int port, long seed) throws IOException {
    for (String answer : answers) {
      String[] parts = answer.split("=", 2);
      if (parts.length < 2 || !isJson(parts[1].replace("{n}", "0"))) {
        throw new UsageException("--answer takes an effect's class and JSON, as in Email=null.");
      }
      answersByType.computeIfAbsent(parts[0], _ -> new ArrayList<>()).add(parts[1]);
    }
    random = new SplittableRandom(seed);
    server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), BACKLOG);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", this::serve);
    server.start();
  }

  Set<String> types() {
    return answersByType.keySet();
  }

  List<String> workerFlags() {
    int port = server.getAddress().getPort();
    return types().stream()
        .map(type -> "--effect=%s=http://127.0.0.1:%d/".formatted(type, port))
        .toList();
  }

  /** Returns a line of the history for each delivery, and refuses any more. */
  synchronized List<JsonNode> stop() {
    isStopped = true;
    return deliveries;
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      String answer = answerTo(HttpEncoding.JSON.readTree(exchange.getRequestBody()));
      byte[] body = (answer == null ? "try later" : answer).getBytes(UTF_8);
      exchange.sendResponseHeaders(answer == null ? 503 : 200, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  /** Null to refuse it. */
  private synchronized String answerTo(JsonNode event) throws IOException {
    if (isStopped) {
      return null;
    }
    ObjectNode line =
        HttpEncoding.JSON.createObjectNode().put("kind", "delivery").set("event", event);
    deliveries.add(line);
    if (random.nextInt(FAIL_ONE_IN) == 0) {
      return null;
    }
    List<String> answers = answersByType.get(event.path("type").asText());
    String answer =
        answers.get(random.nextInt(answers.size())).replace("{n}", "" + deliveries.size());
    line.set("answer", HttpEncoding.JSON.readTree(answer));
    return answer;
  }

  private static boolean isJson(String text) {
    try {
      return !HttpEncoding.JSON.readTree(text).isMissingNode();
    } catch (JacksonException _) {
      return false;
    }
  }
}
