package baton.server.effects;

import baton.steps.calls.Catalogue;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.regex.Pattern;

/**
 * Hides the credentials that a receiver echoes in an answer, which is logged and stored. It is
 * choosier than with an error, since an answer may rightly repeat an account or a version, and the
 * application acts on it.
 */
final class AnswerRedactor {
  private static final Pattern CREDENTIAL_NAME =
      Pattern.compile("(?i)auth|key|token|secret|pass|cookie|sig|credential|session");
  private static final Pattern PUBLIC_NAME = Pattern.compile("(?i)(id|account|version)$");
  private static final Pattern RANDOM_VALUE = Pattern.compile("(?=.*[0-9])[\\w+/=.~-]{24,}");
  private static final Pattern BASIC = Pattern.compile("(?i)Basic +.*");

  /** A shorter piece, such as {@code sk_live_}, could be part of any value. */
  private final SecretPieces pieces = new SecretPieces(8, 16);

  /** Takes a header, or a parameter of a query. Any thread may add more. */
  void add(String name, String value) {
    boolean isCredential =
        CREDENTIAL_NAME.matcher(name).find() || RANDOM_VALUE.matcher(value).matches();
    if (isCredential
        && !PUBLIC_NAME.matcher(name).find()
        && !value.contains(Destination.KEY_PLACEHOLDER)) {
      pieces.add(SecretPieces.withoutScheme(value));
      if (BASIC.matcher(value).matches()) {
        addPasswordIn(SecretPieces.withoutScheme(value));
      }
    }
  }

  /**
   * A body that has no credential stays as it is. In JSON it finds them however they are escaped.
   */
  String redact(String body) {
    if (pieces.isEmpty() || (body.indexOf('\\') < 0 && !pieces.areIn(body))) {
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
      return pieces.hideIn(body);
    }
    return hasSecret ? text.toString() : body;
  }

  /** Returns whether it has hidden anything. */
  private boolean copy(JsonToken token, JsonParser in, JsonGenerator out) throws IOException {
    String text = in.getText();
    boolean hasSecret = pieces.areIn(text);
    if (token == JsonToken.FIELD_NAME) {
      out.writeFieldName(pieces.hideIn(text));
    } else if (hasSecret) {
      out.writeString(pieces.hideIn(text));
    } else if (token.isNumeric()) {
      out.writeNumber(text);
    } else {
      out.copyCurrentEvent(in);
    }
    return hasSecret;
  }

  /** With no password, the user's name is the key. */
  private void addPasswordIn(String base64) {
    try {
      String both = new String(Base64.getDecoder().decode(base64), StandardCharsets.UTF_8);
      pieces.add(both.replaceFirst("^[^:]*:(?=.)|:$", ""));
    } catch (IllegalArgumentException notBase64) {
      // The receiver cannot decode it either.
    }
  }
}
