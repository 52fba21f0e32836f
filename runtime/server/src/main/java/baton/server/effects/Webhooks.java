package baton.server.effects;

import baton.EffectIds;
import baton.engine.cluster.port.EffectReceivers;
import baton.engine.state.StateKey;
import baton.server.spans.Spans;
import baton.steps.PendingEffect;
import baton.steps.calls.JsonWriter;
import com.standardwebhooks.Webhook;
import com.standardwebhooks.exceptions.WebhookSigningException;
import java.io.ByteArrayOutputStream;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodySubscribers;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Posts each effect as a CloudEvent or as plain JSON, signed as Standard Webhooks prescribes. */
public final class Webhooks {
  public static final Duration USUAL_TIMEOUT = Duration.ofSeconds(30);

  private static final int MAX_ANSWER_BYTES = 256 << 10;

  /**
   * The JDK's client fails such a response before it shows the status, and only this text tells.
   */
  private static final String BODY_IN_A_204 = "unexpected content length header with 204 response";

  /** Standard Webhooks asks for this much, since a shorter secret could be guessed. */
  private static final int MIN_SECRET_BYTES = 24;

  /** What CloudEvents forbids in an attribute. */
  private static final Pattern UNPRINTABLE =
      Pattern.compile("[\\p{Cc}\\p{Cs}\\p{IsNoncharacter_Code_Point}]");

  private final Map<String, Destination> destinations;
  private final Redactor redactor;
  private final List<Webhook> signers;
  private final Duration timeout;

  /** Building and signing a request, and looking up its host, stay off the caller's thread. */
  private final Executor threads = Executors.newVirtualThreadPerTaskExecutor();

  /** Null if there is no receiver, so that most workers never load it. */
  private final HttpClient http;

  /**
   * @param destinations by the simple name of the effect's class
   * @param secrets in Base64, perhaps after {@code whsec_}. Each gives a signature, so that one can
   *     replace another without a pause.
   * @param timeout for a whole exchange, the body of the answer included
   * @throws IllegalArgumentException if a secret is not in that form, or is too short
   */
  public Webhooks(Map<String, Destination> destinations, List<String> secrets, Duration timeout) {
    this.destinations = Map.copyOf(destinations);
    redactor = new Redactor(destinations.values());
    this.timeout = timeout;
    signers = secrets.stream().map(Webhooks::signerOf).toList();
    http =
        destinations.isEmpty()
            ? null
            : HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .executor(threads)
                .build();
  }

  public boolean hasReceivers() {
    return !destinations.isEmpty();
  }

  /** A worker's view of these receivers. The executor runs callbacks on that worker's thread. */
  public EffectReceivers answeringOn(Executor worker, Spans spans) {
    return new EffectReceivers() {
      private final Map<String, Integer> callsInFlight = new HashMap<>();

      /** By the effect's ID. A second call would overlap the first at the receiver. */
      private final Map<String, List<Consumer<Response>>> callbacksOfOpenCalls = new HashMap<>();

      @Override
      public boolean has(String effectName) {
        return destinations.containsKey(effectName);
      }

      @Override
      public Allowance allowanceOf(String effectName) {
        return has(effectName) ? destinations.get(effectName).allowance() : Allowance.UNLIMITED;
      }

      @Override
      public Map<String, Integer> callsInFlight() {
        return callsInFlight;
      }

      @Override
      public String redact(String text) {
        return redactor.redact(text);
      }

      @Override
      public void post(StateKey sender, PendingEffect effect, Consumer<Response> callback) {
        var callbacks = callbacksOfOpenCalls.computeIfAbsent(effect.id(), _ -> new ArrayList<>(1));
        callbacks.add(callback);
        if (callbacks.size() > 1) {
          return;
        }
        callsInFlight.merge(effect.name(), 1, Integer::sum);
        threads.execute(
            () -> {
              Spans.Delivery delivery = spans.delivering(effect);
              Response response = exchange(sender, effect, delivery.headers());
              delivery.end(response instanceof Accepted);
              worker.execute(
                  () -> {
                    callsInFlight.merge(effect.name(), -1, Integer::sum);
                    callbacksOfOpenCalls.remove(effect.id()).forEach(each -> each.accept(response));
                  });
            });
      }
    };
  }

  private static Webhook signerOf(String secret) {
    if (Base64.getDecoder().decode(secret.replaceFirst("^whsec_", "")).length < MIN_SECRET_BYTES) {
      throw new IllegalArgumentException("a secret of under " + MIN_SECRET_BYTES + " bytes");
    }
    try {
      return new Webhook(secret);
    } catch (Exception e) {
      throw new IllegalArgumentException("not a secret in Base64", e);
    }
  }

