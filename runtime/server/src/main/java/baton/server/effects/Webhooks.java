package baton.server.effects;

import baton.EffectIds;
import baton.engine.cluster.port.EffectReceivers;
import baton.engine.cluster.port.Provider;
import baton.engine.state.StateKey;
import baton.server.outbound.HttpPoster;
import baton.server.spans.Spans;
import baton.steps.PendingEffect;
import baton.steps.calls.JsonWriter;
import com.standardwebhooks.Webhook;
import com.standardwebhooks.exceptions.WebhookSigningException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * Sends each effect as a CloudEvent, as plain JSON or as its own request, signed as Standard
 * Webhooks prescribes.
 */
public final class Webhooks {
  public static final Duration USUAL_TIMEOUT = Duration.ofSeconds(30);

  /** Standard Webhooks asks for this much, since a shorter secret could be guessed. */
  private static final int MIN_SECRET_BYTES = 24;

  /** What CloudEvents forbids in an attribute. */
  private static final Pattern UNPRINTABLE =
      Pattern.compile("[\\p{Cc}\\p{Cs}\\p{IsNoncharacter_Code_Point}]");

  private final ReceiverTable receivers;
  private final Duration timeout;
  private final List<Webhook> signers;

  /** Building and signing a request, and looking up its host, stay off the caller's thread. */
  private final Executor threads = Executors.newVirtualThreadPerTaskExecutor();

  /** Null until there is a receiver, so that most workers never load it. */
  private HttpPoster http;

  /**
   * @param destinations by the simple name of the effect's class
   * @param secrets in Base64, perhaps after {@code whsec_}. Each gives a signature, so that one can
   *     replace another without a pause.
   * @param timeout for a whole exchange, the body of the answer included
   * @throws IllegalArgumentException if a secret is not in that form, or is too short
   */
  public Webhooks(Map<String, Destination> destinations, List<String> secrets, Duration timeout) {
    this.timeout = timeout;
    receivers = new ReceiverTable(destinations);
    signers = secrets.stream().map(Webhooks::signerOf).toList();
    if (!destinations.isEmpty()) {
      var _ = http(); // Or the first deliveries would wait for its classes, and then go in a burst.
    }
  }

  public ReceiverTable receivers() {
    return receivers;
  }

  private synchronized HttpPoster http() {
    http = http == null ? new HttpPoster(timeout) : http;
    return http;
  }

  /** A worker's view of these receivers. The executor runs callbacks on that worker's thread. */
  public EffectReceivers answeringOn(Executor worker, Spans spans) {
    return new EffectReceivers() {
      private final Map<String, Integer> callsInFlight = new HashMap<>();

      /** By the effect's ID. A second call would overlap the first at the receiver. */
      private final Map<String, List<Consumer<Response>>> callbacksOfOpenCalls = new HashMap<>();

      @Override
      public void adopt(List<Provider> providers) {
        receivers.adopt(providers);
        if (!receivers.isEmpty()) {
          threads.execute(Webhooks.this::http);
        }
      }

      @Override
      public boolean has(String effectName) {
        return receivers.has(effectName);
      }

      @Override
      public Allowance allowanceOf(String effectName) {
        return has(effectName)
            ? receivers.entryOf(effectName).destination().allowance()
            : Allowance.UNLIMITED;
      }

      @Override
      public Map<String, Integer> callsInFlight() {
        return callsInFlight;
      }

      @Override
      public String redact(String text) {
        return receivers.redact(text);
      }

      @Override
      public void post(StateKey sender, PendingEffect effect, Consumer<Response> callback) {
        var callbacks = callbacksOfOpenCalls.computeIfAbsent(effect.id(), _ -> new ArrayList<>(1));
        callbacks.add(callback);
        if (callbacks.size() > 1) {
          return;
        }
        callsInFlight.merge(effect.name(), 1, Integer::sum);
        ReceiverTable.Entry receiver = receivers.entryOf(effect.name());
        threads.execute(
            () -> {
              Spans.Delivery delivery = spans.delivering(effect);
              Response response = exchange(receiver, sender, effect, delivery.headers());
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
      ReceiverTable.Entry receiver,
      StateKey sender,
      PendingEffect effect,
      Map<String, String> traceHeaders) {
    try {
      Destination destination = receivers.destinationOf(receiver);
      OutgoingRequest request = requestOf(destination, sender, effect);
      Map<String, String> headers = headersFor(destination, effect, request, traceHeaders);
      byte[] body = request.body().getBytes(StandardCharsets.UTF_8);
      return responseOf(destination, http().send(request.method(), request.url(), headers, body));
    } catch (WebhookSigningException | RuntimeException e) {
      return new EffectReceivers.Failed(e.toString());
    }
  }

  private static OutgoingRequest requestOf(
      Destination destination, StateKey sender, PendingEffect effect) {
    if (effect.request() != null) {
      return OutgoingRequest.beneath(destination.url(), effect.request());
    }
    return destination.isPlainJson()
        ? OutgoingRequest.post(destination.url(), "application/json", effect.json())
        : OutgoingRequest.post(
            destination.url(), "application/cloudevents+json", cloudEvent(sender, effect));
  }

  /**
   * The status and the headers count even if the body is lost, since the effect may need none. What
   * came of the body tells an error page from an answer.
   */
  private static EffectReceivers.Response responseOf(
      Destination destination, HttpPoster.Outcome outcome) {
    if (outcome.head() == null) {
      return new EffectReceivers.Failed(outcome.fault());
    }
    ResponseText text =
        outcome.fault() == null
            ? ResponseText.of(outcome.body(), outcome::header)
            : new ResponseText(new String(outcome.body(), StandardCharsets.UTF_8), outcome.fault());
    ResponseText safe =
        new ResponseText(
            new AnswerRedactor(destination, outcome.status() / 100 != 2).redact(text.text()),
            text.fault(),
            text.isFaultInValues());
    return ReceiverResponses.read(destination, outcome.status(), outcome::header, safe);
  }

  private Map<String, String> headersFor(
      Destination destination,
      PendingEffect effect,
      OutgoingRequest request,
      Map<String, String> traceHeaders)
      throws WebhookSigningException {
    String key = effect.idempotencyKey();
    long seconds = Instant.now().getEpochSecond();
    Map<String, String> headers = new LinkedHashMap<>(request.headers());
    headers.put("Accept-Encoding", "identity");
    headers.put("Idempotency-Key", key);
    headers.put("webhook-id", key);
    headers.put("webhook-timestamp", Long.toString(seconds));
    headers.putAll(traceHeaders);
    destination
        .headers()
        .forEach(
            (name, value) -> headers.put(name, value.replace(Destination.KEY_PLACEHOLDER, key)));
    List<String> signatures = new ArrayList<>();
    for (Webhook signer : signers) {
      signatures.add(signer.sign(key, seconds, request.body()));
    }
    if (!signatures.isEmpty()) {
      headers.put("webhook-signature", String.join(" ", signatures));
    }
    return headers;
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
