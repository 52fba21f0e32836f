package baton.testkit.json;

import baton.steps.calls.Catalogue;
import baton.steps.calls.JsonInput;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.NumericNode;
import com.fasterxml.jackson.databind.node.ValueNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.Objects;

/** JSON trees whose numbers are exact. */
public final class Json {
  public static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private static final JsonMapper MAPPER =
      JsonMapper.builder(JsonInput.factoryBuilder().build())
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  private Json() {}

  public static JsonNode parse(String text) {
    try (JsonParser parser = MAPPER.createParser(text)) {
      JsonNodeFactory nodes =
          new JsonNodeFactory() {
            @Override
            public ValueNode numberNode(BigDecimal value) {
              // Only a double is written again with its sign.
              return value.signum() == 0 && hasSign(parser)
                  ? numberNode(-0.0)
                  : super.numberNode(value);
            }
          };
      return Objects.requireNonNullElse(
          MAPPER.reader(nodes).<JsonNode>readTree(parser), NODES.missingNode());
    } catch (IOException e) {
      throw new IllegalArgumentException("not JSON: " + text, e);
    }
  }

  /** A zero keeps its sign in its text, since a float or a double has room for that. */
  static JsonNode parseArguments(String text) {
    try (JsonParser parser = Catalogue.JSON.createParser(text)) {
      JsonNodeFactory nodes =
          new JsonNodeFactory() {
            @Override
            public NumericNode numberNode(int value) {
              return value == 0 && hasSign(parser)
                  ? new NegativeZero(BigDecimal.ZERO)
                  : super.numberNode(value);
            }

            @Override
            public ValueNode numberNode(BigDecimal value) {
              return value.signum() == 0 && hasSign(parser)
                  ? new NegativeZero(value)
                  : super.numberNode(value);
            }
          };
      return MAPPER.reader(nodes).readTree(parser);
    } catch (IOException e) {
      throw new IllegalArgumentException("not JSON: " + text, e);
    }
  }

  private static boolean hasSign(JsonParser parser) {
    try {
      return parser.getText().startsWith("-");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static final class NegativeZero extends DecimalNode {
    NegativeZero(BigDecimal zero) {
      super(zero);
    }

    @Override
    public String asText() {
      return "-" + super.asText();
    }
  }

  /** Compares numbers by value, and ignores the order of an object's members. */
  public static boolean sameValue(JsonNode left, JsonNode right) {
    return left.equals(Json::compareLeaves, right);
  }

  private static int compareLeaves(JsonNode left, JsonNode right) {
    if (left.isNumber() && right.isNumber()) {
      return left.decimalValue().compareTo(right.decimalValue());
    }
    return left.equals(right) ? 0 : 1;
  }
}