  private EffectReceivers.Response exchange(
      StateKey sender, PendingEffect effect, Map<String, String> traceHeaders) {
    Future<HttpResponse<Void>> exchange = null;
    AtomicReference<HttpResponse.ResponseInfo> head = new AtomicReference<>();
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    try {
      exchange =
          http.sendAsync(
              requestFor(sender, effect, traceHeaders),
              info -> {
                head.set(info);
                return BodySubscribers.limiting(
                    BodySubscribers.ofByteArrayConsumer(part -> part.ifPresent(body::writeBytes)),
                    MAX_ANSWER_BYTES);
              });
      HttpResponse<Void> response = exchange.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
      return ReceiverResponses.read(
          destinations.get(effect.name()),
          response.statusCode(),
          response.headers()::firstValue,
          body.toByteArray());
    } catch (TimeoutException | InterruptedException e) {
      exchange.cancel(true);
      return withoutBody(
          effect, head.get(), body, "no answer within " + timeout.toMillis() + " ms");
    } catch (ExecutionException e) {
      return BODY_IN_A_204.equals(e.getCause().getMessage())
          ? new EffectReceivers.Accepted(204, "")
          : withoutBody(effect, head.get(), body, e.getCause().toString());
    } catch (WebhookSigningException | RuntimeException e) {
      return new EffectReceivers.Failed(e.toString());
    }
  }

  /**
   * The status and the headers count even if the body is lost, since the effect may need none.
   *
   * @param head null if not even those came
   * @param start what came of the body, which tells an error page from an answer
   */
  private EffectReceivers.Response withoutBody(
      PendingEffect effect,
      HttpResponse.ResponseInfo head,
      ByteArrayOutputStream start,
      String cause) {
    return head == null
        ? new EffectReceivers.Failed(cause)
        : ReceiverResponses.read(
            destinations.get(effect.name()),
            head.statusCode(),
            head.headers()::firstValue,
            new ResponseText(start.toString(StandardCharsets.UTF_8), cause));
  }

  private HttpRequest requestFor(
      StateKey sender, PendingEffect effect, Map<String, String> traceHeaders)
      throws WebhookSigningException {
    Destination destination = destinations.get(effect.name());
    String body = destination.isPlainJson() ? effect.json() : cloudEvent(sender, effect);
    long seconds = Instant.now().getEpochSecond();
    HttpRequest.Builder request =
        HttpRequest.newBuilder(destination.url())
            .header(
                "Content-Type",
                destination.isPlainJson() ? "application/json" : "application/cloudevents+json")
            .header("Accept-Encoding", "identity")
            .header("Idempotency-Key", effect.idempotencyKey())
            .header("webhook-id", effect.idempotencyKey())
            .header("webhook-timestamp", Long.toString(seconds))
            .POST(HttpRequest.BodyPublishers.ofString(body));
    traceHeaders.forEach(request::header);
    destination
        .headers()
        .forEach(
            (name, value) ->
                request.setHeader(
                    name, value.replace(Destination.KEY_PLACEHOLDER, effect.idempotencyKey())));
    List<String> signatures = new ArrayList<>();
    for (Webhook signer : signers) {
      signatures.add(signer.sign(effect.idempotencyKey(), seconds, body));
    }
    return (signatures.isEmpty()
            ? request
            : request.header("webhook-signature", String.join(" ", signatures)))
        .build();
  }

  private static String subjectOf(StateKey sender) {
    return UNPRINTABLE
        .matcher(sender.toString())
        .replaceAll(found -> URLEncoder.encode(found.group(), StandardCharsets.UTF_8));
  }

  private static String cloudEvent(StateKey sender, PendingEffect effect) {
    JsonWriter out = new JsonWriter().ascii("{\"specversion\":\"1.0\",\"id\":").string(effect.id());
    out.ascii(",\"source\":\"/baton\",\"type\":").string(effect.name());
    out.ascii(",\"subject\":").string(subjectOf(sender));
    out.ascii(",\"time\":")
        .string(Instant.ofEpochMilli(EffectIds.timeMillisOf(effect.id())).toString());
    if (effect.hasOwnKey()) {
      out.ascii(",\"idempotencykey\":").string(effect.idempotencyKey());
    }
    out.ascii(",\"data\":").raw(effect.json().getBytes(StandardCharsets.UTF_8)).mark('}');
    return new String(out.toByteArray(), StandardCharsets.UTF_8);
  }
}
