package baton.steps.upgrade;

import baton.abi.codec.StoredTypes;
import baton.abi.util.PriorityQueue;
import baton.abi.util.TreeMap;
import baton.abi.util.TreeSet;
import baton.steps.upgrade.SortOrderDigests.Meaning;
import baton.steps.upgrade.SortOrderDigests.Source;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SequencedCollection;
import java.util.stream.Stream;

/**
 * Finds what a new version would compare differently in the sorted collections of the
 * mapping.old().
 */
record OrderChanges(
    ClassMapping mapping,
    SortOrderDigests oldOrders,
    SortOrderDigests nextOrders,
    StoredTypes stored) {

  /** A view or a copy of each may have the type of any after it. */
  static final List<Class<?>> SORTED = List.of(TreeMap.class, TreeSet.class, PriorityQueue.class);

  /** The names of what has changed, for a collection of this type and key in that field. */
  List<String> within(Class<?> declared, Class<?> key, Field field) {
    return oldOrders.sources().stream()
        .filter(source -> mayFill(source, declared, field))
        .flatMap(source -> changesOf(source, hidesKey(source, declared) ? Object.class : key))
        .distinct()
        .toList();
  }

  private boolean mayFill(Source source, Class<?> declared, Field field) {
    Class<?> made = mapping.old().classNamed(source.className());
    if (!source.field().isEmpty()) {
      return declared.isAssignableFrom(made)
          && field != null
          && source.field().equals(field.getDeclaringClass().getName() + "." + field.getName());
    }
    return declared.isAssignableFrom(made)
        || SORTED.stream()
            .dropWhile(sorted -> !sorted.isAssignableFrom(made))
            .anyMatch(declared::isAssignableFrom);
  }

  /** The type of a map's values says nothing of the keys that order them. */
  private boolean hidesKey(Source source, Class<?> declared) {
    return TreeMap.class.isAssignableFrom(mapping.old().classNamed(source.className()))
        && declared.isAssignableFrom(SequencedCollection.class);
  }

  private Stream<String> changesOf(Source source, Class<?> key) {
    return Stream.concat(
        source.parts().stream().flatMap(part -> changesOf(part, successorOf(part))),
        source.mayBeNatural() ? naturalChanges(key) : Stream.empty());
  }

  /** A part is a class, or a static field of one, and that class may have been renamed. */
  private String successorOf(String part) {
    int end = mapping.isOld(mapping.old().classNamed(part)) ? part.length() : part.lastIndexOf('.');
    Class<?> type = mapping.old().classNamed(part.substring(0, Math.max(0, end)));
    return mapping.isOld(type) && mapping.successor(type) instanceof Class<?> successor
        ? successor.getName() + part.substring(end)
        : part;
  }

  private Stream<String> naturalChanges(Class<?> key) {
    return stored.classesOfValues().stream()
        .filter(type -> key.isAssignableFrom(type) && mapping.successor(type) != null)
        .flatMap(
            type ->
                type.isEnum()
                    ? Stream.of(type.getName()).filter(this::isReordered)
                    : changesOf(type.getName(), mapping.successor(type).getName()));
  }

  private Stream<String> changesOf(String name, String newName) {
    Meaning was = oldOrders.meanings().get(name);
    Meaning now = nextOrders.meanings().get(newName);
    if (was == null) {
      return Stream.empty();
    }
    if (now == null || now.digest() != was.digest()) {
      return Stream.of(name);
    }
    return Stream.concat(
        was.enums().stream()
            .filter(each -> !each.equals(Meaning.ANY_ENUM_BY_NAME) && isReordered(each)),
        now.enums().contains(Meaning.ANY_ENUM_BY_NAME) ? renamedEnums() : Stream.empty());
  }

  private Stream<String> renamedEnums() {
    return stored.constants().values().stream()
        .filter(
            constant ->
                constant instanceof Enum<?> was
                    && mapping.next().constantNamed(ConstantChanges.nameOf(was))
                        instanceof Enum<?> now
                    && !was.name().equals(now.name()))
        .map(constant -> ((Enum<?>) constant).getDeclaringClass().getName());
  }

  boolean isReordered(String enumName) {
    List<Integer> ordinals =
        Arrays.stream(mapping.old().classNamed(enumName).getEnumConstants())
            .map(
                constant ->
                    mapping.next().constantNamed(enumName + "." + ((Enum<?>) constant).name()))
            .map(constant -> constant instanceof Enum<?> survivor ? survivor.ordinal() : null)
            .filter(Objects::nonNull)
            .toList();
    return !ordinals.equals(ordinals.stream().sorted().toList());
  }
}
