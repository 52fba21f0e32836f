package baton.server.http;

import static baton.server.http.RawClient.get;
import static baton.server.http.RawClient.post;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import baton.World;
import com.fasterxml.jackson.databind.JsonNode;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * Mutates good requests and feeds them, in random pieces, to the real pipeline. Nothing may fail or
 * leak, only what gets a verdict may reach the worker, and all of that must build its arguments.
 *
 * <p>For a longer run, set {@code -Dfuzz.inputs=1000000 -Dfuzz.seed=N}.
 */
class FuzzTest {
  private static final String ITEMS =
      """
      [[{"door":"d","count":12,"next":{"count":0},"moods":{"5":["CALM","WILD"]}}],1.5,2.50,"2027-01-04"]\
      """;
  private static final String BATCH =
      """
      [{"id":"1","class":"Echo","method":"items","args":%s},\
      {"args":{},"id":"2","class":"Door","key":"k","method":"knock"},\
      {"id":"3","class":"Echo","method":"fail","args":{"reason":{"a":[1,true,null]}}}]\
      """
          .formatted(ITEMS);
  private static final List<String> FRAGMENTS =
      List.of(
          "null",
          "true",
          "[",
          "]",
          "{",
          "}",
          "\"",
          ",",
          ":",
          "\\u",
          "\\ud800",
          "-",
          "0",
          "1e999",
          "e-99999999999",
          "9".repeat(30),
          "\"NaN\"",
          "[".repeat(300),
          "%",
          "%2F",
          "/",
          "\r\n",
          "\r\n\r\n",
          "\0",
          "\u00ff",
          "\u00c3",
          "Transfer-Encoding: chunked\r\n",
          "Content-Length: -1\r\n",
          "Expect: 100-continue\r\n",
          "Connection: close\r\n",
          "\"args\":[],",
          "\"key\":\"k\",");

  private final SplittableRandom random = new SplittableRandom(Long.getLong("fuzz.seed", 1));
  private final EchoBackend backend = new EchoBackend();
  private final Map<Integer, Integer> statusCounts = new TreeMap<>();

  @Test
  void noInputBreaksTheServer() throws IOException {
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    var pipeline =
        new HttpServer.Pipeline(HttpSettings.loopback(0), backend, registry, Runnable::run);
    for (int i = 0; i < Integer.getInteger("fuzz.inputs", 30_000); i++) {
      World.reset();
      String input = nextInput();
      long before = backend.called.get();
      int answered = countAnswered(exchange(new InMemoryChannel(pipeline), input), input);
      assertThat(backend.called.get() - before).as(input).isEqualTo(answered);
      assertThat(registry.get("baton.http.held").gauge().value()).as(input).isZero();
      assertThat(registry.get("baton.http.buffered").gauge().value()).as(input).isZero();
    }
    System.out.println("Responses by status: " + statusCounts);
    assertThat(statusCounts).containsKeys(200, 400, 404, 422);
  }

  private String nextInput() {
    return switch (random.nextInt(6)) {
      case 0, 1 -> post("/v1/batch", mutate(BATCH));
      case 2, 3 -> post("/v1/call/Echo/items", mutate(ITEMS));
      case 4 ->
          mutate(post("/v1/call/Door/a%20b/knock", "[]", "Idempotency-Key: k") + get("/readyz"));
      default ->
          mutate(
              "POST /v1/call/Echo/fail HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
                  + "2\r\n[1\r\n1\r\n]\r\n0\r\n\r\n");
    };
  }

  private String mutate(String original) {
    StringBuilder text = new StringBuilder(original);
    for (int edits = 1 + random.nextInt(3); edits > 0 && !text.isEmpty(); edits--) {
      int from = random.nextInt(text.length());
      int to = Math.min(text.length(), from + random.nextInt(8));
      switch (random.nextInt(5)) {
        case 0 -> text.setCharAt(from, (char) random.nextInt(256));
        case 1 -> text.delete(from, to);
        case 2 -> text.insert(random.nextInt(text.length()), text.substring(from, to));
        case 3 -> text.insert(from, FRAGMENTS.get(random.nextInt(FRAGMENTS.size())));
        default -> text.replace(from, to, FRAGMENTS.get(random.nextInt(FRAGMENTS.size())));
      }
    }
    return text.toString();
  }

  private byte[] exchange(EmbeddedChannel channel, String input) {
    boolean isWhole = input.startsWith("POST /v1/batch") || input.contains("/items");
    byte[] bytes = input.getBytes(isWhole ? UTF_8 : ISO_8859_1);
    for (int at = 0, length; at < bytes.length && channel.isOpen(); at += length) {
      length = 1 + random.nextInt(bytes.length - at);
      channel.writeInbound(Unpooled.wrappedBuffer(bytes, at, length));
    }
    channel.finish();
    StringBuilder output = new StringBuilder();
    for (ByteBuf piece; (piece = channel.readOutbound()) != null; piece.release()) {
      output.append(piece.toString(ISO_8859_1));
    }
    return output.toString().getBytes(ISO_8859_1);
  }

  private int countAnswered(byte[] output, String input) throws IOException {
    int answered = 0;
    for (var in = new ByteArrayInputStream(output); in.available() > 0; ) {
      RawClient.Answer answer = RawClient.read(in);
      statusCounts.merge(answer.status(), 1, Integer::sum);
      assertThat(answer.status()).as(input).isIn(100, 200, 400, 404, 413, 422);
      if ("application/json".equals(answer.headers().get("content-type"))) {
        JsonNode json = answer.json();
        for (JsonNode reply : json.isArray() ? json : List.of(json)) {
          answered += reply.has("position") ? 1 : 0;
        }
      }
    }
    return answered;
  }
}
