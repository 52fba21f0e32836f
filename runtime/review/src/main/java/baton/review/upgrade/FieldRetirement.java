package baton.review.upgrade;

import baton.abi.codec.CodecTable;
import baton.abi.codec.RetiredFields;
import baton.abi.codec.StoredClasses;
import java.lang.reflect.Field;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Counts the fields that a deploy removes, on top of those that earlier ones did. */
public final class FieldRetirement {
  private FieldRetirement() {}

  public static RetiredFields after(CodecTable present, CodecTable next) {
    ClassMapping mapping = new ClassMapping(present, next);
    // Those of a class that is gone are kept too, since it may come back.
    SortedMap<String, SortedMap<String, Integer>> counts =
        new TreeMap<>(present.retired().counts());
    for (Class<?> type : present.classes()) {
      Class<?> successor = mapping.successor(type);
      if (successor != null && !StoredWaits.isOfWaitingCode(type)) {
        counts.put(successor.getName(), countsAfter(type, successor, present.retired()));
      }
    }
    return new RetiredFields(counts);
  }

  /** Whether all the classes that have this one's successor store their fields under like names. */
  static boolean canShare(ClassMapping mapping, Class<?> type) {
    Class<?> successor = mapping.successor(type);
    RetiredFields retired = mapping.old().retired();
    return StoredClasses.namesOf(successor).stream()
        .map(mapping::oldNamed)
        .filter(Objects::nonNull)
        .allMatch(other -> retired.of(other).equals(retired.of(type)));
  }

  private static SortedMap<String, Integer> countsAfter(
      Class<?> type, Class<?> successor, RetiredFields retired) {
    SortedMap<String, Integer> counts = new TreeMap<>(retired.of(type));
    Set<String> stillRead = StoredClasses.fieldsByAnyName(successor).keySet();
    Map<String, Field> byAnyName = StoredClasses.fieldsByAnyName(type);
    for (Map.Entry<String, Field> field : StoredClasses.fieldsOf(type).entrySet()) {
      // A stored lambda or anonymous class cannot lose a field of its own. If one is missing, its
      // number has gone to another class.
      boolean isFixed = ClassMapping.isNumbered(field.getValue().getDeclaringClass());
      if (!isFixed && !stillRead.contains(field.getKey())) {
        byAnyName.keySet().stream()
            .filter(name -> byAnyName.get(name).equals(field.getValue()))
            .forEach(name -> counts.merge(name, 1, Integer::sum));
      }
    }
    return counts;
  }
}
