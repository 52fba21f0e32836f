package baton.server.effects;

import baton.steps.calls.Catalogue;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.StringWriter;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Hides the credentials of one request in its answer, which is logged and stored. The application
 * acts on an answer, so only a whole credential goes. Any piece of one, and any other header, could
 * rightly be part of a value.
 */
final class AnswerRedactor {
  private static final int MIN_SECRET_CHARS = 8;

  /** A name ends with what it holds, as in {@code X-Api-Key} and {@code X-Auth-Email}. */
  private static final Pattern CREDENTIAL_NAME =
      Pattern.compile(
          "(?i)(auth|authorization|key|token|secret|pass|password|cookie|sig|signature|credentials?|session|jwt)$");

  private static final Pattern PUBLIC_NAME = Pattern.compile("(?i)(id|account|version)$");
  private static final Pattern RANDOM_VALUE = Pattern.compile("(?=.*[0-9])[\\w+/=.~-]{24,}");
  private static final Pattern SCHEME = Pattern.compile("^(?i:Basic|Bearer|Token) +");

  private final boolean isRefusal;

  /** The longest first, since one may contain another. */
  private final List<String> secrets = new ArrayList<>();

  /**
   * @param isRefusal whether the status is outside 2xx. Such an answer also loses each value that
   *     looks random, since it is where a provider quotes a key
   */
  AnswerRedactor(Destination destination, boolean isRefusal) {
    this.isRefusal = isRefusal;
    destination.headers().forEach(this::add);
    if (destination.url().getRawQuery() instanceof String query) {
      for (String parameter : query.split("&", -1)) {
        String[] nameAndValue = parameter.split("=", 2);
        String value = nameAndValue[nameAndValue.length - 1];
        add(nameAndValue[0], value);
        add(nameAndValue[0], URLDecoder.decode(value, StandardCharsets.UTF_8));
      }
    }
    secrets.removeIf(secret -> secret.length() < MIN_SECRET_CHARS);
    secrets.sort(Comparator.comparingInt(String::length).reversed());
  }

  /** A body that has none stays as it is. In JSON it finds them however they are escaped. */
  String redact(String body) {
    if (secrets.isEmpty() || (body.indexOf('\\') < 0 && hideIn(body).equals(body))) {
      return body;
    }
    boolean hasSecret = false;
    StringWriter text = new StringWriter();
    try (JsonParser in = Catalogue.JSON.createParser(body.replaceFirst("^\uFEFF", ""));
        JsonGenerator out = Catalogue.JSON.createGenerator(text)) {
      for (JsonToken token; (token = in.nextToken()) != null; ) {
        hasSecret |= copy(token, in, out);
      }
    } catch (IOException notJson) {
      return hideIn(body);
    }
    return hasSecret ? text.toString() : body;
  }

  /** Returns whether it has hidden anything. */
  private boolean copy(JsonToken token, JsonParser in, JsonGenerator out) throws IOException {
    String shown = hideIn(in.getText());
    boolean hasSecret = !shown.equals(in.getText());
    if (token == JsonToken.FIELD_NAME) {
      out.writeFieldName(shown);
    } else if (hasSecret) {
      out.writeString(shown);
    } else if (token.isNumeric()) {
      out.writeNumber(shown);
    } else {
      out.copyCurrentEvent(in);
    }
    return hasSecret;
  }

  private String hideIn(String text) {
    String shown = text;
    for (String secret : secrets) {
      shown = shown.replace(secret, "[secret]");
    }
    return shown;
  }

  private void add(String name, String value) {
    boolean looksRandom =
        isRefusal && RANDOM_VALUE.matcher(value).matches() && !PUBLIC_NAME.matcher(name).find();
    if (looksRandom || CREDENTIAL_NAME.matcher(name).find()) {
      String secret = SCHEME.matcher(value).replaceFirst("");
      secrets.add(secret);
      if (value.regionMatches(true, 0, "Basic ", 0, "Basic ".length())) {
        addPasswordIn(secret);
      }
    }
  }

  /** With no password, the user's name is the key. */
  private void addPasswordIn(String base64) {
    try {
      String both = new String(Base64.getDecoder().decode(base64), StandardCharsets.UTF_8);
      secrets.add(both.replaceFirst("^[^:]*:(?=.)|:$", ""));
    } catch (IllegalArgumentException notBase64) {
      // The receiver cannot decode it either.
    }
  }
}
