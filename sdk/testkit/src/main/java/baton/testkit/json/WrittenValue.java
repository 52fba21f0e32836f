package baton.testkit.json;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A Java value as JSON, with what Java specifies and equality of JSON values ignores: the order of
 * an ordered map's keys, and the scale of a {@code BigDecimal}.
 */
public final class WrittenValue {
  private final JsonNode tree;
  private final Set<JsonNode> specified = Collections.newSetFromMap(new IdentityHashMap<>());

  /** {@code specified} has the nodes of the tree whose order or scale counts. */
  WrittenValue(JsonNode tree, List<JsonNode> specified) {
    this.tree = tree;
    this.specified.addAll(specified);
  }

  public String json() {
    return tree.toString();
  }

  /** The other must already be known to be the {@linkplain Json#sameValue same value}. */
  public boolean hasOrderAndScaleOf(JsonNode other) {
    return specified.isEmpty() || matches(tree, other);
  }

  private boolean matches(JsonNode own, JsonNode other) {
    if (own.isArray()) {
      return IntStream.range(0, own.size()).allMatch(i -> matches(own.get(i), other.get(i)));
    } else if (own.isObject()) {
      return (!specified.contains(own) || keysOf(own).equals(keysOf(other)))
          && own.propertyStream()
              .allMatch(each -> matches(each.getValue(), other.get(each.getKey())));
    }
    return !specified.contains(own) || own.decimalValue().equals(other.decimalValue());
  }

  private static List<String> keysOf(JsonNode object) {
    return object.propertyStream().map(Map.Entry::getKey).toList();
  }
}
