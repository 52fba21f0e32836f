package baton.review.upgrade;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds which of some classes fit a type, without trying them all. None may be an array's. */
final class SubtypeIndex {
  private final Map<Class<?>, List<Class<?>>> bySupertype = new HashMap<>();

  SubtypeIndex(Collection<Class<?>> classes) {
    for (Class<?> type : classes) {
      for (Class<?> supertype : supertypesOf(type)) {
        bySupertype.computeIfAbsent(supertype, _ -> new ArrayList<>()).add(type);
      }
    }
  }

  /** They are in the order in which they were given. */
  List<Class<?>> of(Class<?> supertype) {
    return bySupertype.getOrDefault(supertype, List.of());
  }

  /** They include the type itself. */
  static Set<Class<?>> supertypesOf(Class<?> type) {
    Set<Class<?>> found = new HashSet<>(List.of(type, Object.class));
    if (type.getSuperclass() != null) {
      found.addAll(supertypesOf(type.getSuperclass()));
    }
    for (Class<?> implemented : type.getInterfaces()) {
      found.addAll(supertypesOf(implemented));
    }
    return found;
  }
}
