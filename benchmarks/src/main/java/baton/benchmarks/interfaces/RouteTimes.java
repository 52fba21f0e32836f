package baton.benchmarks.interfaces;

import static baton.benchmarks.drive.HttpEncoding.JSON;
import static baton.benchmarks.interfaces.TimeTable.expect;
import static baton.benchmarks.interfaces.TimeTable.expectPart;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Times the HTTP routes. Those that change the cluster or stream it all are timed as commands. */
final class RouteTimes implements AutoCloseable {
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final LibraryModel model;
  private final URI url;
  private final String adminToken;
  private final TimeTable.Section times;

  RouteTimes(LibraryModel model, URI url, String adminToken, TimeTable table) {
    this.model = model;
    this.url = url;
    this.adminToken = adminToken;
    this.times = table.section("routes");
  }

  void calls() throws Exception {
    times.timeMedian(
        "call",
        _ -> expect(post("/v1/call/Member/m1/visit").path("result"), model.visit(List.of("m1"))));
    times.timeMedian(
        "read",
        _ -> expect(post("/v1/call/Member/m1/visits").path("result"), model.visitsOf("m1")));
    times.timeMedian(
        "watch",
        _ -> expect(firstEvent("/v1/watch/Member/m1/visits").path("result"), model.visitsOf("m1")));

    List<String> keys = model.drawMembers(model.calls());
    List<String> ids = IntStream.range(0, keys.size()).mapToObj(i -> "visit-" + i).toList();
    String batch =
        JSON.writeValueAsString(
            IntStream.range(0, keys.size()).mapToObj(i -> visit(ids.get(i), keys.get(i))).toList());
    expect(times.time("check", () -> post("/v1/check", batch)).findValues("problem"), List.of());
    JsonNode replies = times.time("batch", () -> post("/v1/batch", batch));
    expect(
        replies.findValues("result").stream().mapToLong(JsonNode::asLong).sum(), model.visit(keys));
    expect(times.time("retried", () -> post("/v1/batch", batch)), replies);
    JsonNode known =
        times.time("requests", () -> post("/v1/requests", JSON.writeValueAsString(ids)));
    expect(known.valueStream().filter(JsonNode::asBoolean).count(), ids.size());
    timeGet("request", "/v1/requests/visit-0", replies.get(0).toString());
  }

  private static Map<String, String> visit(String id, String key) {
    return Map.of("id", id, "class", "Member", "key", key, "method", "visit");
  }

  void descriptions() throws Exception {
    for (String probe : List.of("healthz", "readyz", "startupz")) {
      times.timeMedian(probe, _ -> get("/" + probe));
    }
    timeGet("openapi", "/v1/openapi.json", "acquire");
    timeGet("console", "/console", "<html");
    timeGet("metrics", "/metrics", "baton_position");
    timeGet("status", "/v1/admin/status", "members");
    timeGet("application", "/v1/admin/application", "Catalogue");
    timeGet("quarantine", "/v1/admin/quarantine", "[]");
    timeGet("entity", "/v1/admin/entities/Catalogue/c", "title ");
    timeGet("keys", "/v1/admin/entities/Loan", "\"l");
  }

  void aborts() throws Exception {
    String id = post("/v1/call/Member/m1/expel").path("id").asText();
    String group = "/v1/admin/aborts/Member.expel/java.lang.IllegalStateException";
    timeGet("aborts", "/v1/admin/aborts", "Member.expel");
    timeGet("abort", group, id);
    expectPart(times.time("trace", () -> get(group + "/" + id + "/trace")), "Member.java");
  }

  void runs() throws Exception {
    timeGet("run", "/v1/runs/Claim/c0", "\"at\":\"quote\"");
    expectPart(times.time("runs", () -> get("/v1/admin/runs/Claim")), ":" + model.claims());
    timeGet("pending", "/v1/admin/pending", "Quote");
    JsonNode pending = JSON.readTree(get("/v1/admin/pending")).path("pending");
    times.timeMedian(
        "effects",
        turn -> {
          JsonNode effect = pending.get(turn);
          String name = effect.path("entity").asText() + "/" + effect.path("effect").asText();
          expect(post("/v1/admin/effects/" + name, "7").path("status").asText(), "committed");
        });
    times.timeMedian(
        "cancel",
        turn -> {
          String run = pending.get(pending.size() - 1 - turn).path("entity").asText();
          expect(post("/v1/admin/runs/" + run + "/cancel").path("result"), true);
        });
  }

  private void timeGet(String name, String path, String part) throws Exception {
    times.timeMedian(name, _ -> expectPart(get(path), part));
  }

  private String get(String path) throws IOException, InterruptedException {
    var response = http.send(request(path).build(), BodyHandlers.ofString());
    if (response.statusCode() != 200) {
      throw new IOException(path + " gave " + response.statusCode() + ": " + response.body());
    }
    return response.body();
  }

  private JsonNode post(String path) throws IOException, InterruptedException {
    return post(path, "");
  }

  private JsonNode post(String path, String body) throws IOException, InterruptedException {
    HttpRequest.Builder request = request(path).POST(BodyPublishers.ofString(body));
    return JSON.readTree(http.send(request.build(), BodyHandlers.ofString()).body());
  }

  private JsonNode firstEvent(String path) throws IOException, InterruptedException {
    try (Stream<String> lines = http.send(request(path).build(), BodyHandlers.ofLines()).body()) {
      String event = lines.filter(line -> line.startsWith("data:")).findFirst().orElseThrow();
      return JSON.readTree(event.substring("data:".length()));
    }
  }

  private HttpRequest.Builder request(String path) {
    HttpRequest.Builder request = HttpRequest.newBuilder(url.resolve(path));
    return path.startsWith("/v1/admin/")
        ? request.header("Authorization", "Bearer " + adminToken)
        : request;
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
