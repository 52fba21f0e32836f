package baton.testkit.json;

import baton.abi.Unsigned;
import baton.steps.calls.UnsignedNumbers;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.type.TypeFactory;
import com.fasterxml.jackson.databind.util.LRUMap;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;

/** Resolves declared types, with their type arguments. */
final class DeclaredTypes {
  // Not the shared default, whose cache would keep every tested application's classes loaded.
  private final TypeFactory factory =
      TypeFactory.defaultInstance().withCache(new LRUMap<Object, JavaType>(16, 200));

  JavaType of(Type type) {
    return factory.constructType(type);
  }

  /** What {@code type} gives for a type parameter of one of its supertypes. */
  JavaType argument(JavaType type, Class<?> supertype, int index) {
    JavaType found = type.findSuperType(supertype);
    return found == null ? TypeFactory.unknownType() : found.containedTypeOrUnknown(index);
  }

  JavaType ofField(JavaType owner, Field field) {
    return asMarked(
        within(owner, field.getDeclaringClass(), field.getGenericType()), field, Unsigned.VALUE);
  }

  /** The type, or its unsigned counterpart if that place of a field or workflow is so marked. */
  static JavaType asMarked(JavaType type, AnnotatedElement member, int place) {
    if (!UnsignedNumbers.isMarked(member, place)) {
      return type;
    }
    // A handler is the one thing that Jackson lets a type carry.
    return type.isArrayType()
        ? type.withContentValueHandler(Unsigned.class)
        : type.withValueHandler(Unsigned.class);
  }

  static boolean isUnsigned(JavaType type) {
    return type.getValueHandler() != null;
  }

  /** What a type that is written in {@code declaringClass} means for its subtype {@code owner}. */
  JavaType within(JavaType owner, Class<?> declaringClass, Type type) {
    JavaType declaring = owner.findSuperType(declaringClass);
    return declaring == null ? of(type) : factory.resolveMemberType(type, declaring.getBindings());
  }

  /**
   * The records that a sealed interface permits, directly or not. Empty if it permits anything
   * else.
   */
  static List<Class<?>> variantsOf(Class<?> type) {
    List<Class<?>> variants = new ArrayList<>();
    for (Class<?> each :
        type.isInterface() && type.isSealed() ? type.getPermittedSubclasses() : new Class<?>[0]) {
      List<Class<?>> own = each.isRecord() ? List.of(each) : variantsOf(each);
      if (own.isEmpty()) {
        return List.of();
      }
      variants.addAll(own);
    }
    return variants;
  }

  JavaType subtype(JavaType declared, Class<?> subclass) {
    return factory.constructSpecializedType(declared, subclass);
  }
}
