package baton.description;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Walks a rebuilt value beside what was sent, and refuses the first difference. It visits only what
 * was sent, so a field that the sender's version of a class lacks may have any value.
 */
final class DifferenceCheck {
  private final ValueWalker walker;
  private final Map<GivenPart, Object> foundForShared = new IdentityHashMap<>(0);
  private final Set<Object> identities = new HashSet<>();

  private final boolean needsAllFields;

  DifferenceCheck(ValueWalker walker) {
    this(walker, false);
  }

  private DifferenceCheck(ValueWalker walker, boolean needsAllFields) {
    this.walker = walker;
    this.needsAllFields = needsAllFields;
  }

  /** One for which a field that was not sent must hold no data. */
  static DifferenceCheck ofAllFields(ValueWalker walker) {
    return new DifferenceCheck(walker, true);
  }

  void require(GivenPart given, Object found) throws ReflectiveOperationException {
    if (foundForShared.containsKey(given)) {
      require(foundForShared.get(given) == found, "one object has become two");
      return;
    } else if (given.isShared()) {
      foundForShared.put(given, found);
    }
    Part<Object> again = walker.partOf(found);
    require(!given.isConstant || given.built == found, "a constant has become a copy");
    Object identity = walker.identityOf(found, again);
    require(
        identity == null || identities.add(identity) || isValue(found),
        "two objects have become one");
    switch (given.kind) {
      case OMITTED -> require(!needsAllFields || !holdsData(found), "another value");
      case SCALAR -> require(again.kind() == given.kind && isSame(given, found), "another value");
      case OBJECT -> requireFields(given, found, again);
      default -> requireElements(given, again);
    }
  }

  /** A factory may give one object for equal values. */
  private static boolean isValue(Object found) throws NoSuchMethodException {
    return !(found instanceof Iterable || found instanceof Map)
        && found.getClass().getMethod("equals", Object.class).getDeclaringClass() != Object.class
        && !found.getClass().isArray();
  }

  private static boolean isSame(GivenPart given, Object found) {
    if (given.value != null && given.value.getClass() != found.getClass()) {
      return false;
    } else if (given.text != null) {
      return given.text.equals(ValueWalker.textOf(found));
    }
    return ValueWalker.isSameScalar(found, given.value);
  }

  private boolean holdsData(Object value) {
    return value != null && walker.partOf(value).kind() != PartKind.OMITTED;
  }

  private void requireFields(GivenPart given, Object found, Part<Object> again)
      throws ReflectiveOperationException {
    require(again.kind() == PartKind.OBJECT && again.type() == given.type, "another class");
    Map<String, Field> fields = walker.fieldsOf(given.type);
    for (String name : needsAllFields ? fields.keySet() : Set.<String>of()) {
      if (!given.names.contains(name) && holdsData(ValueWalker.read(fields.get(name), found))) {
        throw new NotAsSent("a private constant is given without its field '" + name + "'");
      }
    }
    for (int i = 0; i < given.parts.size(); i++) {
      Field field = fields.get(given.names.get(i));
      Object value = ValueWalker.read(field, found);
      try {
        if (given.parts.get(i).kind == PartKind.OVERRIDDEN) {
          require(value == ValueWalker.read(fields.get(field.getName()), found), "another value");
        } else {
          require(given.parts.get(i), value);
        }
      } catch (NotAsSent e) {
        throw given.isConstant
            ? new NotAsSent(
                "the constant " + given.described.constant() + " differs on the two sides")
            : given.locate(e, i);
      }
    }
  }

  private void requireElements(GivenPart given, Part<Object> again)
      throws ReflectiveOperationException {
    boolean isKindKnown = given.described != null || given.kind.container == null;
    require(
        isKindKnown
            ? again.kind().family() == given.kind.family()
            : again.kind().container != null && again.kind().isMap() == given.kind.isMap(),
        given.kind.container == null ? "another value" : "another kind of collection");
    require(again.parts().size() == given.parts.size(), "another size");
    if (isKindKnown && given.kind.isSorted() && again.value() != given.order) {
      String name = given.described.text();
      require(Objects.equals(name, ContainerKinds.nameOf(again.value())), "another comparator");
    }
    if (lacksKeys(given, again)) {
      return;
    }
    List<Object> found = elementsBeside(given, again);
    require(found != null, "other elements");
    for (int i = 0; i < found.size(); i++) {
      require(given.parts.get(i), found.get(i));
    }
  }

  /** Within a constant nothing is built, so the elements of a hash table cannot be looked up. */
  private static boolean lacksKeys(GivenPart given, Part<Object> again) {
    return isUnordered(given, again) && !given.keys().stream().allMatch(key -> key.isBuilt);
  }

  private static boolean isUnordered(GivenPart given, Part<Object> again) {
    return given.kind.isUnordered() || again.kind().isUnordered();
  }

  private List<Object> elementsBeside(GivenPart given, Part<Object> again)
      throws ReflectiveOperationException {
    return isUnordered(given, again) ? inOrderOf(given, again) : new ArrayList<>(again.parts());
  }

  /** What that value holds in the place of each given part, or null if they cannot be paired. */
  List<Object> pair(GivenPart given, Object found) throws ReflectiveOperationException {
    if (given.parts.isEmpty()) {
      return null;
    } else if (given.kind == PartKind.OBJECT) {
      Map<String, Field> fields = walker.fieldsOf(given.type);
      return given.type.isInstance(found)
          ? given.names.stream().map(name -> ValueWalker.read(fields.get(name), found)).toList()
          : null;
    }
    Part<Object> again = walker.partOf(found);
    boolean fits =
        again.kind().family() == given.kind.family() && again.parts().size() == given.parts.size();
    return fits && !lacksKeys(given, again) ? elementsBeside(given, again) : null;
  }

  boolean differsOnlyInOrder(GivenPart given, Object found) throws ReflectiveOperationException {
    if (given.kind.container == null) {
      return false;
    }
    Part<Object> again = walker.partOf(found);
    if (again.kind().container == null
        || again.kind().isMap() != given.kind.isMap()
        || again.kind().isUnordered()
        || again.parts().size() != given.parts.size()) {
      return false;
    }
    Iterator<GivenPart> keys = given.keys().iterator();
    for (Object each : again.parts()) {
      if (keyOf(each, given) != keys.next().built) {
        return inOrderOf(given, again) != null;
      }
    }
    return false;
  }

  /** Pairs the elements or entries as a hash table would. Null if one has no partner. */
  @SuppressWarnings("unchecked") // A worker's own table calls equals alike in every run.
  private List<Object> inOrderOf(GivenPart given, Part<Object> again)
      throws ReflectiveOperationException {
    var byKey =
        (Map<Object, Deque<Object>>) walker.containers.newContainer(PartKind.HASH_MAP, null, null);
    for (Object each : again.parts()) {
      byKey.computeIfAbsent(keyOf(each, given), key -> new LinkedList<>()).add(each);
    }
    List<Object> found = new ArrayList<>();
    for (GivenPart key : given.keys()) {
      Deque<Object> alike = byKey.get(key.built);
      if (alike == null || alike.isEmpty()) {
        return null;
      }
      found.add(alike.remove());
    }
    return found;
  }

  private static Object keyOf(Object part, GivenPart container) {
    return container.kind.isMap() ? ((Map.Entry<?, ?>) part).getKey() : part;
  }

  private static void require(boolean holds, String difference) {
    if (!holds) {
      throw new NotAsSent(difference, true, false);
    }
  }
}
