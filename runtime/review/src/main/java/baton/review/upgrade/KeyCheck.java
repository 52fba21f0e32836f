package baton.review.upgrade;

import baton.Abort;
import baton.abi.JdkNames;
import baton.abi.codec.KindCensus;
import baton.abi.codec.StoredClasses;
import baton.abi.run.Sandbox;
import baton.review.upgrade.CodeGraph.Ref;
import baton.review.upgrade.CollectionProbe.Fault;
import baton.review.upgrade.CollectionProbe.Findings;
import baton.review.upgrade.CollectionProbe.Layout;
import baton.review.upgrade.OrderProbe.Values;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides whether the collections of one entity still work under the next version's code. It runs
 * that code on them, so it needs to know nothing about the edit. What was already wrong under the
 * old code, as after a key has changed inside its set, is not the deploy's doing and does not
 * count. One thread at a time may use it.
 */
public final class KeyCheck {
  private static final String ADVICE =
      " Leave the old code as it was, and fill a new field that uses the new code. Or change the entity first, so that both versions agree on it, as by migrating the elements into a list in an earlier deploy.";

  private final Sandbox old;
  private final Sandbox next;
  private final Map<String, List<Ref>> changedByClass;
  private final Set<String> escapedOrders;
  private final SharedOrders sharedOrders;

  public KeyCheck(Sandbox old, Sandbox next, SearchPlan plan) {
    this.old = old;
    this.next = next;
    changedByClass =
        plan.changedCallbacks().stream().collect(Collectors.groupingBy(Ref::className));
    escapedOrders = plan.escapedOrders();
    sharedOrders = new SharedOrders(old, next);
  }

  /**
   * The obstacle, as a sentence, if there is one.
   *
   * @throws RuntimeException if only the next version cannot decode the entity
   */
  public Optional<String> obstacleIn(String typeName, String key, byte[] state) {
    Map<String, Object> collections;
    Map<String, Object> storedLayouts = new HashMap<>();
    try {
      collections =
          next.collectionsIn(
              typeName, key, state, (place, each) -> storedLayouts.put(place, Layout.of(each)));
    } catch (RuntimeException | Abort unreadable) {
      if (wasReadable(typeName, key, state)) {
        throw unreadable;
      }
      return Optional.empty();
    }
    Map<String, Object> oldCollections = null;
    for (Map.Entry<String, Object> each : collections.entrySet()) {
      Findings now = CollectionProbe.run(next, each.getValue(), state.length);
      // A migration may have searched it, and then have emptied or refilled it.
      if (now.equals(Findings.NONE) && storedLayouts.get(each.getKey()) instanceof Layout stored) {
        now = CollectionProbe.run(next, stored, state.length);
      }
      if (now.equals(Findings.NONE)) {
        continue;
      }
      if (each.getKey().startsWith(KindCensus.MADE_BY_A_MIGRATION)
          && (now.faults().contains(Fault.OUT_OF_ORDER) || now.faults().contains(Fault.KEY_LOST))) {
        return Optional.of(
            "A migration of %s/%s makes a %s that is out of order, or misses a key. Add the old keys one by one."
                .formatted(typeName, key, kindOf(each.getValue())));
      }
      if (oldCollections == null) {
        oldCollections = old.collectionsIn(typeName, key, state);
      }
      // One that the old version lacks is an initial value that the next version has just made.
      if (oldCollections.get(each.getKey()) instanceof Object before
          && problemWith(before, CollectionProbe.run(old, before, state.length), now)
              instanceof String problem) {
        return Optional.of(
            "The new code has changed how it compares the keys of a %s in %s/%s: %s.%s"
                .formatted(kindOf(each.getValue()), typeName, key, problem, ADVICE));
      }
    }
    return escapedOrders.isEmpty() ? Optional.empty() : obstacleAmongValues(typeName, key, state);
  }

  private Optional<String> obstacleAmongValues(String typeName, String key, byte[] state) {
    Values now = new Values(next, next.valuesIn(typeName, key, state));
    if (now.byPlace().isEmpty() || !wasReadable(typeName, key, state)) {
      return Optional.empty();
    }
    Values was = new Values(old, old.valuesIn(typeName, key, state));
    return new OrderProbe(
            was, now, sharedOrders, (parts, code) -> changedClassIn(parts, code) != null)
        .obstacleIn(typeName + "/" + key, escapedOrders)
        .or(() -> EqualityProbe.obstacleIn(typeName + "/" + key, was, now, escapedOrders));
  }

  /** The JDK's sets are stored as maps, so its class could mislead. */
  private static String kindOf(Object collection) {
    return switch (collection) {
      case Object own when StoredClasses.isOwn(own.getClass()) ->
          JdkNames.nameForPeople(own.getClass());
      case Queue<?> _ -> "priority queue";
      case SortedMap<?, ?> _ -> "sorted set or map";
      default -> "hash set or map";
    };
  }

  private boolean wasReadable(String typeName, String key, byte[] state) {
    try {
      var _ = old.collectionsIn(typeName, key, state);
      return true;
    } catch (RuntimeException | Abort unreadable) {
      return false;
    }
  }

  /** The end of a sentence, or null. */
  private String problemWith(Object oldCollection, Findings was, Findings now) {
    boolean fails = now.faults().contains(Fault.FAILS);
    boolean areBothKnown = !fails && !was.faults().contains(Fault.FAILS);
    if (isNew(Fault.OUT_OF_ORDER, was, now) || (areBothKnown && !was.ranks().equals(now.ranks()))) {
      return "they are no longer in order";
    } else if (isNew(Fault.KEY_LOST, was, now)
        || (areBothKnown && !was.distinctCounts().equals(now.distinctCounts()))) {
      return "one is no longer found, or two have become equal";
    } else if (isNew(Fault.FAILS, was, now)) {
      return "comparing them now throws, is too slow, or needs an entity or the request";
    } else if (fails && changedCodeOf(oldCollection) instanceof String className) {
      return "%s has changed, and the effect cannot be tried, since comparing needs an entity or the request, or is too slow"
          .formatted(className);
    }
    return null;
  }

  private static boolean isNew(Fault fault, Findings was, Findings now) {
    return now.faults().contains(fault) && !was.faults().contains(fault);
  }

  /**
   * The name of a class among the keys and comparators whose part in comparing has changed, or
   * null. This decides where neither version's code can be run.
   */
  private String changedCodeOf(Object collection) {
    Predicate<Ref> matters =
        ref ->
            switch (collection) {
              case Set<?> _, Map<?, ?> _ ->
                  CollectionProbe.isHashed(collection) ? ref.isEquality() : ref.maySort();
              case Queue<?> _, List<?> _ -> ref.maySort();
              default -> ref.isEquality() || ref.maySort();
            };
    return changedClassIn(CollectionProbe.comparedPartsOf(collection), matters);
  }

  private String changedClassIn(Object parts, Predicate<Ref> matters) {
    return ObjectGraph.from(old.codecs(), parts).stream()
        .flatMap(
            part ->
                part instanceof Enum<?> constant
                    ? Stream.of(constant.getDeclaringClass(), part.getClass())
                    : Stream.of(part.getClass()))
        .map(Class::getName)
        .filter(name -> changedByClass.getOrDefault(name, List.of()).stream().anyMatch(matters))
        .findFirst()
        .orElse(null);
  }
}
