package baton.server.http.webhooks;

import static java.nio.charset.StandardCharsets.UTF_8;

import baton.server.http.exchange.Refusal;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.standardwebhooks.Webhook;
import com.standardwebhooks.exceptions.EmptyWebhookSecretException;
import com.standardwebhooks.exceptions.WebhookVerificationException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * How a provider signs its webhooks, and what makes two deliveries one. That must be something
 * which is signed, or whoever has seen a delivery could have it run again.
 */
enum Signature {
  STANDARD {
    @Override
    boolean isRight(UnaryOperator<String> headers, String body, String secret) {
      try {
        new Webhook(secret)
            .verify(
                body,
                Stream.of("webhook-id", "webhook-timestamp", "webhook-signature")
                    .collect(Collectors.toMap(name -> name, name -> List.of(headers.apply(name)))));
        String id = headers.apply("webhook-id");
        return !id.isEmpty() && !TIME_IN_AN_ID.matcher(id).find();
      } catch (WebhookVerificationException | EmptyWebhookSecretException wrong) {
        return false;
      }
    }

    @Override
    String deliveryOf(UnaryOperator<String> headers, String body) {
      return headers.apply("webhook-id");
    }
  },

  STRIPE {
    @Override
    boolean isRight(UnaryOperator<String> headers, String body, String secret) {
      List<String> items = List.of(headers.apply("Stripe-Signature").split(",", -1));
      if (!items.getFirst().matches("t=\\d{1,12}")) {
        return false;
      }
      String seconds = items.getFirst().substring("t=".length());
      String expected = "v1=" + HexFormat.of().formatHex(hmac(secret, seconds + "." + body));
      return Math.abs(Instant.now().getEpochSecond() - Long.parseLong(seconds)) <= TOLERANCE_SECONDS
          && items.stream().anyMatch(item -> isEqual(item, expected));
    }

    /** Other parts of the body may differ between deliveries. */
    @Override
    String deliveryOf(UnaryOperator<String> headers, String body) {
      try {
        if (Mapper.JSON.readTree(body).path("id").textValue() instanceof String id) {
          return id;
        }
        throw Refusal.malformed("the body has no 'id'");
      } catch (JsonProcessingException notJson) {
        throw Refusal.malformed("the body is not JSON");
      }
    }
  },

  GITHUB {
    @Override
    boolean isRight(UnaryOperator<String> headers, String body, String secret) {
      String expected = "sha256=" + HexFormat.of().formatHex(hmac(secret, body));
      return isEqual(headers.apply("X-Hub-Signature-256"), expected);
    }
  },

  SHOPIFY {
    @Override
    boolean isRight(UnaryOperator<String> headers, String body, String secret) {
      String expected = Base64.getEncoder().encodeToString(hmac(secret, body));
      return isEqual(headers.apply("X-Shopify-Hmac-Sha256"), expected);
    }
  };

  /** All that any of them reads. One that is missing is given as empty. */
  static final List<String> HEADERS =
      List.of(
          "webhook-id",
          "webhook-timestamp",
          "webhook-signature",
          "Stripe-Signature",
          "X-Hub-Signature-256",
          "X-Shopify-Hmac-Sha256");

  /** The signed text is {@code id.time.body}, so one with such an ID could be cut in two ways. */
  private static final Pattern TIME_IN_AN_ID = Pattern.compile("[.][0-9]{10}([.]|$)");

  /** As in the library for Standard Webhooks. */
  private static final long TOLERANCE_SECONDS = 300;

  /** In a class of its own, so that it is loaded only if it is needed. */
  private static final class Mapper {
    static final ObjectMapper JSON = new ObjectMapper();
  }

  /**
   * @throws IllegalArgumentException with a sentence for the operator
   */
  static Signature named(String name) {
    return Stream.of(values())
        .filter(each -> each.name().toLowerCase(Locale.ROOT).equals(name))
        .findAny()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "--signature must be standard, stripe, github or shopify."));
  }

  abstract boolean isRight(UnaryOperator<String> headers, String body, String secret);

  /** What is equal in the deliveries of one webhook, whose signature is right. */
  String deliveryOf(UnaryOperator<String> headers, String body) {
    return body;
  }

  private static boolean isEqual(String given, String expected) {
    return MessageDigest.isEqual(expected.getBytes(UTF_8), given.getBytes(UTF_8));
  }

  private static byte[] hmac(String secret, String text) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(secret.getBytes(UTF_8), mac.getAlgorithm()));
      return mac.doFinal(text.getBytes(UTF_8));
    } catch (GeneralSecurityException impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
