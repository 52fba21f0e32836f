package baton.review.upgrade;

import baton.Entity;
import baton.abi.charges.IdentitySearches;
import baton.abi.codec.CodecTable;
import baton.abi.codec.Reassigned;
import baton.abi.codec.StoredClasses;
import baton.abi.codec.ValueRecord;
import baton.abi.journal.LostIdentities;
import baton.abi.journal.MarkWord;
import baton.abi.run.Sandbox;
import baton.abi.util.Lookalikes;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A record that lies in two places is stored as two copies, and each is migrated by itself. If the
 * migration makes a part that can change, or that equals only itself, one record would become two.
 * So that is refused while two copies are alike. For one thread.
 */
final class MigratedCopies {
  private final Sandbox was;
  private final Sandbox now;
  private final Set<String> classNames;
  private final KotlinClasses sources;
  private final SeenCopies seenCopies = new SeenCopies();

  /** The names are those that {@link #classesAmong} gave, and the sources the next version's. */
  MigratedCopies(Sandbox was, Sandbox now, Set<String> classNames, KotlinClasses sources) {
    this.was = was;
    this.now = now;
    this.classNames = classNames;
    this.sources = sources;
  }

  /** The next version's names of the migrated classes whose objects may be stored as copies. */
  static Set<String> classesAmong(
      Collection<ClassMigration> changes, CodecTable old, AcceptedLosses consent) {
    return changes.stream()
        .filter(ClassMigration::exists)
        .filter(
            each -> ValueRecord.class.isAssignableFrom(each.type) || old.mayLackIdentity(each.type))
        .filter(each -> !consent.allowsDropping(IdentityChanges.consentFor(each.successor)))
        .map(each -> each.successor.getName())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** The obstacle, as a sentence, if there is one. */
  Optional<String> obstacleIn(String typeName, String key, byte[] state) {
    if (classNames.isEmpty()) {
      return Optional.empty();
    }
    String entity = typeName + "/" + key;
    Set<Object> stored = newIdentitySet();
    Map<String, Object> unmigrated = null;
    Set<List<Object>> seen = new HashSet<>();
    for (Map.Entry<String, Object> copy :
        now.valuesIn(typeName, key, state, stored::add).entrySet()) {
      Class<?> type = copy.getValue().getClass();
      if (classNames.contains(type.getName())
          && newPartOf(copy.getValue(), stored) instanceof Object part) {
        unmigrated = unmigrated != null ? unmigrated : was.valuesIn(typeName, key, state);
        Object old = unmigrated.get(copy.getKey());
        if (old instanceof ValueRecord || (old != null && LostIdentities.includes(old))) {
          List<Object> content = Lookalikes.contentOf(old, was.codecs()::isConstant);
          // All the copies of a frozen part have one name, so those are still one object.
          if (!seen.add(content)
              || (!MarkWord.isFrozen(MarkWord.of(part))
                  && seenCopies.mayLieElsewhere(content, entity))) {
            return Optional.of(describe(type, part, entity));
          }
        }
      }
    }
    return Optional.empty();
  }

  private static String describe(Class<?> type, Object part, String entity) {
    return "The migration of %s makes a new %s for each stored copy, and %s holds a copy that may also lie in another place, so one object would become two. Keep that part outside the record, as in a map of its holder's, or make it a record or an immutable collection. If each place may have an object of its own, deploy with --drop %s."
        .formatted(
            DeployChanges.nameFor(type),
            DeployChanges.nameFor(part.getClass()),
            entity,
            IdentityChanges.consentFor(type));
  }

  /** A part that is not among the stored objects, and whose identity can show. Null if none is. */
  private Object newPartOf(Object copy, Set<Object> stored) {
    Set<Object> met = newIdentitySet();
    Deque<Object> open = new ArrayDeque<>(partsOf(copy));
    while (open.poll() instanceof Object part) {
      if (part instanceof Enum
          || part instanceof Entity
          || stored.contains(part)
          || now.codecs().isConstant(part)
          || !met.add(part)) {
        continue;
      } else if (showsIdentity(part)) {
        return part;
      }
      open.addAll(partsOf(part));
    }
    return null;
  }

  private boolean showsIdentity(Object part) {
    Class<?> type = part.getClass();
    if (!StoredClasses.isOwn(type) || StoredClasses.standInBeneath(type) != null) {
      return IdentitySearches.hasIdentity(part);
    }
    return !(part instanceof Record)
        && (!sources.declaresEquals(type)
            || StoredClasses.fieldsOf(type).values().stream()
                .anyMatch(field -> field.isAnnotationPresent(Reassigned.class)));
  }

  private static List<?> partsOf(Object value) {
    Stream<?> parts =
        switch (value) {
          case Object own when StoredClasses.isOwn(own.getClass()) ->
              StoredClasses.fieldsOf(own.getClass()).values().stream()
                  .map(field -> StoredClasses.read(field, own));
          case Collection<?> collection -> collection.stream();
          case Map<?, ?> map -> Stream.concat(map.keySet().stream(), map.values().stream());
          case Map.Entry<?, ?> entry -> Stream.of(entry.getKey(), entry.getValue());
          case Optional<?> optional -> optional.stream();
          default -> Stream.empty();
        };
    return parts.filter(Objects::nonNull).toList();
  }

  private static Set<Object> newIdentitySet() {
    return Collections.newSetFromMap(new IdentityHashMap<>());
  }
}
