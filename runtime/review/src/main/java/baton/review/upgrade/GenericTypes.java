package baton.review.upgrade;

import java.lang.reflect.GenericArrayType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.lang.reflect.WildcardType;

/** Takes apart the declared types of fields. */
final class GenericTypes {
  private GenericTypes() {}

  static Class<?> erase(Type type) {
    return switch (type) {
      case ParameterizedType applied -> (Class<?>) applied.getRawType();
      case GenericArrayType array -> erase(array.getGenericComponentType()).arrayType();
      case WildcardType wildcard -> erase(wildcard.getUpperBounds()[0]);
      case TypeVariable<?> variable -> erase(variable.getBounds()[0]);
      default -> (Class<?>) type;
    };
  }

  static String nameOf(Type type) {
    return type.getTypeName().replaceAll("([a-z_][a-z_0-9]*\\.)+", "");
  }
}
