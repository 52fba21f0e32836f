package baton.testkit.json;

import static baton.testkit.json.Json.NODES;

import baton.Entity;
import baton.Run;
import baton.RunStatus;
import baton.World;
import baton.abi.Unsigned;
import baton.steps.calls.JsonKind;
import baton.steps.calls.ResultDetails;
import baton.steps.calls.TextForms;
import baton.steps.calls.UnsignedNumbers;
import baton.testkit.state.Fields;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Spliterator;
import java.util.stream.Stream;

/** Writes Java values in their JSON forms. */
public final class Results {
  private final DeclaredTypes types;
  private final List<JsonNode> specified = new ArrayList<>();

  /** Whether a record of a sealed interface is named where the declared type is open, too. */
  private boolean namesOpenVariants;

  public Results() {
    this(new DeclaredTypes());
  }

  private Results(DeclaredTypes types) {
    this.types = types;
  }

  public static String toJson(Object value, Type declared) {
    return new Results().write(value, declared);
  }

  public String write(Object value, Type declared) {
    return written(value, declared).json();
  }

  /** An effect's type arguments are erased, and one may have been a sealed interface. */
  public String writeEffect(Object effect) {
    Results once = new Results(types);
    once.namesOpenVariants = effect.getClass().getTypeParameters().length > 0;
    return once.whole(effect, types.of(effect.getClass())).json();
  }

  /** The JSON of a value with no declared type. */
  public String writeAny(Object value) {
    return new Results(types).whole(value, types.of(Object.class)).json();
  }

  public WrittenValue written(Object value, Type declared) {
    return writtenAs(value, types.of(declared));
  }

  public WrittenValue writtenResult(Object result, Method workflow) {
    JavaType declared = types.of(workflow.getGenericReturnType());
    return writtenAs(result, DeclaredTypes.asMarked(declared, workflow, Unsigned.VALUE));
  }

  private WrittenValue writtenAs(Object value, JavaType declared) {
    return new Results(types).whole(value, declared);
  }

  private WrittenValue whole(Object value, JavaType declared) {
    return new WrittenValue(node(value, declared), specified);
  }

  /** A run's state, and its wait or its result. */
  public String writeStatus(Run<?> run) {
    RunStatus status = World.statusOf(run);
    ObjectNode object = NODES.objectNode().put("state", status.state().label());
    if (status.at() != null) {
      object.put("at", status.at());
    } else if (status.state() == RunStatus.State.DONE) {
      JavaType declared = types.argument(types.of(run.getClass()), Run.class, 0);
      object.set("result", new Results(types).node(status.result(), declared));
    }
    return object.toString();
  }

  private JsonNode specified(JsonNode node) {
    specified.add(node);
    return node;
  }

  private JsonNode node(Object value, JavaType declared) {
    if (value != null && !ResultDetails.mayHoldData(value)) {
      return NODES.nullNode();
    }
    if (DeclaredTypes.isUnsigned(declared) && UnsignedNumbers.hasTopBit(value)) {
      return node(UnsignedNumbers.valueOf((Number) value), types.of(BigInteger.class));
    }
    return switch (value) {
      case null -> NODES.nullNode();
      case Boolean flag -> NODES.booleanNode(flag);
      case Double number when !Double.isFinite(number) -> NODES.textNode(number.toString());
      case Float number when !Float.isFinite(number) -> NODES.textNode(number.toString());
      case Number zero when zero.equals(-0.0) || zero.equals(-0.0f) -> NODES.numberNode(-0.0);
      case BigDecimal number when Fields.isJdk(number) -> specified(NODES.numberNode(number));
      case Number number when Fields.isJdk(number) ->
          NODES.numberNode(new BigDecimal(number.toString()));
      case Enum<?> constant -> NODES.textNode(constant.name());
      case Entity entity ->
          NODES.textNode(isConcreteEntity(declared) ? entity.key() : entity.toString());
      case Optional<?> optional ->
          node(optional.orElse(null), types.argument(declared, Optional.class, 0));
      case OptionalInt optional -> only(optional.stream().boxed());
      case OptionalLong optional -> only(optional.stream().boxed());
      case OptionalDouble optional -> only(optional.stream().boxed());
      case BitSet bits -> array(bits.stream().boxed().toList(), types.of(Object.class));
      case Map.Entry<?, ?> entry
          when Fields.isJdk(entry) || declared.hasRawClass(Map.Entry.class) ->
          entry(entry, types.of(Object.class), types.of(Object.class));
      case Collection<?> elements -> array(elements, types.argument(declared, Iterable.class, 0));
      case Map<?, ?> map ->
          map(map, types.argument(declared, Map.class, 0), types.argument(declared, Map.class, 1));
      case Object array when array.getClass().isArray() ->
          array(
              Fields.elements(array),
              declared.isArrayType() ? declared.getContentType() : types.of(Object.class));
      case Object text when Fields.isJdk(text) -> NODES.textNode(TextForms.write(text));
      default -> object(value, declared);
    };
  }

