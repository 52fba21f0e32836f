package baton.cli.remote;

import baton.command.UsageException;
import baton.steps.calls.JsonInput;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** Reads the arguments of workflows from a command line or a file, and loses no digit. */
final class ArgumentText {
  static final ObjectMapper JSON =
      JsonMapper.builder(
              JsonInput.factoryBuilder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxNumberLength(Integer.MAX_VALUE).build())
                  .build())
          .enable(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  private ArgumentText() {}

  /** Each word is a JSON value, or else a string. */
  static ArrayNode of(List<String> words) {
    return JSON.createArrayNode().addAll(words.stream().map(ArgumentText::parseArgument).toList());
  }

  /** For text that is known to be JSON. */
  static JsonNode read(String json) {
    try {
      return JSON.readTree(json);
    } catch (JacksonException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static JsonNode parseArgument(String text) {
    if (text.isBlank() || !isJson(text)) {
      return new TextNode(text);
    }
    try {
      return JSON.readTree(text);
    } catch (JacksonException | NumberFormatException e) {
      throw new UsageException(
          "An argument is JSON that cannot be sent as it is, such as an object with one name twice.",
          e);
    }
  }

  private static boolean isJson(String text) {
    try (JsonParser json = JSON.createParser(text)) {
      json.nextToken();
      json.skipChildren();
      return json.nextToken() == null;
    } catch (StreamConstraintsException tooDeep) {
      return true;
    } catch (IOException notJson) {
      return false;
    }
  }
}
