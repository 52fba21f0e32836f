package baton.server.aborts;

import baton.steps.calls.Catalogue;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * The error in an aborted request's reply.
 *
 * @param message null if the exception had none, and cut short if it was long
 * @param trace empty unless the program that ran the request was tracing
 */
public record AbortError(String type, String message, List<String> trace) {
  private static final int TYPE_OFFSET = "{\"type\":\"".length();
  private static final int LONGEST_MESSAGE = 1_000;

  /** Far cheaper than {@link #parse}. It relies on the type coming first, as it always does. */
  static String typeOf(byte[] errorJson) {
    int end = TYPE_OFFSET;
    while (end < errorJson.length && errorJson[end] != '"') {
      end++;
    }
    return end >= errorJson.length
        ? "unknown"
        : new String(errorJson, TYPE_OFFSET, end - TYPE_OFFSET, StandardCharsets.UTF_8);
  }

  static AbortError parse(byte[] errorJson) {
    String message = null;
    List<String> trace = new ArrayList<>();
    try (JsonParser json = Catalogue.JSON.createParser(errorJson)) {
      json.nextToken();
      for (String name; (name = json.nextFieldName()) != null; ) {
        json.nextToken();
        if (name.equals("message")) {
          message = json.getValueAsString();
        } else if (name.equals("trace")) {
          while (json.nextToken() == JsonToken.VALUE_STRING) {
            trace.add(json.getText());
          }
        }
      }
    } catch (StreamConstraintsException tooLong) {
      message = "(too long to show)";
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    boolean isLong = message != null && message.length() > LONGEST_MESSAGE;
    return new AbortError(
        typeOf(errorJson), isLong ? message.substring(0, LONGEST_MESSAGE) + "…" : message, trace);
  }
}
