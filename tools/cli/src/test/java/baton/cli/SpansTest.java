package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import baton.client.BatonClient;
import baton.client.Call;
import baton.client.ClientSettings;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.TraceFlags;
import io.opentelemetry.api.trace.TraceState;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.Context;
import io.opentelemetry.proto.collector.trace.v1.ExportTraceServiceRequest;
import io.opentelemetry.proto.common.v1.KeyValue;
import io.opentelemetry.proto.trace.v1.ResourceSpans;
import io.opentelemetry.proto.trace.v1.Span;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A caller's trace through a real process, to the receiver of an effect and to a collector, which
 * reads it with the protocol's own classes.
 */
@Tag("processes")
@Timeout(300)
class SpansTest {
  private static final String SAMPLED = "4bf92f3577b34da6a3ce929d0e0e4736";
  private static final String UNSAMPLED = "0af7651916cd43dd8448eb211c80319c";
  private static final String CALLERS_SPAN = "00f067aa0ba902b7";
  private static final String SOURCE =
      """
      import baton.*;

      public class Letter extends Entity implements Sender {
        public record Mail(String to) implements Effect<Void> {}

        Letter(String to) { super(to); send(new Mail(to)); }

        @Workflow public static void post(String to) { new Letter(to); }

        public static class Reminder extends Run<Void> {
          Reminder(String to) { super(to); }

          protected Void run() {
            sleep("pause", java.time.Duration.ofMillis(200));
            return await("mail", ask(new Mail(key())));
          }
        }

        @Workflow public static void remind(String to) { new Reminder(to).start(); }
      }
      """;

  private final int port = FreePorts.run(1);
  private final Map<String, String> traceparents = new ConcurrentHashMap<>();
  private final List<ResourceSpans> exported = new CopyOnWriteArrayList<>();
  private HttpServer outside;
  private Process dev;

  @TempDir Path folder;

  @Test
  void onlyASampledTraceGoesOnToTheCollectorAndTheReceiver() throws Exception {
    start();
    post("post", "unsampled", "00-" + UNSAMPLED + "-" + CALLERS_SPAN + "-00");
    post("post", "garbled", "00-nonsense");
    postWithTheClient("sampled");

    Await.until(() -> traceparents.size() == 3 && spans().size() == 2);
    Span call = spans().get("Letter.post");
    Span delivery = spans().get("Mail");
    assertThat(traceparents)
        .containsEntry("unsampled", "none")
        .containsEntry("garbled", "none")
        .containsEntry("sampled", "00-" + SAMPLED + "-" + hex(delivery.getSpanId()) + "-01");
    assertThat(List.of(call, delivery)).allMatch(span -> hex(span.getTraceId()).equals(SAMPLED));
    assertThat(hex(call.getParentSpanId())).isEqualTo(CALLERS_SPAN);
    assertThat(delivery.getParentSpanId()).isEqualTo(call.getSpanId());
    assertThat(call.getKind()).isEqualTo(Span.SpanKind.SPAN_KIND_SERVER);
    assertThat(delivery.getKind()).isEqualTo(Span.SpanKind.SPAN_KIND_CLIENT);
    assertThat(call.getEndTimeUnixNano()).isGreaterThan(call.getStartTimeUnixNano());
    assertThat(texts(call.getAttributesList()))
        .contains("baton.request.id=id-sampled", "baton.status=committed");
    assertThat(call.getAttributesList())
        .filteredOn(each -> each.getKey().matches("baton.(queue|run|commit|reply).millis"))
        .hasSize(4)
        .allMatch(each -> each.getValue().getDoubleValue() >= 0)
        .anyMatch(each -> each.getValue().getDoubleValue() > 0);
    assertThat(texts(exported.getFirst().getResource().getAttributesList()))
        .contains("service.name=baton");
  }

