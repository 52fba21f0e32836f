package baton.client;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.Spliterator;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * The JSON of a collection that may have another order in a retry, as a hash table has in another
 * JVM. Where only a Collection or an Iterable is declared, a worker must be told so.
 */
@SuppressWarnings("unchecked") // ArrayNode narrows the generic result of deepCopy.
final class UnorderedArray extends ArrayNode {
  private static final long serialVersionUID = 1;

  private final boolean isSetWithoutOrder;

  private UnorderedArray(boolean isSetWithoutOrder) {
    super(ClientJson.MAPPER.getNodeFactory());
    this.isSetWithoutOrder = isSetWithoutOrder;
  }

  /** An empty array for the elements of that container, which is of this class if need be. */
  static ArrayNode emptyFor(Object container, JavaType declared) {
    if ((declared.hasRawClass(Collection.class) || declared.hasRawClass(Iterable.class))
        && container instanceof Collection<?> collection) {
      boolean isSet = collection instanceof Set;
      boolean lacksOrder = !collection.spliterator().hasCharacteristics(Spliterator.ORDERED);
      if (isSet || lacksOrder) {
        return new UnorderedArray(isSet && lacksOrder);
      }
    }
    return ClientJson.MAPPER.createArrayNode();
  }

  /**
   * The JSON pointers of those whose order means nothing. A map's values, or a set that keeps an
   * order, may be paired by position with another array of their size, and then their order does
   * count.
   */
  static List<String> pointersIn(JsonNode arguments) {
    Map<Integer, Integer> countsBySize = new HashMap<>();
    visit(
        arguments,
        JsonPointer::empty,
        (array, at) -> countsBySize.merge(array.size(), 1, Integer::sum));
    List<String> pointers = new ArrayList<>();
    visit(
        arguments,
        JsonPointer::empty,
        (array, at) -> {
          if (array instanceof UnorderedArray unordered
              && (unordered.isSetWithoutOrder || countsBySize.get(array.size()) == 1)) {
            pointers.add(at.get().toString());
          }
        });
    return pointers;
  }

  /** Gives the visitor each array within the whole, and its place. */
  private static void visit(
      JsonNode whole,
      Supplier<JsonPointer> at,
      BiConsumer<JsonNode, Supplier<JsonPointer>> visitor) {
    BiConsumer<JsonNode, Object> enter =
        (part, name) -> {
          Supplier<JsonPointer> within = () -> at.get().appendProperty(name.toString());
          if (part.isArray()) {
            visitor.accept(part, within);
          }
          if (part.isContainerNode()) {
            visit(part, within, visitor);
          }
        };
    whole.properties().forEach(member -> enter.accept(member.getValue(), member.getKey()));
    for (int i = 0; whole.isArray() && i < whole.size(); i++) {
      enter.accept(whole.get(i), i);
    }
  }
}
