package baton.steps.upgrade;

import baton.abi.LoweredLambda;
import baton.abi.codec.StoredClasses;
import baton.abi.codec.StoredTypes;
import baton.abi.util.PriorityQueue;
import baton.abi.util.TreeMap;
import baton.abi.util.TreeSet;
import baton.steps.upgrade.SortOrderDigests.Callback;
import baton.steps.upgrade.SortOrderDigests.Meaning;
import baton.steps.upgrade.SortOrderDigests.Source;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedCollection;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.stream.Stream;

/**
 * Finds what a new version would compare differently in the sorted collections of the old one.
 *
 * @param successors of the classes of all stored values
 * @param isPresent false if the old version was replaced before, and reviewed then
 */
record OrderChanges(
    ClassMapping mapping,
    CodeChanges codeChanges,
    SortOrderDigests oldOrders,
    SortOrderDigests nextOrders,
    StoredTypes stored,
    Map<Class<?>, Class<?>> successors,
    boolean isPresent) {

  /** A view or a copy of each may have the type of any after it. */
  static final List<Class<?>> SORTED = List.of(TreeMap.class, TreeSet.class, PriorityQueue.class);

  /** The names of what has changed, for a collection of this type and key in that field. */
  List<String> within(Class<?> declared, Class<?> key, Field field) {
    Comparison ofOthers = new Comparison(key);
    if (ofOthers.storedOf(declared).stream().anyMatch(OrderChanges::sortsItself)) {
      ofOthers.addStoredComparators();
      ofOthers.addNaturalOrders(key);
    }
    return Stream.concat(
            oldOrders.sources().stream()
                .filter(source -> mayFill(source, declared, field))
                .flatMap(
                    source -> changesOf(source, hidesKey(source, declared) ? Object.class : key)),
            ofOthers.changed.stream())
        .distinct()
        .toList();
  }

  /** Such as Guava's {@code ImmutableSortedSet}. No {@link Source} says how it was made. */
  private static boolean sortsItself(Class<?> type) {
    return (Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type))
        && SORTED.stream().noneMatch(sorted -> sorted.isAssignableFrom(type))
        && (SortedSet.class.isAssignableFrom(type)
            || SortedMap.class.isAssignableFrom(type)
            || typesIn(type)
                .flatMap(part -> Stream.concat(Stream.of(part), typesIn(part)))
                .anyMatch(Comparator.class::isAssignableFrom));
  }

  private static Stream<Class<?>> typesIn(Class<?> type) {
    return StoredClasses.fieldsOf(type).values().stream().map(Field::getType);
  }

  /**
   * Such as Guava's {@code Ordering}. A source names that class, and not the one that it got from
   * it.
   */
  private boolean makesComparators(Class<?> type) {
    return mapping.isOld(type)
        && !LoweredLambda.class.isAssignableFrom(type)
        && (Stream.of(type.getDeclaredMethods())
                .filter(method -> !method.isSynthetic() && !method.getName().contains("$"))
                .anyMatch(method -> Comparator.class.isAssignableFrom(method.getReturnType()))
            || (!type.isInterface() && makesComparators(type.getSuperclass())));
  }

  /**
   * Whether such a collection's comparisons may have callbacks that neither jar lists, since 0.2.0
   * compiled both.
   */
  boolean mayHideCallbacks(Class<?> declared, Class<?> key, Field field) {
    return isPresent
        && !codeChanges.oldCode().isKnown()
        && !codeChanges.nextCode().isKnown()
        && !codeChanges.isSameBuild()
        && (successors.keySet().stream()
                .anyMatch(type -> declared.isAssignableFrom(type) && sortsItself(type))
            || oldOrders.sources().stream()
                .filter(source -> mayFill(source, declared, field))
                .anyMatch(source -> hidesKey(source, declared) || mayRunOwnCode(source, key)));
  }

  /** To 0.2.0, a key function that is a class of its own looked like the natural order. */
  private boolean mayRunOwnCode(Source source, Class<?> key) {
    return !source.parts().isEmpty()
        || !Modifier.isFinal(key.getModifiers())
        || mapping.isOld(key)
        || successors.keySet().stream()
            .flatMap(type -> Stream.of(type.getMethods()))
            .anyMatch(method -> Callback.nameOf(method.getName()).equals(Callback.APPLY));
  }

  /**
   * Whether anything has changed that a comparison could reach through the JDK: a method that
   * overrides one of its own, a stored name, or the order of an enum.
   */
  boolean changesAnyCallback() {
    Map<Class<?>, Class<?>> callable = new LinkedHashMap<>(successors);
    for (Class<?> type : mapping.old().classes()) {
      if ((!ClassMapping.isNumbered(type) || Enum.class.isAssignableFrom(type))
          && mapping.successor(type) instanceof Class<?> successor) {
        callable.put(type, successor);
      }
    }
    return renamedEnums().findAny().isPresent()
        || successors.entrySet().stream()
            .filter(pair -> !ClassMapping.isNumbered(pair.getKey()))
            .anyMatch(pair -> !pair.getKey().getName().equals(pair.getValue().getName()))
        || callable.keySet().stream().anyMatch(type -> type.isEnum() && isReordered(type.getName()))
        || !codeChanges.haveSameOverrides(callable);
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

  /** What the next version must hand on to the reviews of later ones. */
  SortOrderDigests ordersToHandOn() {
    SortOrderDigests orders = nextOrders.with(sourcesToHandOn());
    Map<String, Meaning> meanings = new java.util.TreeMap<>(orders.meanings());
    // Later reviews compare the wide digests with those of any version that 0.2.0 compiled.
    oldOrders
        .meanings()
        .forEach(
            (name, was) -> {
              String newName = successorOf(name);
              if (!Callback.isOne(name)
                  && meanings.get(newName) instanceof Meaning now
                  && now.digest() != was.digest()
                  && isSame(name, newName)) {
                meanings.putIfAbsent(newName + SortOrderDigests.NARROW, now);
                meanings.put(newName, new Meaning(was.digest(), now.enums()));
              }
            });
    return new SortOrderDigests(orders.sources(), meanings);
  }

  private boolean isSame(String name, String newName) {
    Meaning now = meaningIn(nextOrders, newName);
    return (now != null && now.digest() == meaningIn(oldOrders, name).digest())
        || (nextOrders.meanings().get(newName) instanceof Meaning wide
            && wide.digest() == oldOrders.meanings().get(name).digest())
        || (!codeChanges.areBothKnown() && codeChanges.isSameBuild())
        // 0.2.0 has no digest of some constants that are key functions. Their callbacks decide.
        || (now == null
            && !codeChanges.nextCode().isKnown()
            && mapping.next().constantNamed(newName) != null);
  }

  private Meaning meaningIn(SortOrderDigests orders, String name) {
    return codeChanges.areBothKnown() ? orders.narrowMeaningOf(name) : orders.meanings().get(name);
  }

  /** A jar of 0.2.0 lists none, but the same code has the same ones in the next jar. */
  boolean borrowsCallbacks() {
    return isPresent
        && !codeChanges.oldCode().isKnown()
        && codeChanges.nextCode().isKnown()
        && !codeChanges.isSameBuild();
  }

  /**
   * The next version may fill a collection that only the old one made, with keys of classes that
   * the old one never stored. So it takes over each natural order that it does not make itself,
   * unless the only field that held it is gone.
   */
  private List<Source> sourcesToHandOn() {
    return oldOrders.sources().stream()
        .filter(Source::mayBeNatural)
        .filter(source -> source.field().isEmpty() || successorOfField(source.field()) != null)
        .filter(source -> nextOrders.sources().stream().noneMatch(own -> covers(own, source)))
        .map(source -> successorOf(source.className()))
        .distinct()
        .map(className -> new Source(className, "", true, List.of()))
        .toList();
  }

  private boolean covers(Source own, Source old) {
    return own.mayBeNatural() && hasPlaceOf(own, old);
  }

  private boolean hasPlaceOf(Source own, Source old) {
    return own.className().equals(successorOf(old.className()))
        && (own.field().isEmpty()
            || (!old.field().isEmpty() && own.field().equals(successorOfField(old.field()))));
  }

  /** Null if it is gone. One that has moved to a subclass counts as staying. */
  private String successorOfField(String name) {
    int dot = name.lastIndexOf('.');
    Class<?> holder = mapping.successor(mapping.old().classNamed(name.substring(0, dot)));
    return mapping.next().classes().stream()
        .filter(type -> holder != null && holder.isAssignableFrom(type))
        .map(type -> StoredClasses.fieldsByAnyName(type).get(name.substring(dot + 1)))
        .filter(Objects::nonNull)
        .map(field -> field.getDeclaringClass().getName() + "." + field.getName())
        .findFirst()
        .orElse(null);
  }

  private Stream<String> changesOf(Source source, Class<?> key) {
    Comparison comparison = new Comparison(key);
    source.parts().stream()
        .filter(part -> !Callback.isOne(part))
        .forEach(part -> comparison.add(part, successorOf(part)));
    Callback.among(source.parts()).forEach(comparison::add);
    if (source.parts().stream().map(mapping.old()::classNamed).anyMatch(this::makesComparators)) {
      comparison.addStoredComparators();
    }
    if (borrowsCallbacks()) {
      comparison.addBorrowedCallbacks(source);
    }
    if (source.mayBeNatural()) {
      comparison.addNaturalOrders(key);
    }
    return comparison.changed.stream();
  }

  /** A part is a class, or a static field of one, and that class may have been renamed. */
  private String successorOf(String part) {
    int end = mapping.isOld(mapping.old().classNamed(part)) ? part.length() : part.lastIndexOf('.');
    Class<?> type = mapping.old().classNamed(part.substring(0, Math.max(0, end)));
    return mapping.isOld(type) && mapping.successor(type) instanceof Class<?> successor
        ? successor.getName() + part.substring(end)
        : part;
  }

  /** Of an enum or a callback of the next version. None if its class is new. */
  private Stream<String> oldNamesOf(String name) {
    String className = name.replaceFirst("#.*", "");
    return className.isEmpty()
        ? Stream.of(name)
        : mapping.old().classes().stream()
            .filter(
                type ->
                    mapping.successor(type) instanceof Class<?> successor
                        && successor.getName().equals(className))
            .map(type -> type.getName() + name.substring(className.length()));
  }

  /** Follows all that the comparisons of one collection may run. */
  private final class Comparison {
    private final Class<?> key;
    private final Set<String> seen = new HashSet<>();
    final List<String> changed = new ArrayList<>();

    Comparison(Class<?> key) {
      this.key = key;
    }

    void add(String name, String newName) {
      Meaning was = meaningIn(oldOrders, name);
      if (was == null || !seen.add(name)) {
        return;
      } else if (!isSame(name, newName)) {
        changed.add(name.split("#")[0]);
        return;
      }
      addUses(was.enums());
      if (nextOrders.narrowMeaningOf(newName) instanceof Meaning now) {
        addUsesInNext(now);
      }
    }

    /** Those are enums and callbacks, by their old names. */
    private void addUses(List<String> names) {
      names.stream()
          .filter(each -> !each.equals(Meaning.ANY_ENUM_BY_NAME) && !Callback.isOne(each))
          .filter(OrderChanges.this::isReordered)
          .forEach(changed::add);
      Callback.among(names).forEach(this::add);
    }

    private void addUsesInNext(Meaning now) {
      if (now.enums().contains(Meaning.ANY_ENUM_BY_NAME)) {
        renamedEnums().forEach(changed::add);
      }
      if (borrowsCallbacks()) {
        addUses(now.enums().stream().flatMap(OrderChanges.this::oldNamesOf).toList());
      }
    }

    /** If the next version no longer makes such a collection, any function may be its key's. */
    void addBorrowedCallbacks(Source source) {
      List<String> parts = source.parts().stream().map(OrderChanges.this::successorOf).toList();
      List<Source> alike =
          nextOrders.sources().stream()
              .filter(own -> hasPlaceOf(own, source) && own.parts().containsAll(parts))
              .toList();
      alike.stream()
          .flatMap(own -> Callback.among(own.parts()))
          .forEach(callback -> add(new Callback("", callback.method())));
      // Nor did 0.2.0 count a constant that holds a key function as a part.
      alike.stream()
          .flatMap(own -> own.parts().stream())
          .filter(part -> !Callback.isOne(part) && !parts.contains(part))
          .map(nextOrders::narrowMeaningOf)
          .forEach(this::addUsesInNext);
      if (alike.isEmpty()) {
        successors.forEach(
            (type, successor) -> {
              String callback = new Callback(successor.getName(), Callback.APPLY).toString();
              if (nextOrders.meanings().containsKey(callback)
                  && !oldOrders.meanings().containsKey(type.getName())) {
                changed.add(type.getName());
              }
            });
      }
    }

    private void addCallback(Class<?> type, Class<?> successor, String method) {
      String name = new Callback(type.getName(), method).toString();
      String newName = new Callback(successor.getName(), method).toString();
      Meaning was = oldOrders.meanings().get(name);
      Meaning now = nextOrders.meanings().get(newName);
      if (codeChanges.areBothKnown() && (was == null || now != null)) {
        add(name, newName);
      } else if (oldOrders.meanings().containsKey(type.getName())
          && LoweredLambda.class.isAssignableFrom(type)) {
        add(type.getName(), successor.getName()); // Even 0.2.0 has a digest of all of it.
      } else if ((was != null || now != null) && seen.add(name)) {
        if (!codeChanges.isSameCallback(type, successor, method)) {
          changed.add(type.getName());
        } else if (now != null) {
          addUsesInNext(now);
        } else {
          addUses(was.enums());
        }
      }
    }

    void add(Callback callback) {
      if (!callback.className().isEmpty()) {
        Class<?> type = mapping.old().classNamed(callback.className());
        if (mapping.isOld(type) && mapping.successor(type) instanceof Class<?> successor) {
          addCallback(type, successor, callback.method());
        } else {
          add(callback.toString(), callback.toString());
        }
      } else if (callback.method().equals(Callback.COMPARE_TO)) {
        addNaturalOrders(Object.class);
      } else if (callback.method().equals(Callback.CLASS_NAME)) {
        storedOf(Object.class).stream()
            .filter(type -> !type.getName().equals(successors.get(type).getName()))
            .forEach(type -> changed.add(type.getName()));
      } else {
        // Every object has these two, and most never meet a comparator.
        Class<?> bound = callback.method().matches("toString|hashCode") ? key : Object.class;
        storedOf(bound).forEach(type -> addCallback(type, successors.get(type), callback.method()));
      }
    }

    void addStoredComparators() {
      storedOf(Comparator.class)
          .forEach(type -> add(type.getName(), successors.get(type).getName()));
    }

    void addNaturalOrders(Class<?> bound) {
      for (Class<?> type : storedOf(bound)) {
        if (type.isEnum() && isReordered(type.getName())) {
          changed.add(type.getName());
        } else if (!type.isEnum()) {
          add(type.getName(), successors.get(type).getName());
        }
      }
    }

    private List<Class<?>> storedOf(Class<?> bound) {
      return successors.keySet().stream().filter(bound::isAssignableFrom).toList();
    }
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
    List<Integer> ordinals = List.copyOf(newOrdinals(enumName).values());
    return !ordinals.equals(ordinals.stream().sorted().toList());
  }

  boolean isRenumbered(String enumName) {
    return newOrdinals(enumName).entrySet().stream()
        .anyMatch(ordinal -> !ordinal.getKey().equals(ordinal.getValue()));
  }

  /** Of the constants that stay, by their old ordinals and in that order. */
  private Map<Integer, Integer> newOrdinals(String enumName) {
    Map<Integer, Integer> ordinals = new LinkedHashMap<>();
    for (Object constant : mapping.old().classNamed(enumName).getEnumConstants()) {
      Enum<?> was = (Enum<?>) constant;
      if (mapping.next().constantNamed(enumName + "." + was.name()) instanceof Enum<?> now) {
        ordinals.put(was.ordinal(), now.ordinal());
      }
    }
    return ordinals;
  }
}
