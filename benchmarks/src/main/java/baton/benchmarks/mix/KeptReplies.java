package baton.benchmarks.mix;

import baton.benchmarks.drive.HttpEncoding;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/**
 * Reads replies in a form of which millions fit in memory. A result stays text, which is all that
 * the serial run needs of it, and takes a fraction of its tree.
 */
final class KeptReplies {
  private KeptReplies() {}

  /** Reads the reply that begins at the parser's current token, whose text is in the body. */
  static JsonNode read(JsonParser json, byte[] body) throws IOException {
    ObjectNode reply = HttpEncoding.JSON.createObjectNode();
    for (String field; (field = json.nextFieldName()) != null; ) {
      JsonToken value = json.nextToken();
      if (value.isStructStart() && field.equals("result")) {
        int start = offsetOf(json);
        int length = offsetOf(json.skipChildren()) + 1 - start;
        reply.putRawValue(
            field, new RawValue(new String(body, start, length, StandardCharsets.UTF_8)));
      } else if (value == JsonToken.VALUE_STRING) {
        reply.put(field, json.getText());
      } else if (value == JsonToken.VALUE_NUMBER_INT && !field.equals("result")) {
        reply.put(field, json.getLongValue());
      } else {
        reply.set(field, HttpEncoding.JSON.readTree(json));
      }
    }
    return reply;
  }

  private static int offsetOf(JsonParser json) {
    return (int) json.currentTokenLocation().getByteOffset();
  }
}