  @Test
  void aTraceFollowsARunAcrossItsWaitsAndEffects() throws Exception {
    start();
    post("remind", "unsampled", "00-" + UNSAMPLED + "-" + CALLERS_SPAN + "-00");
    post("remind", "sampled", "00-" + SAMPLED + "-" + CALLERS_SPAN + "-01");

    Await.until(() -> traceparents.size() == 2 && !named("Reminder answer to Mail").isEmpty());
    Await.until(() -> !named("Letter.remind").isEmpty());
    Span call = named("Letter.remind").getFirst();
    Span wake = named("Reminder wake").getFirst();
    Span delivery = named("Mail").getFirst();
    assertThat(all()).allMatch(span -> hex(span.getTraceId()).equals(SAMPLED));
    assertThat(wake.getParentSpanId()).isEqualTo(call.getSpanId());
    assertThat(delivery.getParentSpanId()).isEqualTo(wake.getSpanId());
    assertThat(texts(wake.getAttributesList())).contains("baton.run=Reminder/sampled");
    assertThat(traceparents)
        .containsEntry("unsampled", "none")
        .containsEntry("sampled", "00-" + SAMPLED + "-" + hex(delivery.getSpanId()) + "-01");
  }

  /** It fails if two have one name. */
  private Map<String, Span> spans() {
    return all().collect(Collectors.toMap(Span::getName, span -> span));
  }

  private List<Span> named(String name) {
    return all().filter(span -> span.getName().equals(name)).toList();
  }

  private Stream<Span> all() {
    return exported.stream()
        .flatMap(resource -> resource.getScopeSpansList().stream())
        .flatMap(scope -> scope.getSpansList().stream());
  }

  private static List<String> texts(List<KeyValue> attributes) {
    return attributes.stream()
        .map(each -> each.getKey() + "=" + each.getValue().getStringValue())
        .toList();
  }

  private void postWithTheClient(String to) {
    var settings =
        ClientSettings.of(List.of("http://127.0.0.1:" + port))
            .withTracing(
                header ->
                    W3CTraceContextPropagator.getInstance()
                        .inject(Context.current(), header, BiConsumer::accept));
    SpanContext caller =
        SpanContext.create(SAMPLED, CALLERS_SPAN, TraceFlags.getSampled(), TraceState.getDefault());
    try (BatonClient client = new BatonClient(settings);
        var _ = io.opentelemetry.api.trace.Span.wrap(caller).makeCurrent()) {
      client.call(
          Call.named("Letter", null, "post", JsonNodeFactory.instance.arrayNode().add(to))
              .withId("id-" + to));
    }
  }

  @AfterEach
  void stop() {
    dev.destroyForcibly().onExit().join();
    outside.stop(0);
  }

  private void start() throws Exception {
    Files.writeString(
        Files.createDirectories(folder.resolve("app")).resolve("Letter.java"), SOURCE);
    outside = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    outside.createContext("/mail", this::receive);
    outside.createContext("/v1/traces", this::collect);
    outside.start();
    String base = "http://127.0.0.1:" + outside.getAddress().getPort();
    dev =
        Commands.start(
            folder.resolve("output"),
            List.of(
                "dev",
                folder.resolve("app"),
                "--dir=" + folder.resolve("data"),
                "--port=" + port,
                "--effect=Mail=" + base + "/mail",
                "--otlp-url=" + base + "/v1/traces"));
    Await.until(() -> Files.readString(folder.resolve("output")).contains("Serving"));
  }

  private void post(String workflow, String to, String traceparent) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:" + port + "/v1/call/Letter/" + workflow))
            .header("Idempotency-Key", "id-" + to)
            .header("traceparent", traceparent)
            .POST(HttpRequest.BodyPublishers.ofString("[\"" + to + "\"]"))
            .build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      assertThat(http.send(request, HttpResponse.BodyHandlers.ofString()).body())
          .contains("committed");
    }
  }

  private void receive(HttpExchange exchange) throws IOException {
    String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
    String to = body.replaceFirst(".*\"to\":\"(\\w+)\".*", "$1");
    String traceparent = exchange.getRequestHeaders().getFirst("traceparent");
    traceparents.put(to, Objects.requireNonNullElse(traceparent, "none"));
    exchange.sendResponseHeaders(200, -1);
    exchange.close();
  }

  private void collect(HttpExchange exchange) throws IOException {
    exported.addAll(
        ExportTraceServiceRequest.parseFrom(exchange.getRequestBody()).getResourceSpansList());
    exchange.sendResponseHeaders(200, -1);
    exchange.close();
  }

  private static String hex(ByteString id) {
    return HexFormat.of().formatHex(id.toByteArray());
  }
}
