package baton.steps.upgrade;

import baton.abi.codec.CodecTable;
import baton.abi.codec.StoredClasses;
import baton.steps.upgrade.StoredCode.Body;
import java.util.Arrays;
import java.util.List;

/** Decides whether the code that an old object ran is still what it would run. */
record CodeChanges(ClassMapping mapping, StoredCode oldCode, StoredCode nextCode) {
  /**
   * Whether an object of one class may be taken for one of the other. A class with a name of its
   * own is known by that, and its methods may be edited. One that has only a number is known by its
   * code.
   */
  boolean isSameClass(Class<?> type, Class<?> candidate) {
    if (!hasOnlyANumber(type)) {
      return mapping.successor(type) == candidate;
    }
    Body was = oldCode.bodies().get(type.getName());
    Body now = nextCode.bodies().get(candidate.getName());
    return was != null && now != null
        ? was.isSameAs(now)
        : mapping.successor(type) == candidate && shapeOf(type).equals(shapeOf(candidate));
  }

  /** The same for the class that has its name, as which its stored objects will be read. */
  boolean keepsItsName(Class<?> type, Class<?> successor) {
    return isSameClass(type, successor)
        && (canCompare(type)
            || siblings(mapping.old(), type).equals(siblings(mapping.next(), successor)));
  }

  /** The jars of 0.2.0 have no digests, which leaves only what reflection shows. */
  boolean canCompare(Class<?> type) {
    return !hasOnlyANumber(type) || oldCode.bodies().containsKey(type.getName());
  }

  boolean isNoLongerMade(Class<?> type, Class<?> successor) {
    return nextCode.unmade().contains(successor.getName())
        && !oldCode.unmade().contains(type.getName());
  }

  /** Local classes of one name, in different methods, differ only in a number too. */
  private boolean hasOnlyANumber(Class<?> type) {
    return ClassMapping.isNumbered(type)
        || (type.isLocalClass()
            && (siblings(mapping.old(), type).size() > 1
                || siblings(mapping.next(), type).size() > 1));
  }

  /** What can be seen of each class that is numbered along with this one. */
  private static List<String> siblings(CodecTable codecs, Class<?> type) {
    return codecs.classes().stream()
        .filter(each -> withoutNumber(each).equals(withoutNumber(type)))
        .map(CodeChanges::shapeOf)
        .toList();
  }

  private static String withoutNumber(Class<?> type) {
    return type.getName().replaceFirst("\\$[0-9]+([^$]*)$", "\\$#$1");
  }

  private static String shapeOf(Class<?> type) {
    List<String> interfaces = Arrays.stream(type.getInterfaces()).map(Class::getName).toList();
    return type.getSuperclass() + " " + interfaces + StoredClasses.fieldsOf(type).keySet();
  }
}
