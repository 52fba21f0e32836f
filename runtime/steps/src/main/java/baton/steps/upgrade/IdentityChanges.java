package baton.steps.upgrade;

import static baton.steps.upgrade.GenericTypes.nameOf;

import baton.abi.codec.CodecTable;
import baton.abi.codec.HasInitialiser;
import baton.abi.codec.Reassigned;
import baton.abi.codec.StoredClasses;
import baton.abi.codec.StoredTypes;
import baton.abi.codec.TypeDictionary;
import baton.abi.codec.ValueRecord;
import baton.abi.journal.LostIdentities;
import baton.abi.util.Lookalikes;
import baton.steps.upgrade.CodeGraph.Ref;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The records that were stored as copies, and that the next version can tell apart. A comparison of
 * two that may be one aborts as it runs ({@link Lookalikes}). But a change to one would silently
 * miss the other, so they may become changeable only if no entity holds one that may be shared.
 */
public final class IdentityChanges {
  private final CodecTable next;

  /**
   * The old classes whose objects may lack their identity in the next version, and their
   * successors.
   */
  private final Map<Class<?>, Class<?>> successors = new LinkedHashMap<>();

  private final Set<Class<?>> newlyChangeable = new HashSet<>();
  private final Set<List<Object>> contentsOfConstants;

  public IdentityChanges(CodecTable old, CodecTable next) {
    this.next = next;
    ClassMapping mapping = new ClassMapping(old, next);
    for (Class<?> type : old.classes()) {
      if ((ValueRecord.class.isAssignableFrom(type) || old.mayLackIdentity(type))
          && mapping.successor(type) instanceof Class<?> successor
          && next.mayLackIdentity(successor)) {
        successors.put(type, successor);
        if (canChange(successor) && !canChange(type)) {
          newlyChangeable.add(successor);
        }
      }
    }
    contentsOfConstants =
        next.constantNames().values().stream()
            .filter(constant -> newlyChangeable.contains(constant.getClass()))
            .map(this::contentOf)
            .collect(Collectors.toSet());
  }

  /** Each copy gets its own initial value, so a change inside that counts too. */
  private static boolean canChange(Class<?> type) {
    return !Record.class.isAssignableFrom(type)
        && StoredClasses.fieldsOf(type).values().stream()
            .anyMatch(
                field ->
                    field.isAnnotationPresent(Reassigned.class)
                        || (field.isAnnotationPresent(HasInitialiser.class)
                            && !field.getType().isPrimitive()));
  }

  /** That dictionary, with each copy counted as an object of its own where the deploy says so. */
  public static TypeDictionary withConsent(
      TypeDictionary dictionary, CodecTable next, AcceptedLosses consent) {
    return dictionary.withCopiesSeparate(
        name -> consent.allowsDropping(consentFor(next.classNamed(name))));
  }

  private static String consentFor(Class<?> successor) {
    return DeployChanges.nameFor(successor, "objectIdentity");
  }

  List<String> sentences(StoredTypes stored) {
    return successors.keySet().stream()
        .filter(type -> ValueRecord.class.isAssignableFrom(type) && stored.hasInstances(type))
        .map(
            type ->
                "Gives %s an identity. Its objects were stored as copies, so == between two old ones that are alike aborts."
                    .formatted(nameOf(type)))
        .toList();
  }

  /** A {@link SearchPlan} that has one of these has every entity checked. */
  List<Ref> searchedClasses(StoredTypes stored) {
    return successors.keySet().stream()
        .filter(type -> newlyChangeable.contains(successors.get(type)) && stored.hasInstances(type))
        .map(type -> new Ref(CodeGraph.Kind.CODE, type.getName()))
        .toList();
  }

  /** The obstacle, as a sentence, if there is one. The sandbox is the next version's. */
  public Optional<String> obstacleIn(Sandbox sandbox, String typeName, String key, byte[] state) {
    if (newlyChangeable.isEmpty()) {
      return Optional.empty();
    }
    Set<List<Object>> seen = new HashSet<>();
    return sandbox.valuesIn(typeName, key, state).values().stream()
        .filter(
            value -> newlyChangeable.contains(value.getClass()) && LostIdentities.includes(value))
        .filter(
            copy -> {
              List<Object> content = contentOf(copy);
              return !seen.add(content) || contentsOfConstants.contains(content);
            })
        .findFirst()
        .map(
            copy ->
                "Objects of %s can now change, but were stored as copies, and %s/%s holds one that may also lie in another place, which a change would not reach. Keep it unchangeable, and add a new class. If each place may have an object of its own, deploy with --drop %s."
                    .formatted(
                        nameOf(copy.getClass()), typeName, key, consentFor(copy.getClass())));
  }

  private List<Object> contentOf(Object value) {
    return Lookalikes.contentOf(value, next::isConstant);
  }
}
