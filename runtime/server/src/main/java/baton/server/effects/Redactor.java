package baton.server.effects;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Hides the secrets that a receiver echoes, in an error or in an answer. */
final class Redactor {
  /** No error is shown at greater length. */
  private static final int MAX_TEXT_CHARS = 1_000;

  /** A segment of a path that is so long may be a secret, as in a chat service's webhook. */
  private static final int SECRET_SEGMENT_CHARS = 24;

  private static final Set<String> PUBLIC_HEADERS = Set.of("accept", "content-type", "user-agent");

  private final SecretPieces inErrors = new SecretPieces(4, 8);
  private final AnswerRedactor inAnswers = new AnswerRedactor();

  Redactor(Collection<Destination> destinations) {
    for (Destination destination : destinations) {
      addHeaders(destination.headers());
      if (destination.url().getRawQuery() instanceof String query) {
        addQuery(query);
      }
      for (String segment : destination.url().getRawPath().split("/", -1)) {
        if (segment.length() >= SECRET_SEGMENT_CHARS) {
          inErrors.add(segment);
        }
      }
    }
  }

  /** Any thread may add more. */
  void addHeaders(Map<String, String> headers) {
    headers.forEach(this::addHeader);
  }

  String redact(String error) {
    return inErrors.hideIn(error.substring(0, Math.min(error.length(), MAX_TEXT_CHARS)));
  }

  String redactAnswer(String body) {
    return inAnswers.redact(body);
  }

  private void addHeader(String name, String value) {
    if (!PUBLIC_HEADERS.contains(name.toLowerCase(Locale.ROOT))
        && !value.equals(Destination.KEY_PLACEHOLDER)) {
      inErrors.add(SecretPieces.withoutScheme(value));
      inAnswers.add(name, value);
    }
  }

  private void addQuery(String query) {
    inErrors.add(query);
    for (String parameter : query.split("&", -1)) {
      String[] nameAndValue = parameter.split("=", 2);
      String value = nameAndValue[nameAndValue.length - 1];
      inAnswers.add(nameAndValue[0], value);
      inAnswers.add(nameAndValue[0], URLDecoder.decode(value, StandardCharsets.UTF_8));
    }
  }
}
