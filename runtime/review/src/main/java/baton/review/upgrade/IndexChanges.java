package baton.review.upgrade;

import baton.abi.codec.CodecTable;
import baton.abi.codec.StoredClasses;
import baton.abi.codec.StoredTypes;
import baton.review.upgrade.StoredSchema.IndexEntries;
import baton.review.upgrade.StoredSchema.TypeName;
import baton.steps.calls.HiddenIndex;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Compares the indexes of two versions. The classes of stored values are reviewed like any others,
 * but which index holds them shows only in the declared type of a static, such as {@code
 * Index<Order>}, or in an {@link IndexUse}. So that type counts as a field's does.
 */
final class IndexChanges {
  /** An index that both versions use, with the types of its values. */
  record Kept(String name, DeclaredType was, DeclaredType now) {}

  /**
   * The types that a version gives to each index's values: all, those it reads, and its statics'.
   */
  private record Types(
      SortedMap<String, List<DeclaredType>> all,
      SortedMap<String, List<DeclaredType>> read,
      SortedMap<String, List<DeclaredType>> statics) {
    static Types of(Version version) {
      CodecTable codecs = version.codecs();
      Types types = new Types(declaredIn(codecs), declaredIn(codecs), declaredIn(codecs));
      for (IndexUse use : version.indexUses()) {
        if (classNamed(use.className(), codecs) instanceof Class<?> type) {
          // A supertype such as Record or Number says too little about what is stored.
          if (codecs.classes().contains(type) || !Modifier.isAbstract(type.getModifiers())) {
            add(types.all, use.index(), type);
          }
          if (use.isRead()) {
            add(types.read, use.index(), type);
          }
        }
      }
      return types;
    }

    /** A use knows no type arguments, so it gives way to a static of the same class. */
    private static void add(
        SortedMap<String, List<DeclaredType>> types, String index, Class<?> type) {
      List<DeclaredType> known = types.computeIfAbsent(index, _ -> new ArrayList<>());
      if (known.stream().noneMatch(each -> each.raw() == type)) {
        known.add(new DeclaredType(type, List.of(), null));
      }
    }

    Optional<DeclaredType> onlyStaticOf(String index) {
      Set<DeclaredType> declared = Set.copyOf(statics.getOrDefault(index, List.of()));
      return declared.size() == 1 ? declared.stream().findAny() : Optional.empty();
    }

    List<DeclaredType> readFrom(String index) {
      return read.getOrDefault(index, List.of());
    }
  }

  private final Types before;
  private final Types after;
  private final ClassMapping mapping;
  private final StoredTypes stored;
  private final Set<IndexEntries> earlier;

  IndexChanges(Version old, Version next, ClassMapping mapping, StoredTypes stored) {
    before = Types.of(old);
    after = Types.of(next);
    this.mapping = mapping;
    this.stored = stored;
    earlier = old.schema().indexEntries();
  }

  /** Null if the compiler has left the class out, since only a signature names it. */
  private static Class<?> classNamed(String name, CodecTable codecs) {
    Class<?> node = codecs.classes().stream().filter(HiddenIndex::isNode).findAny().orElseThrow();
    try {
      return Class.forName(name, false, node.getClassLoader());
    } catch (ClassNotFoundException leftOut) {
      return null;
    }
  }

  /** The types of values by the index's name. Several statics may name one index. */
  static SortedMap<String, List<DeclaredType>> declaredIn(CodecTable codecs) {
    SortedMap<String, List<DeclaredType>> declared = new TreeMap<>();
    for (Class<?> type : codecs.classes()) {
      for (Field field : type.getDeclaredFields()) {
        if (Modifier.isStatic(field.getModifiers())
            && field.getType().getName().equals(HiddenIndex.INDEX_CLASS)
            && StoredClasses.read(field, null) instanceof Object index) {
          declared
              .computeIfAbsent(HiddenIndex.nameOf(index), _ -> new ArrayList<>())
              .addAll(DeclaredType.of(field, type).arguments());
        }
      }
    }
    return declared;
  }

  /** One for each type that may have entries. */
  List<Kept> kept() {
    List<Kept> kept = new ArrayList<>();
    before.all.forEach(
        (name, types) ->
            types.stream()
                .filter(this::mayBeStored)
                .forEach(
                    was ->
                        successorOf(name, was)
                            .ifPresent(now -> kept.add(new Kept(name, was, now)))));
    return kept;
  }

  /**
   * The type that the next version reads such values as. A static succeeds a static. Apart from
   * that, each group of an index may have a type of its own, so this is one that they fit, or else
   * one that the old version did not read.
   */
  private Optional<DeclaredType> successorOf(String name, DeclaredType was) {
    if (before.onlyStaticOf(name).equals(Optional.of(was))
        && after.onlyStaticOf(name).isPresent()) {
      return after.onlyStaticOf(name);
    }
    return successorAmongRead(name, was, before.readFrom(name));
  }

