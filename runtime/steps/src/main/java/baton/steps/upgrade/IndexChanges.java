package baton.steps.upgrade;

import baton.abi.codec.CodecTable;
import baton.abi.codec.StoredClasses;
import baton.abi.codec.StoredTypes;
import baton.steps.calls.HiddenIndex;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Compares the indexes of two versions. The classes of stored values are reviewed like any others,
 * but which index holds them shows only in the declared type of a static, such as {@code
 * Index<Order>}. So that type counts as a field's does.
 */
final class IndexChanges {
  /** An index that both versions declare, with the types of its values. */
  record Kept(String name, DeclaredType was, DeclaredType now) {}

  private final SortedMap<String, List<DeclaredType>> before;
  private final SortedMap<String, List<DeclaredType>> after;
  private final StoredTypes stored;

  IndexChanges(CodecTable old, CodecTable next, StoredTypes stored) {
    before = declaredIn(old);
    after = declaredIn(next);
    this.stored = stored;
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

  /**
   * Those that may have entries. Where a version gives one name several types, only its groups tell
   * them apart, and so nothing can be compared.
   */
  List<Kept> kept() {
    List<Kept> kept = new ArrayList<>();
    before.forEach(
        (name, was) -> {
          List<DeclaredType> now = after.getOrDefault(name, List.of());
          if (Set.copyOf(was).size() == 1
              && Set.copyOf(now).size() == 1
              && mayBeStored(was.getFirst())) {
            kept.add(new Kept(name, was.getFirst(), now.getFirst()));
          }
        });
    return kept;
  }

  private boolean mayBeStored(DeclaredType value) {
    return stored.classes().stream().anyMatch(HiddenIndex::isNode)
        && (!StoredClasses.isOwn(value.raw())
            || stored.classesOfValues().stream().anyMatch(value.raw()::isAssignableFrom));
  }

  /** The types of values of the indexes that only the old version declares. */
  List<DeclaredType> valuesOfRemoved() {
    return before.keySet().stream()
        .filter(name -> !after.containsKey(name))
        .flatMap(name -> before.get(name).stream())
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
    after.keySet().stream()
        .filter(name -> !before.containsKey(name))
        .forEach(name -> sentences.add("Starts using the index %s.".formatted(name)));
    before.keySet().stream()
        .filter(name -> !after.containsKey(name))
        .forEach(
            name -> sentences.add("Stops using the index %s, whose entries stay.".formatted(name)));
    return sentences;
  }
}
