package baton.review.upgrade;

import baton.Renamed;
import baton.abi.codec.StoredClasses;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import kotlin.metadata.ClassKind;

/** The state that a singleton keeps in static fields, as each of Kotlin's objects does. */
final class SingletonProperties {
  private SingletonProperties() {}

  /**
   * A companion object's are in the class around it, unless that is an interface. Java declares no
   * properties, so those of its singletons are the statics that have a getter.
   */
  static List<Field> of(Object value, KotlinChanges kotlin) {
    Class<?> type = value.getClass();
    Stream<Field> fields = Stream.empty();
    if (kotlin.declares(type, ClassKind.OBJECT)) {
      fields = staticsOf(type);
    } else if (kotlin.declares(type, ClassKind.COMPANION_OBJECT)) {
      fields =
          staticsOf(
              type.getDeclaringClass() instanceof Class<?> outer && !outer.isInterface()
                  ? outer
                  : type);
    } else if (StoredClasses.isOwn(type)
        && staticsOf(type).anyMatch(field -> field.getName().equals("INSTANCE"))) {
      fields = staticsOf(type).filter(SingletonProperties::hasGetter);
    }
    return fields.filter(field -> field.getType() != type && !field.isEnumConstant()).toList();
  }

  /** The candidate that once had the property's name, or else the one that has it. */
  static Optional<Field> successorOf(Field property, List<Field> candidates) {
    String name = property.getName();
    return Stream.concat(
            candidates.stream()
                .filter(
                    each ->
                        StoredClasses.oldNames(each.getAnnotation(Renamed.class)).contains(name)),
            candidates.stream().filter(each -> each.getName().equals(name)))
        .findFirst();
  }

  private static Stream<Field> staticsOf(Class<?> type) {
    return Arrays.stream(type.getDeclaredFields())
        .filter(field -> Modifier.isStatic(field.getModifiers()) && !field.isSynthetic())
        .sorted(Comparator.comparing(Field::getName));
  }

  private static boolean hasGetter(Field field) {
    return Arrays.stream(field.getDeclaringClass().getDeclaredMethods())
        .filter(method -> !Modifier.isStatic(method.getModifiers()))
        .map(method -> method.getName().replaceFirst("^get", ""))
        .anyMatch(field.getName()::equalsIgnoreCase);
  }
}
