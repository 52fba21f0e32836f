package baton.review.upgrade;

import baton.abi.codec.CodecTable;
import baton.abi.codec.StoredTypes;
import baton.review.upgrade.StoredCode.Body;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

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
    // Another compiler may have no digests of the same class files, or other ones.
    return (isSameBuild() && type.getName().equals(candidate.getName()))
        || (was != null && now != null && was.isSameAs(now));
  }

  /**
   * What the stored values of each class will be read as. A lambda that is stored as a constant may
   * have another number by then. Left out are the classes that are gone, or whose number has gone
   * to other code.
   */
  Map<Class<?>, Class<?>> successorsOfValues(StoredTypes stored) {
    Map<Class<?>, Class<?>> ofConstants = new HashMap<>();
    stored
        .constants()
        .forEach(
            (name, was) -> {
              if (mapping.next().constantNamed(name) instanceof Object now) {
                ofConstants.put(was.getClass(), now.getClass());
              }
            });
    Map<Class<?>, Class<?>> successors = new LinkedHashMap<>();
    for (Class<?> type : stored.classesOfValues()) {
      boolean isNumbered = ClassMapping.isNumbered(type);
      Class<?> successor =
          isNumbered && !stored.hasInstances(type)
              ? ofConstants.get(type)
              : mapping.successor(type);
      if (successor != null && (!isNumbered || isSameClass(type, successor))) {
        successors.put(type, successor);
      }
    }
    return successors;
  }

  /**
   * Whether it is a local class of Kotlin's, and what gives it its captured variables has changed.
   */
  boolean mayCaptureOtherTypes(Class<?> type, Class<?> successor) {
    return !isSameBuild()
        && !type.getName().matches(".*\\$[0-9]+[^$]*")
        && oldCode.bodies().get(type.getName()) instanceof Body was
        && nextCode.bodies().get(successor.getName()) instanceof Body now
        && !was.isSameAs(now);
  }

  /** Whether both were compiled from the same class files, by whichever compiler. */
  boolean isSameBuild() {
    return mapping.old().classFilesDigest().isPresent()
        && mapping.old().classFilesDigest().equals(mapping.next().classFilesDigest());
  }

  /**
   * Without the digests, which 0.2.0 did not record, any edit counts as one to every such class.
   */
  boolean hasDigestOf(Class<?> type) {
    return oldCode.bodies().containsKey(type.getName());
  }

  boolean isNoLongerMade(Class<?> type, Class<?> successor) {
    return nextCode.unmade().contains(successor.getName())
        && !oldCode.unmade().contains(type.getName());
  }

  /** Local classes of one name, in different methods, differ only in a number too. */
  private boolean hasOnlyANumber(Class<?> type) {
    return ClassMapping.isNumbered(type)
        || (type.isLocalClass()
            && (countNamesakes(mapping.old(), type) > 1
                || countNamesakes(mapping.next(), type) > 1));
  }

  private static long countNamesakes(CodecTable codecs, Class<?> type) {
    return codecs.classes().stream()
        .filter(each -> withoutNumber(each).equals(withoutNumber(type)))
        .count();
  }

  private static String withoutNumber(Class<?> type) {
    return type.getName().replaceFirst("\\$[0-9]+([^$]*)$", "\\$#$1");
  }
}
