package baton.server.spans;

import baton.server.outbound.HttpPoster;
import io.opentelemetry.sdk.common.CompletableResultCode;
import io.opentelemetry.sdk.common.export.HttpResponse;
import io.opentelemetry.sdk.common.export.HttpSender;
import io.opentelemetry.sdk.common.export.HttpSenderConfig;
import io.opentelemetry.sdk.common.export.HttpSenderProvider;
import io.opentelemetry.sdk.common.export.MessageWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Posts OpenTelemetry's exports with the client that effects use. It blocks the exporter only. */
public final class SpanSender implements HttpSender {
  /** OpenTelemetry finds it on the class path. */
  public static final class Provider implements HttpSenderProvider {
    @Override
    public HttpSender createSender(HttpSenderConfig config) {
      return new SpanSender(config);
    }
  }

  private static final int MAX_ATTEMPTS = 3;
  private static final Duration PAUSE = Duration.ofSeconds(1);

  /** Those that OTLP says to try again. */
  private static final Set<Integer> PASSING_STATUSES = Set.of(429, 502, 503, 504);

  private record Response(int getStatusCode, String getStatusMessage, byte[] getResponseBody)
      implements HttpResponse {}

  private final HttpSenderConfig config;
  private final HttpPoster http;

  private SpanSender(HttpSenderConfig config) {
    this.config = config;
    http = new HttpPoster(config.getTimeout());
  }

  @Override
  public void send(
      MessageWriter message, Consumer<HttpResponse> onResponse, Consumer<Throwable> onError) {
    try {
      ByteArrayOutputStream body = new ByteArrayOutputStream();
      message.writeMessage(body);
      HttpPoster.Outcome outcome = post(body.toByteArray());
      if (outcome.head() == null) {
        throw new IOException(outcome.fault());
      }
      onResponse.accept(new Response(outcome.status(), "", outcome.body()));
    } catch (IOException failure) {
      onError.accept(failure);
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
      onError.accept(stopped);
    }
  }

  private HttpPoster.Outcome post(byte[] body) throws InterruptedException {
    Map<String, String> headers = new HashMap<>(Map.of("Content-Type", config.getContentType()));
    config
        .getHeadersSupplier()
        .get()
        .forEach((name, all) -> headers.put(name, String.join(",", all)));
    for (int attempt = 1; ; attempt++) {
      HttpPoster.Outcome outcome = http.post(config.getEndpoint(), headers, body);
      if (attempt == MAX_ATTEMPTS
          || (outcome.head() != null && !PASSING_STATUSES.contains(outcome.status()))) {
        return outcome;
      }
      Thread.sleep(PAUSE);
    }
  }

  @Override
  public CompletableResultCode shutdown() {
    return CompletableResultCode.ofSuccess();
  }
}
