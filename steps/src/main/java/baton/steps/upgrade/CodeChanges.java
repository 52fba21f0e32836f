package baton.steps.upgrade;

import baton.abi.codec.CodecTable;
import baton.abi.codec.StoredClasses;
import baton.abi.jar.JarLoader;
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
        : outlineOf(type).equals(outlineOf(candidate));
  }

  /** Without the digests, which 0.2.0 did not record, a rename in its code looks like an edit. */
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

  private static List<Object> outlineOf(Class<?> type) {
    return type.getClassLoader() instanceof JarLoader jar
        ? List.of(
            type.getSuperclass().getName(),
            Arrays.stream(type.getInterfaces())
                .map(Class::getName)
                .filter(name -> !name.startsWith("baton."))
                .toList(),
            StoredClasses.fieldsOf(type).keySet(),
            CodeOutline.of(type, jar::entry))
        : List.of(type);
  }
}