  private Optional<DeclaredType> successorAmongRead(
      String name, DeclaredType was, List<DeclaredType> others) {
    List<DeclaredType> readBefore = others.stream().map(mapping::unchanged).toList();
    List<DeclaredType> read = after.readFrom(name);
    return Stream.concat(
            read.stream().filter(now -> mapping.fits(was, now)),
            read.stream().filter(now -> !readBefore.contains(now)))
        .findFirst();
  }

  /** As {@link #kept}, for the entries that versions before the old one may have stored. */
  List<Kept> keptFromEarlier() {
    return earlier.stream().flatMap(entries -> keptOf(entries).stream()).toList();
  }

  private Optional<Kept> keptOf(IndexEntries entries) {
    DeclaredType was = entries.type().in(mapping.old());
    return successorAmongRead(entries.index(), was, resolved(entries.others()))
        .map(now -> new Kept(entries.index(), was, now));
  }

  private List<DeclaredType> resolved(List<TypeName> types) {
    return types.stream().map(each -> each.in(mapping.old())).toList();
  }

  /** A record may have become a class while its index was not in use. */
  List<String> obstaclesToEarlierRecords() {
    return earlier.stream()
        .filter(IndexEntries::isRecord)
        .flatMap(entries -> keptOf(entries).stream())
        .filter(
            index ->
                mapping.successor(index.was().raw()) instanceof Class<?> now && !now.isRecord())
        .map(index -> describeLostRecord(index.was().raw(), index.name()))
        .toList();
  }

  static String describeLostRecord(Class<?> record, String index) {
    return "The class %s may be in the index %s, but is no longer a record. Keep it one."
        .formatted(GenericTypes.nameOf(record), index);
  }

  /**
   * All the entries that there may be, for the next version's schema. Each stored class that fits a
   * type is listed by itself too, since it may lose that supertype while the index is not in use.
   */
  Set<IndexEntries> handedOn() {
    Set<IndexEntries> all = new LinkedHashSet<>();
    earlier.forEach(
        each ->
            handOn(
                all,
                each.index(),
                each.type().in(mapping.old()),
                each.isRecord(),
                resolved(each.others())));
    before.all.forEach(
        (name, types) -> {
          for (DeclaredType type : types.stream().filter(this::mayBeStored).toList()) {
            List<DeclaredType> others =
                before.readFrom(name).stream().filter(each -> !each.equals(type)).toList();
            handOn(all, name, type, type.raw().isRecord(), others);
            stored.classes().stream()
                .filter(
                    each ->
                        each != type.raw()
                            && each.isRecord()
                            && StoredClasses.isOwn(type.raw())
                            && type.raw().isAssignableFrom(each))
                .forEach(
                    each ->
                        handOn(all, name, new DeclaredType(each, List.of(), null), true, others));
          }
        });
    return all;
  }

  /** No entry is of a class that is gone, since the deploy that removed it searched for one. */
  private void handOn(
      Set<IndexEntries> all,
      String name,
      DeclaredType type,
      boolean isRecord,
      List<DeclaredType> others) {
    if (type.withArguments().allMatch(each -> mapping.successor(each.raw()) != null)) {
      all.add(
          new IndexEntries(
              name,
              TypeName.of(mapping.unchanged(type)),
              isRecord,
              others.stream().map(mapping::unchanged).map(TypeName::of).toList()));
    }
  }

  private boolean mayBeStored(DeclaredType value) {
    return stored.classes().stream().anyMatch(HiddenIndex::isNode)
        && (!StoredClasses.isOwn(value.raw())
            || stored.classesOfValues().stream().anyMatch(value.raw()::isAssignableFrom));
  }

  /** The types of values of the indexes that only the old version declares. */
  List<DeclaredType> valuesOfRemoved() {
    return before.all.keySet().stream()
        .filter(name -> !after.all.containsKey(name))
        .flatMap(name -> before.all.get(name).stream())
        .toList();
  }

  /**
   * Whether a removed index explains why that record is stored. The next version may then do
   * without its methods, since it no longer reads those entries.
   */
  boolean isLeftBehind(Class<?> record) {
    return recordsIn(valuesOfRemoved()).contains(record);
  }

  /** The stored records that values of those types may be, or may hold. */
  Set<Class<?>> recordsIn(List<DeclaredType> values) {
    Set<Class<?>> held = new LinkedHashSet<>();
    Deque<DeclaredType> open = new ArrayDeque<>(values);
    for (DeclaredType value = open.poll(); value != null; value = open.poll()) {
      open.addAll(value.arguments());
      for (Class<?> type : stored.classes()) {
        if (type.isRecord() && value.raw().isAssignableFrom(type) && held.add(type)) {
          StoredClasses.fieldsOf(type).values().forEach(f -> open.add(DeclaredType.of(f, type)));
        }
      }
    }
    return held;
  }

  List<String> sentences() {
    List<String> sentences = new ArrayList<>();
    after.all.keySet().stream()
        .filter(name -> !before.all.containsKey(name))
        .forEach(name -> sentences.add("Starts using the index %s.".formatted(name)));
    before.all.keySet().stream()
        .filter(name -> !after.all.containsKey(name))
        .forEach(
            name -> sentences.add("Stops using the index %s, whose entries stay.".formatted(name)));
    return sentences;
  }
}