  private static JsonKind kindOf(JavaType type) {
    return JsonKind.of(type.getRawClass(), type.getRawClass().getClassLoader() != null);
  }

  static boolean isConcreteEntity(JavaType type) {
    Class<?> raw = type.getRawClass();
    return Entity.class.isAssignableFrom(raw) && !Modifier.isAbstract(raw.getModifiers());
  }

  private JsonNode only(Stream<?> numbers) {
    return node(numbers.findFirst().orElse(null), types.of(Object.class));
  }

  private JsonNode entry(Map.Entry<?, ?> entry, JavaType keyType, JavaType valueType) {
    ObjectNode object = NODES.objectNode();
    object.set("key", node(entry.getKey(), keyType));
    return object.set("value", node(entry.getValue(), valueType));
  }

  private JsonNode array(Collection<?> elements, JavaType elementType) {
    ArrayNode array = NODES.arrayNode(elements.size());
    elements.forEach(element -> array.add(node(element, elementType)));
    return array;
  }

  private JsonNode map(Map<?, ?> map, JavaType keyType, JavaType valueType) {
    if (kindOf(keyType).isComposite()
        || !map.keySet().stream().allMatch(Results::canBeName)
        || map.keySet().stream().map(key -> nameOf(key, keyType)).distinct().count() < map.size()) {
      ArrayNode entries = NODES.arrayNode();
      for (Map.Entry<?, ?> entry : map.entrySet()) {
        entries.add(entry(entry, keyType, valueType));
      }
      return entries;
    }
    ObjectNode object = NODES.objectNode();
    map.forEach((key, value) -> object.set(nameOf(key, keyType), node(value, valueType)));
    return isOrdered(map) ? specified(object) : object;
  }

  private static String nameOf(Object key, JavaType declared) {
    return switch (key) {
      case Enum<?> constant -> constant.name();
      case Entity entity when isConcreteEntity(declared) -> entity.key();
      default -> TextForms.write(key);
    };
  }

  private static boolean canBeName(Object key) {
    return switch (key) {
      case null -> false;
      case Enum<?> _, Entity _ -> true;
      case Collection<?> _, Map<?, ?> _, Map.Entry<?, ?> _, Optional<?> _, BitSet _ -> false;
      case OptionalInt _, OptionalLong _, OptionalDouble _ -> false;
      default -> Fields.isJdk(key) && !key.getClass().isArray();
    };
  }

  /** Of a read-only view, only the spliterator tells. */
  private static boolean isOrdered(Map<?, ?> map) {
    return map instanceof SequencedMap
        || map instanceof EnumMap
        || (Fields.isJdk(map)
            && map.keySet().spliterator().hasCharacteristics(Spliterator.ORDERED));
  }

  private JsonNode object(Object value, JavaType declared) {
    ObjectNode object = NODES.objectNode();
    if (!DeclaredTypes.variantsOf(declared.getRawClass()).isEmpty()) {
      object.put("@type", value.getClass().getSimpleName());
      return object.setAll((ObjectNode) object(value, types.subtype(declared, value.getClass())));
    } else if (namesOpenVariants
        && JsonKind.isVariantBeneath(declared.getRawClass(), value.getClass())) {
      object.put("@type", value.getClass().getSimpleName());
    }
    for (Field field : Fields.of(value.getClass())) {
      if (!field.isSynthetic()) {
        object.set(
            field.getName(), node(Fields.read(field, value), types.ofField(declared, field)));
      }
    }
    return object;
  }
}
