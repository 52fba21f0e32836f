package baton.review.upgrade;

import baton.Entity;
import baton.abi.codec.CodecTable;
import baton.abi.codec.StoredClasses;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Finds the objects that a value holds, directly or not, without running the application's code. It
 * does not enter an entity, of which a value has only the name.
 */
final class ObjectGraph {
  private ObjectGraph() {}

  /** The value itself comes first, unless it is null. */
  static List<Object> from(CodecTable codecs, Object value) {
    return from(codecs, value, _ -> true);
  }

  /** Looks only inside the objects that pass the test. The order is the same in every process. */
  static List<Object> from(CodecTable codecs, Object value, Predicate<Object> isEntered) {
    List<Object> found = new ArrayList<>();
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    Deque<Object> open = new ArrayDeque<>(value == null ? List.of() : List.of(value));
    for (Object each = open.poll(); each != null; each = open.poll()) {
      if (seen.add(each)) {
        found.add(each);
        if (!(each instanceof Entity) && isEntered.test(each)) {
          partsOf(codecs, each).stream().filter(Objects::nonNull).forEach(open::add);
        }
      }
    }
    return found;
  }

  /**
   * A list that equals another value's only if the two are alike in every field. The application's
   * own {@code equals} may overlook a field that a comparator reads.
   */
  static List<Object> contentOf(CodecTable codecs, Object value) {
    List<Object> content = new ArrayList<>();
    Map<Object, Integer> numbers = new IdentityHashMap<>(4);
    List<Object> open = new ArrayList<>(List.of(value));
    for (int i = 0; i < open.size(); i++) {
      Object each = open.get(i);
      if (each == null || numbers.putIfAbsent(each, i) != null) {
        content.add(numbers.get(each));
      } else if (each instanceof Entity entity) {
        content.add(List.of(each.getClass(), entity.key()));
      } else if (each instanceof Enum<?> constant) {
        content.add(List.of(each.getClass(), constant.name()));
      } else {
        Collection<?> parts = partsOf(codecs, each);
        open.addAll(parts);
        boolean isPlain = parts.isEmpty() && each.getClass().getModule().isNamed();
        content.add(List.of(each.getClass(), parts.size(), isPlain ? each : fieldsOf(each, true)));
      }
    }
    return content;
  }

  private static Collection<?> partsOf(CodecTable codecs, Object value) {
    return switch (value) {
      case Object[] array -> Arrays.asList(array);
      case Object own when !own.getClass().getModule().isNamed() -> fieldsOf(own, false);
      case Object function when codecs.capturesOf(function) != null -> codecs.capturesOf(function);
      case Collection<?> collection -> collection;
      case Map<?, ?> map -> map.entrySet();
      case Map.Entry<?, ?> entry -> Arrays.asList(entry.getKey(), entry.getValue());
      case Optional<?> optional -> optional.stream().toList();
      default -> List.of();
    };
  }

  /** The values of the fields that the application or a stand-in declares. */
  private static List<Object> fieldsOf(Object value, boolean arePrimitive) {
    List<Object> values = new ArrayList<>();
    for (Class<?> type = value.getClass();
        !type.getModule().isNamed();
        type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())
            && field.getType().isPrimitive() == arePrimitive
            && !(arePrimitive && field.getName().startsWith("baton$"))) {
          values.add(StoredClasses.read(field, value));
        }
      }
    }
    return values;
  }
}
