package baton.steps.upgrade;

import baton.Entity;
import baton.abi.codec.StoredClasses;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the keys that a new version would look for in the wrong place of a library's hash table,
 * such as Guava's {@code ImmutableSet}. Those are stored as they lie, while the JDK's are filled
 * again as they are read.
 *
 * @param successors of the classes of all stored values
 */
record HashChanges(
    ClassMapping mapping, CodeChanges codeChanges, Map<Class<?>, Class<?>> successors) {

  /** Guava's types that hash more than their first argument. */
  private static final String HAS_MORE_KEYS = ".*(BiMap|SetMultimap|Table)";

  /** The stored classes whose hash code has changed, and may be part of a key's in such a field. */
  List<Class<?>> within(DeclaredType declared, Field field) {
    // A view's reference to the collection around it has lost its type arguments.
    boolean isOuter = field != null && field.getName().startsWith("this$");
    Set<Class<?>> keys = new LinkedHashSet<>();
    if (!isOuter) {
      addKeys(declared, keys, new HashSet<>(), new HashSet<>());
      if (hidesTable(declared, field)) {
        addParts(DeclaredType.of(Object.class), _ -> true, keys);
      } else if (mayBeIndexedByHash(field)) {
        addParts(DeclaredType.of(declared.raw()), _ -> true, keys);
      }
    }
    boolean hashesOrdinals = keys.stream().anyMatch(this::hashesAnOrdinal);
    return keys.stream().filter(key -> hashesDifferently(key, hashesOrdinals)).toList();
  }

  /** Only here is it known what a generic class holds in a field such as a {@code Set<T>}. */
  private void addKeys(
      DeclaredType declared, Set<Class<?>> keys, Set<Class<?>> opened, Set<DeclaredType> seen) {
    Class<?> raw = declared.raw();
    if (raw.isArray() || declared.arguments().isEmpty()) {
      return;
    }
    if (mayHoldTable(declared)) {
      declared.arguments().stream()
          .limit(hasMoreKeys(raw) ? Long.MAX_VALUE : 1)
          .filter(key -> key.withArguments().allMatch(part -> part.variable() == null))
          .forEach(key -> addParts(key, _ -> true, keys));
    }
    // Each type is opened once, since classes that hold each other have very many paths.
    if (mapping.isOld(raw) && !isCollection(raw) && !opened.contains(raw) && seen.add(declared)) {
      opened.add(raw);
      // Guava marks its cached views transient, such as a multimap's inverse.
      fieldsOf(raw)
          .filter(field -> !field.isSynthetic())
          .filter(field -> !Modifier.isTransient(field.getModifiers()) || !isOfLibrary(raw))
          .flatMap(field -> declared.typeOf(field).withArguments())
          .forEach(held -> addKeys(held, keys, opened, seen));
      opened.remove(raw); // It may occur again, with other arguments.
    }
  }

  /** A field of the type {@code Map} may hold a {@code BiMap}. */
  private boolean hasMoreKeys(Class<?> raw) {
    return raw.getName().matches(HAS_MORE_KEYS)
        || storedAs(raw)
            .filter(type -> type.getName().matches(HAS_MORE_KEYS))
            .anyMatch(type -> isTable(type) || !isCollection(type));
  }

  /**
   * Whether the field may hold a table whose keys its type does not name, as {@code Object} does. A
   * library's fields and a collection's array are left out: the field that holds them names those.
   */
  private boolean hidesTable(DeclaredType declared, Field field) {
    Class<?> raw = declared.raw();
    return field != null
        && declared.variable() == null
        && !isCollection(raw)
        && !(field.getType().isArray() && isCollection(field.getDeclaringClass()))
        && storedAs(Object.class).anyMatch(HashChanges::isTable)
        && !isOfLibrary(field.getDeclaringClass())
        && !isOfLibrary(raw)
        && storedAs(raw).anyMatch(type -> type != raw && (isTable(type) || isGeneric(type)));
  }

  /** A class that is no collection may use an array as a table, if it asks for hash codes. */
  private boolean mayBeIndexedByHash(Field field) {
    return field != null
        && !isCollection(field.getDeclaringClass())
        && subtypesOf(field.getDeclaringClass())
            .anyMatch(
                holder ->
                    DeclaredType.of(field, holder).raw().isArray()
                        && CodeOutline.asksForHashCodes(holder));
  }

  /** A jar does not say which classes are a library's. We take a table's package for one. */
  private boolean isOfLibrary(Class<?> type) {
    Predicate<Class<?>> isBeside = other -> other.getPackageName().equals(type.getPackageName());
    return storedAs(Object.class).filter(isBeside).anyMatch(HashChanges::isTable)
        && subtypesOf(Entity.class).noneMatch(isBeside);
  }

  private Stream<Class<?>> storedAs(Class<?> bound) {
    return successors.keySet().stream().filter(mapping::isOld).filter(bound::isAssignableFrom);
  }

  private Stream<Class<?>> subtypesOf(Class<?> bound) {
    return mapping.old().classes().stream().filter(bound::isAssignableFrom);
  }

  private static boolean isGeneric(Class<?> type) {
    return fieldsOf(type)
        .flatMap(field -> DeclaredType.of(field, type).withArguments())
        .anyMatch(held -> held.variable() != null);
  }

  private static boolean isTable(Class<?> type) {
    return isHashed(type) && fieldsOf(type).anyMatch(field -> field.getType().isArray());
  }

  /** A view or a multimap has its table in another of the library's collections. */
  private boolean mayHoldTable(DeclaredType declared) {
    Set<Class<?>> parts = new LinkedHashSet<>();
    addParts(
        new DeclaredType(declared.raw(), List.of(), null),
        part -> mapping.isOld(part) && isHashed(part),
        parts);
    return parts.stream().anyMatch(HashChanges::isTable);
  }

  private static boolean isHashed(Class<?> type) {
    return isCollection(type)
        && Stream.of(List.class, Queue.class).noneMatch(kind -> kind.isAssignableFrom(type));
  }

  private static boolean isCollection(Class<?> type) {
    return Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type);
  }

  /**
   * Adds the stored classes that fit the type, and what their fields may hold. A type variable is
   * met at the field that fills it in, and an entity is hashed by its name alone.
   */
  private void addParts(DeclaredType type, Predicate<Class<?>> isFollowed, Set<Class<?>> parts) {
    List<Class<?>> bounds =
        type.withArguments()
            .filter(each -> each.variable() == null)
            .<Class<?>>map(DeclaredType::raw)
            .toList();
    for (Class<?> part : successors.keySet()) {
      if (mapping.isOld(part)
          && !Entity.class.isAssignableFrom(part)
          && bounds.stream().anyMatch(bound -> bound.isAssignableFrom(part))
          && parts.add(part)
          && !part.isEnum()) {
        fieldsOf(part)
            .filter(field -> isFollowed.test(field.getType()))
            .forEach(field -> addParts(DeclaredType.of(field, part), isFollowed, parts));
      }
    }
  }

  private static Stream<Field> fieldsOf(Class<?> type) {
    return StoredClasses.fieldsOf(type).values().stream();
  }

  private boolean hashesAnOrdinal(Class<?> type) {
    return CodeOutline.ofCallback(type, "hashCode", mapping.old().classes()).contains("ordinal");
  }

  /** An enum's constant has the hash code of its name. */
  private boolean hashesDifferently(Class<?> type, boolean hashesOrdinals) {
    return type.isEnum()
        ? Stream.of(type.getEnumConstants())
            .map(Enum.class::cast)
            .anyMatch(
                was ->
                    mapping.next().constantNamed(ConstantChanges.nameOf(was)) instanceof Enum<?> now
                        && (!now.name().equals(was.name())
                            || (hashesOrdinals && now.ordinal() != was.ordinal())))
        : !hashesByContract(type)
            && !codeChanges.isSameCallback(type, successors.get(type), "hashCode");
  }

  /**
   * The hash code of a library's collection follows from its elements. Its code is not compared,
   * since what that may call grows with each class of the library that the application uses.
   */
  private boolean hashesByContract(Class<?> type) {
    return (isCollection(type)
            || Map.Entry.class.isAssignableFrom(type)
            || type.getName().matches("com.google.common.collect.*(Multimap|Table|Entry|Cell)"))
        && isOfLibrary(type);
  }
}
