package baton.steps.upgrade;

import java.lang.reflect.GenericArrayType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.lang.reflect.WildcardType;
import java.util.List;
import java.util.Map;

/** Takes apart the declared types of fields. */
final class GenericTypes {
  private GenericTypes() {}

  static List<Type> argumentsOf(Type type) {
    return switch (type) {
      case ParameterizedType applied -> List.of(applied.getActualTypeArguments());
      case GenericArrayType array -> List.of(array.getGenericComponentType());
      case WildcardType wildcard -> argumentsOf(wildcard.getUpperBounds()[0]);
      case Class<?> raw when raw.isArray() -> List.of(raw.componentType());
      default -> List.of();
    };
  }

  static Class<?> erase(Type type) {
    return switch (type) {
      case ParameterizedType applied -> (Class<?>) applied.getRawType();
      case GenericArrayType array -> erase(array.getGenericComponentType()).arrayType();
      case WildcardType wildcard -> erase(wildcard.getUpperBounds()[0]);
      case TypeVariable<?> variable -> erase(variable.getBounds()[0]);
      default -> (Class<?>) type;
    };
  }

  /** What a collection of this type would be sorted by. A set of entries is a view of a map. */
  static Class<?> keyOf(Type collection) {
    Type first = argumentsOf(collection).stream().findFirst().orElse(Object.class);
    return erase(first) == Map.Entry.class ? keyOf(first) : erase(first);
  }

  static String nameOf(Type type) {
    return type.getTypeName().replaceAll("([a-z_][a-z_0-9]*\\.)+", "");
  }
}
