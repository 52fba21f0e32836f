package baton;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Undoes a request, by putting back in place the contents of every object of every entity that it
 * entered.
 */
public final class Undo {
  private interface Step {
    void run() throws ReflectiveOperationException;
  }

  private static final List<Step> STEPS = new ArrayList<>();
  private static Set<Object> saved;

  private Undo() {}

  public static void begin() {
    saved = Collections.newSetFromMap(new IdentityHashMap<>());
  }

  public static void rollBack() throws ReflectiveOperationException {
    for (Step step : STEPS) {
      step.run();
    }
    STEPS.clear();
    saved = null;
  }

  static void created(Entity entity) {
    if (saved != null) {
      saved.add(entity);
      STEPS.add(() -> Entity.ALL.remove(entity.toString()));
    }
  }

  /**
   * Called on entry to each method of an entity. The applications touch no other entity's fields.
   */
  public static void entered(Object entity) throws ReflectiveOperationException {
    if (saved != null && saved.add(entity)) {
      saveFields(entity);
    }
  }

  private static void saveFields(Object owner) throws ReflectiveOperationException {
    for (Field field : owner.getClass().getDeclaredFields()) {
      field.setAccessible(true);
      Object value = field.get(owner);
      STEPS.add(() -> field.set(owner, value));
      save(value);
    }
  }

  @SuppressWarnings("unchecked")
  private static void save(Object value) throws ReflectiveOperationException {
    if (value == null
        || value instanceof Entity
        || value instanceof Record
        || value instanceof Comparable
        || value.getClass().getName().contains("ImmutableCollections")
        || !saved.add(value)) {
      return;
    }
    switch (value) {
      case BitSet bits -> {
        BitSet before = (BitSet) bits.clone();
        STEPS.add(bits::clear);
        STEPS.add(() -> bits.or(before));
      }
      case Collection<?> collection -> {
        List<Object> before = new ArrayList<>(collection);
        STEPS.add(collection::clear);
        STEPS.add(() -> ((Collection<Object>) collection).addAll(before));
        for (Object element : before) {
          save(element);
        }
      }
      case Map<?, ?> map -> {
        STEPS.add(map::clear);
        for (Map.Entry<?, ?> entry : map.entrySet()) {
          Object key = entry.getKey();
          Object element = entry.getValue();
          STEPS.add(() -> ((Map<Object, Object>) map).put(key, element));
          save(element);
        }
      }
      case int[] array -> {
        int[] before = array.clone();
        STEPS.add(() -> System.arraycopy(before, 0, array, 0, before.length));
      }
      default -> saveFields(value);
    }
  }
}
