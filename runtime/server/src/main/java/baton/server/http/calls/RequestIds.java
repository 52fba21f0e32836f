package baton.server.http.calls;

import baton.server.http.exchange.HttpExchange;
import baton.server.http.exchange.Refusal;
import baton.steps.calls.Catalogue;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The contract's rule for request IDs. */
public final class RequestIds {
  public static final Refusal INVALID =
      Refusal.malformed("a request ID is 1 to 128 printable ASCII characters");

  private static final int MAX_CHARS = 128;

  private RequestIds() {}

  /** Reads a body that is a JSON array of IDs, no longer than a batch. */
  static List<String> allIn(HttpExchange exchange) {
    try (JsonParser json = Catalogue.JSON.createParser(exchange.body(), 0, exchange.bodyLength())) {
      List<String> ids = new ArrayList<>();
      if (json.nextToken() == JsonToken.START_ARRAY) {
        while (json.nextToken() == JsonToken.VALUE_STRING && ids.size() < BatchReader.MAX_ENTRIES) {
          if (!isValid(json.getText())) {
            throw INVALID;
          }
          ids.add(json.getText());
        }
      }
      if (ids.isEmpty() || json.currentToken() != JsonToken.END_ARRAY || json.nextToken() != null) {
        throw Refusal.malformed("the body must be a JSON array of 1 to 10,000 request IDs");
      }
      return ids;
    } catch (IOException e) {
      throw Refusal.of(Catalogue.notJson(e));
    }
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
