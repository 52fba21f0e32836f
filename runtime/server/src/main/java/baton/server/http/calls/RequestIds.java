package baton.server.http.calls;

import baton.server.http.exchange.HttpExchange;
import baton.server.http.exchange.Refusal;
import baton.steps.calls.JsonInput;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The contract's rule for request IDs. */
public final class RequestIds {
  public static final Refusal INVALID =
      Refusal.malformed("a request ID is 1 to 128 printable ASCII characters");

  static final Refusal PADDED =
      Refusal.malformed(
          "a request ID must not begin or end with a space, which a header would lose");

  private static final int MAX_CHARS = 128;

  private RequestIds() {}

  /** Reads a body that is a JSON array of IDs, no longer than a batch. */
  static List<String> allIn(HttpExchange exchange) {
    return JsonInput.read(exchange.body(), 0, exchange.bodyLength(), "the IDs", RequestIds::read);
  }

  private static List<String> read(JsonParser json) throws IOException {
    List<String> ids = new ArrayList<>();
    if (json.nextToken() == JsonToken.START_ARRAY) {
      while (json.nextToken() != JsonToken.END_ARRAY && ids.size() < BatchReader.MAX_ENTRIES) {
        if (json.currentToken() != JsonToken.VALUE_STRING || !isValid(json.getText())) {
          throw Refusal.malformed("entry " + ids.size() + ": " + INVALID.getMessage());
        }
        ids.add(json.getText());
      }
    }
    if (ids.isEmpty() || json.currentToken() != JsonToken.END_ARRAY) {
      throw Refusal.malformed("the body must be a JSON array of 1 to 10,000 request IDs");
    }
    return ids;
  }

  /** Such an ID would be another in a header. Earlier releases took it, so it may have a reply. */
  static boolean isPadded(String id) {
    return id.startsWith(" ") || id.endsWith(" ");
  }

  public static boolean isValid(String id) {
    if (id == null || id.isEmpty() || id.length() > MAX_CHARS) {
      return false;
    }
    for (int i = 0; i < id.length(); i++) {
      if (id.charAt(i) < ' ' || id.charAt(i) > '~') {
        return false;
      }
    }
    return true;
  }
}
