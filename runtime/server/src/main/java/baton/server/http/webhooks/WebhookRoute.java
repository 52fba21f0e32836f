package baton.server.http.webhooks;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.port.Provider;
import baton.server.effects.SecretFiles;
import baton.server.effects.SecretLines;
import baton.server.http.backend.Backend;
import baton.server.http.calls.CallRoutes;
import baton.server.http.exchange.DerivedIds;
import baton.server.http.exchange.HttpExchange;
import baton.server.http.exchange.Refusal;
import baton.steps.calls.BadCall;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns a signed webhook into a call that commits at most once.
 *
 * <p>A request ID keeps its first reply even if that is an abort, but a provider repeats a delivery
 * so that it may succeed later. So a webhook has a sequence of IDs, and a delivery takes the first
 * that has not aborted. An ID is thus used only once all before it have aborted for good.
 */
public final class WebhookRoute {
  public static final int MAX_BYTES = 256 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(WebhookRoute.class);
  private static final int MAX_TRIES = 100;
  private static final int MIN_SECRET_CHARS = 16;

  private record Delivery(Provider.WebhookSource source, String identity, String body) {
    /** Stored replies depend on this, so it must never change. */
    String idOfTry(int number) {
      return DerivedIds.ofWebhook(source.name() + " " + number + " " + identity);
    }
  }

  private final Backend backend;
  private final CallRoutes calls;
  private final SecretFiles<List<String>> secretFiles = new SecretFiles<>(WebhookRoute::secretsIn);

  /** The last that was logged, so that a stranger's posts cannot flood the output. */
  private volatile String lastProblem = "";

  public WebhookRoute(Backend backend, CallRoutes calls) {
    this.backend = backend;
    this.calls = calls;
  }

  /** Throws {@link IllegalArgumentException} unless this worker could verify its webhooks. */
  public void check(Provider.WebhookSource source) {
    var _ = secretsOf(source);
  }

  /**
   * A stranger's body takes memory before it can be verified, so only a known name gets that far.
   */
  public void admit(HttpExchange exchange, String name) {
    var _ = sourceNamed(name);
    exchange.keepHeaders(Signature.HEADERS);
  }

  public void post(HttpExchange exchange, String name) {
    exchange.id = null;
    Provider.WebhookSource source = sourceNamed(name);
    exchange.parse(() -> verified(exchange, source), delivery -> run(exchange, delivery, 0));
  }

  private Provider.WebhookSource sourceNamed(String name) {
    for (Provider provider : backend.admin().receivers().providers()) {
      if (provider instanceof Provider.WebhookSource source && source.name().equals(name)) {
        return source;
      }
    }
    throw backend.isReady()
        ? new Refusal(Refusal.Kind.UNKNOWN, "there is no webhook " + BadCall.quote(name))
        : Refusal.unavailable("this worker is not serving");
  }

  private Delivery verified(HttpExchange exchange, Provider.WebhookSource source) {
    List<String> secrets;
    try {
      secrets = secretsOf(source);
    } catch (IllegalArgumentException problem) {
      if (!problem.getMessage().equals(lastProblem)) {
        lastProblem = problem.getMessage();
        LOG.warn("Cannot take the webhook {}. {}", source.name(), lastProblem);
      }
      throw Refusal.unavailable("this worker cannot read the webhook's secret");
    }
    String body = textOf(exchange);
    String signed = exchange.hadByteOrderMark() ? "\uFEFF" + body : body;
    UnaryOperator<String> headers =
        name -> Objects.requireNonNullElse(exchange.keptHeader(name), "");
    Signature signature = Signature.named(source.signature());
    if (secrets.stream().noneMatch(secret -> signature.isRight(headers, signed, secret))) {
      throw new Refusal(Refusal.Kind.UNAUTHORIZED, "the signature is missing, wrong or too old");
    }
    return new Delivery(source, signature.deliveryOf(headers, body), body);
  }

  private void run(HttpExchange exchange, Delivery delivery, int abortCount) {
    String id = delivery.idOfTry(abortCount);
    calls.hand(
        exchange,
        List.of(new Submission.Lookup(id)),
        found -> {
          SubmissionReply reply = found.reply(0);
          SubmissionReply.Status status = reply == null ? null : reply.status();
          if (status == SubmissionReply.Status.ABORTED && abortCount + 1 < MAX_TRIES) {
            run(exchange, delivery, abortCount + 1);
          } else if (status == SubmissionReply.Status.UNKNOWN) {
            String[] workflow = delivery.source.workflow().split("\\.", 2);
            exchange.id = id;
            exchange.hasWebhookId = true;
            calls.call(
                exchange,
                catalogue -> catalogue.encodeWebhook(workflow[0], workflow[1], delivery.body));
          } else {
            exchange.respond(CallRoutes.single(id, reply));
          }
        });
  }

  private static String textOf(HttpExchange exchange) {
    try {
      return StandardCharsets.UTF_8
          .newDecoder()
          .decode(ByteBuffer.wrap(exchange.body(), 0, exchange.bodyLength()))
          .toString();
    } catch (CharacterCodingException wrong) {
      throw Refusal.malformed("the body is not UTF-8");
    }
  }

  private List<String> secretsOf(Provider.WebhookSource source) {
    boolean needsBase64 = Signature.named(source.signature()) == Signature.STANDARD;
    List<String> secrets = secretFiles.read(source.secretFile());
    if (needsBase64 && !secrets.stream().allMatch(WebhookRoute::isBase64)) {
      throw new IllegalArgumentException(
          "Each secret in " + source.secretFile() + " must be in Base64, perhaps after whsec_.");
    }
    return secrets;
  }

  private static boolean isBase64(String secret) {
    try {
      return Base64.getDecoder().decode(secret.replaceFirst("^whsec_", "")).length > 0;
    } catch (IllegalArgumentException not) {
      return false;
    }
  }

  private static List<String> secretsIn(String text, Path file) {
    List<SecretLines.Line> lines = SecretLines.in(text);
    List<String> secrets = lines.stream().map(SecretLines.Line::text).toList();
    UnaryOperator<String> problems = SecretLines.problemsAmong(secrets);
    String rule =
        "%s must have a secret of at least %d characters on each line, and a # before any other."
            .formatted(file, MIN_SECRET_CHARS);
    for (SecretLines.Line line : lines) {
      String problem =
          line.text().length() < MIN_SECRET_CHARS ? "is shorter" : problems.apply(line.text());
      if (problem != null) {
        throw new IllegalArgumentException("%s Its %s %s.".formatted(rule, line, problem));
      }
    }
    if (secrets.isEmpty()) {
      throw new IllegalArgumentException(rule);
    }
    return secrets;
  }
}
