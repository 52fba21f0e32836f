package baton.cli.remote;

import baton.command.UsageException;
import baton.steps.calls.JsonInput;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.regex.Pattern;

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

  private static final Pattern NEGATIVE_ZERO = Pattern.compile("-[0.]+([eE].*)?");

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

  /** For the arguments of a call, which are known to be JSON. */
  static JsonNode readArguments(String json) {
    return withSignedZeros(read(json), json);
  }

  /** Puts back the text of each negative zero in the tree, since no decimal or integer has one. */
  private static JsonNode withSignedZeros(JsonNode tree, String text) {
    try (JsonParser json = JSON.createParser(text)) {
      while (json.nextToken() != null) {
        if (json.currentToken().isNumeric() && NEGATIVE_ZERO.matcher(json.getText()).matches()) {
          JsonNode zero = JSON.getNodeFactory().rawValueNode(new RawValue(json.getText()));
          JsonPointer place = json.getParsingContext().pathAsPointer();
          if (place.matches()) {
            return zero;
          } else if (tree.at(place.head()) instanceof ArrayNode array) {
            array.set(place.last().getMatchingIndex(), zero);
          } else {
            ((ObjectNode) tree.at(place.head())).set(json.currentName(), zero);
          }
        }
      }
      return tree;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static JsonNode parseArgument(String text) {
    if (text.isBlank() || !isJson(text)) {
      return new TextNode(text);
    }
    try {
      return withSignedZeros(JSON.readTree(text), text);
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
