package baton.server.effects;

import baton.EffectIds;
import baton.engine.cluster.port.EffectReceivers;
import baton.engine.state.StateKey;
import baton.server.spans.Spans;
import baton.steps.PendingEffect;
import baton.steps.calls.JsonWriter;
import com.standardwebhooks.Webhook;
import com.standardwebhooks.exceptions.WebhookSigningException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** Posts each effect as a CloudEvent, signed as Standard Webhooks prescribes. */
public final class Webhooks {
  public static final Duration USUAL_TIMEOUT = Duration.ofSeconds(30);

  private static final int MAX_ANSWER_BYTES = 256 << 10;

  private final Map<String, URI> urls;
  private final List<Webhook> signers;
  private final Duration timeout;

  /** Building and signing a request, and looking up its host, stay off the caller's thread. */
  private final Executor threads = Executors.newVirtualThreadPerTaskExecutor();

  /** Null if there is no receiver, so that most workers never load it. */
  private final HttpClient http;

  /**
   * @param urls by the simple name of the effect's class
   * @param secrets in Base64, perhaps after {@code whsec_}. Each gives a signature, so that one can
   *     replace another without a pause.
   * @param timeout for a whole exchange, the body of the answer included
   * @throws IllegalArgumentException if a secret is not in that form
   */
  public Webhooks(Map<String, URI> urls, List<String> secrets, Duration timeout) {
    this.urls = Map.copyOf(urls);
    this.timeout = timeout;
    signers = secrets.stream().map(Webhooks::signerOf).toList();
    http =
        urls.isEmpty()
            ? null
            : HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .executor(threads)
                .build();
  }

  public boolean hasReceivers() {
    return !urls.isEmpty();
  }

  /** A worker's view of these receivers. The executor runs callbacks on that worker's thread. */
  public EffectReceivers answeringOn(Executor worker, Spans spans) {
    return new EffectReceivers() {
      @Override
      public boolean has(String effectName) {
        return urls.containsKey(effectName);
      }

      @Override
      public void post(StateKey sender, PendingEffect effect, Consumer<Response> callback) {
        threads.execute(
            () -> {
              Spans.Delivery delivery = spans.delivering(effect);
              Response response = exchange(sender, effect, delivery.headers());
              delivery.end(response instanceof Accepted);
              worker.execute(() -> callback.accept(response));
            });
      }
    };
  }

  private static Webhook signerOf(String secret) {
    try {
      return new Webhook(secret);
    } catch (Exception e) {
      throw new IllegalArgumentException("not a secret in Base64", e);
    }
  }

  private EffectReceivers.Response exchange(
      StateKey sender, PendingEffect effect, Map<String, String> traceHeaders) {
    Future<HttpResponse<String>> exchange = null;
    try {
      exchange =
          http.sendAsync(
              requestFor(sender, effect, traceHeaders),
              BodyHandlers.limiting(
                  BodyHandlers.ofString(StandardCharsets.UTF_8), MAX_ANSWER_BYTES));
      HttpResponse<String> response = exchange.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
      return response.statusCode() / 100 == 2
          ? new EffectReceivers.Accepted(response.body())
          : new EffectReceivers.Failed(
              ("status " + response.statusCode() + " " + response.body()).strip());
    } catch (TimeoutException | InterruptedException e) {
      exchange.cancel(true);
      return new EffectReceivers.Failed("no answer within " + timeout.toMillis() + " ms");
    } catch (ExecutionException e) {
      return new EffectReceivers.Failed(e.getCause().toString());
    } catch (WebhookSigningException | RuntimeException e) {
      return new EffectReceivers.Failed(e.toString());
    }
  }

  private HttpRequest requestFor(
      StateKey sender, PendingEffect effect, Map<String, String> traceHeaders)
      throws WebhookSigningException {
    String body = cloudEvent(sender, effect);
    long seconds = Instant.now().getEpochSecond();
    HttpRequest.Builder request =
        HttpRequest.newBuilder(urls.get(effect.name()))
            .header("Content-Type", "application/cloudevents+json")
            .header("Idempotency-Key", effect.idempotencyKey())
            .header("webhook-id", effect.idempotencyKey())
            .header("webhook-timestamp", Long.toString(seconds))
            .POST(HttpRequest.BodyPublishers.ofString(body));
    traceHeaders.forEach(request::header);
    List<String> signatures = new ArrayList<>();
    for (Webhook signer : signers) {
      signatures.add(signer.sign(effect.idempotencyKey(), seconds, body));
    }
    return (signatures.isEmpty()
            ? request
            : request.header("webhook-signature", String.join(" ", signatures)))
        .build();
  }

  private static String cloudEvent(StateKey sender, PendingEffect effect) {
    JsonWriter out = new JsonWriter().ascii("{\"specversion\":\"1.0\",\"id\":").string(effect.id());
    out.ascii(",\"source\":\"/baton\",\"type\":").string(effect.name());
    out.ascii(",\"subject\":").string(sender.toString());
    out.ascii(",\"time\":")
        .string(Instant.ofEpochMilli(EffectIds.timeMillisOf(effect.id())).toString());
    if (effect.hasOwnKey()) {
      out.ascii(",\"idempotencykey\":").string(effect.idempotencyKey());
    }
    out.ascii(",\"data\":").raw(effect.json().getBytes(StandardCharsets.UTF_8)).mark('}');
    return new String(out.toByteArray(), StandardCharsets.UTF_8);
  }
}
