package baton.review.upgrade;

import baton.abi.JdkNames;
import baton.abi.codec.CodecTable;
import baton.abi.codec.StoredClasses;
import baton.abi.run.Sandbox;
import baton.abi.values.CloneSources;
import baton.review.upgrade.CodeGraph.Ref;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The fields that were caches of a cloneable class, and that the next version keeps as other
 * fields. It would take an {@linkplain CloneSources unknown} cache for an empty one, so no stored
 * clone may have one.
 */
public final class EndedCaches {
  private record Cache(Class<?> type, String name, Field source) {
    /** A snapshot is its own source, and no application sees it. */
    boolean isUnknownIn(Object value) {
      return value != null
          && value.getClass() == type
          && StoredClasses.read(source, value) instanceof Object snapshot
          && snapshot != value;
    }
  }

  private final List<Cache> caches = new ArrayList<>();

  public EndedCaches(CodecTable old, CodecTable next) {
    ClassMapping mapping = new ClassMapping(old, next);
    old.classes().stream()
        .filter(CloneSources.Copyable.class::isAssignableFrom)
        .forEach(type -> addThoseOf(type, StoredClasses.fieldsByAnyName(mapping.successor(type))));
  }

  private void addThoseOf(Class<?> type, Map<String, Field> newFields) {
    Map<String, Field> fields = StoredClasses.fieldsOf(type);
    for (String name : fields.keySet()) {
      if (fields.get(name + CloneSources.SUFFIX) instanceof Field source
          && newFields.containsKey(name)
          && !newFields.containsKey(name + CloneSources.SUFFIX)) {
        caches.add(new Cache(type, name, source));
      }
    }
  }

  /** A {@link SearchPlan} that has one of these has every entity checked. */
  List<Ref> lostFields() {
    return caches.stream()
        .map(cache -> new Ref(CodeGraph.Kind.CODE, cache.type.getName(), cache.source.getName()))
        .toList();
  }

  /** The obstacle, as a sentence, if there is one. */
  public Optional<String> obstacleIn(
      Sandbox old, Sandbox next, String typeName, String key, byte[] state) {
    if (caches.isEmpty()) {
      return Optional.empty();
    }
    Map<String, Object> oldValues = old.valuesIn(typeName, key, state);
    return next.valuesIn(typeName, key, state).keySet().stream()
        .flatMap(place -> caches.stream().filter(cache -> cache.isUnknownIn(oldValues.get(place))))
        .findFirst()
        .map(
            cache ->
                "%s.%s is no longer a cache of a Cloneable class, but %s/%s holds a clone that may have inherited a value in it. Clear it there first, or give the new field another name."
                    .formatted(JdkNames.nameForPeople(cache.type), cache.name, typeName, key));
  }
}
