package baton.review.upgrade;

import baton.Entity;
import baton.abi.codec.CodecTable;
import baton.abi.codec.StoredClasses;
import baton.abi.codec.StoredTypes;
import baton.abi.run.Sandbox;
import baton.steps.calls.HiddenIndex;
import baton.steps.calls.HiddenMembers;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Says where each string and primitive lies in an entity of the next version. It follows only the
 * fields that the cluster may have stored already, and that the next version keeps.
 */
public final class StoredPaths {
  private static final int MAX_PARTS = 10_000;

  /**
   * @param path a hash of the fields, indexes and keys' hash codes that lead to the value
   */
  public record Part(long path, Object value) {
    private Part child(int step, Object part) {
      return new Part((path + step + 1) * 0x9E3779B97F4A7C15L, part);
    }
  }

  private final Sandbox next;
  private final Map<Class<?>, List<Field>> keptFields = new HashMap<>();
  private final Set<String> entityTypeNames = new HashSet<>();

  public StoredPaths(CodecTable old, Sandbox next, BitSet storedKinds) {
    this.next = next;
    ClassMapping mapping = new ClassMapping(old, next.codecs());
    StoredTypes stored = new StoredTypes(old, storedKinds);
    for (Class<?> type : stored.classes()) {
      if (stored.hasInstances(type) && mapping.successor(type) instanceof Class<?> successor) {
        keptFields.put(
            successor,
            StoredClasses.fieldsOf(type).keySet().stream()
                .filter(name -> !HiddenMembers.isField(name))
                .map(StoredClasses.fieldsByAnyName(successor)::get)
                .filter(Objects::nonNull)
                .toList());
        // All indexes share one class of nodes, so a new index would look like an old one's move.
        if (Entity.class.isAssignableFrom(type) && !HiddenIndex.isNode(type)) {
          entityTypeNames.add(successor.getSimpleName());
        }
      }
    }
  }

  /** Whether the application may have stored an entity of that class. */
  public boolean covers(String typeName) {
    return entityTypeNames.contains(typeName);
  }

  /** Gives the fields that no stored entity has yet the values that they have in its twin. */
  public void fillNewFields(Entity entity, Entity twin) {
    List<Field> kept = keptFields.get(entity.getClass());
    StoredClasses.fieldsOf(entity.getClass())
        .forEach(
            (name, field) -> {
              if (!kept.contains(field) && !HiddenMembers.isField(name)) {
                copy(field, twin, entity);
              }
            });
  }

  private static void copy(Field field, Entity from, Entity to) {
    try {
      field.setAccessible(true);
      field.set(to, field.get(from));
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  /**
   * The first of them, breadth first, since a collection that computes its elements may have no
   * end. Empty if the code of a collection or a key throws, or needs an entity or the request.
   */
  public List<Part> leavesOf(Entity entity) {
    List<Part> leaves = new ArrayList<>();
    return next.attempt(() -> leaves.addAll(walk(entity))).isPresent() ? leaves : List.of();
  }

  private List<Part> walk(Entity entity) {
    List<Part> leaves = new ArrayList<>();
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    List<Part> parts = new ArrayList<>();
    addPartsOf(new Part(0, entity), parts);
    for (int i = 0; i < parts.size(); i++) {
      Part each = parts.get(i);
      switch (each.value) {
        case null -> {}
        case String _, Boolean _, Character _ -> leaves.add(each);
        case Number number when number.getClass().getModule().isNamed() -> leaves.add(each);
        case Entity reference -> leaves.add(new Part(each.path, reference.key()));
        case Object whole when parts.size() < MAX_PARTS && seen.add(whole) ->
            addPartsOf(each, parts);
        default -> {}
      }
    }
    return leaves;
  }

  private void addPartsOf(Part whole, List<Part> parts) {
    switch (whole.value) {
      case Map<?, ?> map -> {
        for (Map.Entry<?, ?> entry : firstOf(map.entrySet())) {
          Object[] pair = {entry.getKey(), entry.getValue()};
          parts.add(whole.child(Objects.hashCode(entry.getKey()), pair));
        }
      }
      case Set<?> set ->
          firstOf(set).forEach(key -> parts.add(whole.child(Objects.hashCode(key), key)));
      case Collection<?> sequence -> parts.add(whole.child(0, firstOf(sequence).toArray()));
      case BitSet bits ->
          bits.stream().limit(MAX_PARTS).forEach(index -> parts.add(whole.child(index, 1)));
      case Object array when array.getClass().isArray() -> {
        for (int i = 0; i < Math.min(Array.getLength(array), MAX_PARTS); i++) {
          parts.add(whole.child(i, Array.get(array, i)));
        }
      }
      default -> {
        for (Field field : keptFields.getOrDefault(whole.value.getClass(), List.of())) {
          parts.add(
              whole.child(field.getName().hashCode(), StoredClasses.read(field, whole.value)));
        }
      }
    }
  }

  private static <T> List<T> firstOf(Collection<T> elements) {
    List<T> first = new ArrayList<>();
    for (Iterator<T> rest = elements.iterator(); first.size() < MAX_PARTS && rest.hasNext(); ) {
      first.add(rest.next());
    }
    return first;
  }
}
