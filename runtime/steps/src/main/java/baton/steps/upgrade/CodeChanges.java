package baton.steps.upgrade;

import baton.Entity;
import baton.abi.codec.BuildDigest;
import baton.abi.codec.CodecTable;
import baton.abi.codec.StoredClasses;
import baton.abi.codec.StoredTypes;
import baton.abi.jar.JarLoader;
import baton.steps.upgrade.StoredCode.Body;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.StringEntry;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Decides whether the code that an old object ran is still what it would run. */
record CodeChanges(ClassMapping mapping, StoredCode oldCode, StoredCode nextCode) {
  private static final String LEFT_OUT = " was left out, since this version makes no such object";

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
        : shapeOf(type).equals(shapeOf(candidate)) && CodeOutline.areSame(type, candidate);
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

  /** False if 0.2.0 compiled either version. */
  boolean areBothKnown() {
    return oldCode.isKnown() && nextCode.isKnown();
  }

  /** Whether both were compiled from the same class files, by whichever compiler. */
  boolean isSameBuild() {
    return buildOf(mapping.old()).isPresent()
        && buildOf(mapping.old()).equals(buildOf(mapping.next()));
  }

  private static Optional<Integer> buildOf(CodecTable codecs) {
    return codecs.classes().stream()
        .map(type -> type.getAnnotation(BuildDigest.class))
        .filter(Objects::nonNull)
        .map(BuildDigest::value)
        .findFirst();
  }

  /** Whether a callback, with all that it calls, is the same where a jar has no digest of it. */
  boolean isSameCallback(Class<?> type, Class<?> successor, String method) {
    return isSameBuild()
        || CodeOutline.areSame(
            CodeOutline.ofCallback(type, method, mapping.old().classes()),
            CodeOutline.ofCallback(successor, method, mapping.next().classes()));
  }

  /** Whether all is the same that the JDK can call of those classes and their successors. */
  boolean haveSameOverrides(Map<Class<?>, Class<?>> successors) {
    return CodeOutline.areSame(
        CodeOutline.ofOverrides(List.copyOf(successors.keySet()), mapping.old().classes()),
        CodeOutline.ofOverrides(List.copyOf(successors.values()), mapping.next().classes()));
  }

  /** Without the digests, which 0.2.0 did not record, a rename in its code looks like an edit. */
  boolean hasDigestOf(Class<?> type) {
    return oldCode.bodies().containsKey(type.getName());
  }

  boolean isNoLongerMade(Class<?> type, Class<?> successor) {
    return nextCode.unmade().contains(successor.getName())
        && !oldCode.unmade().contains(type.getName());
  }

  /**
   * A jar of 0.2.0 does not list the classes that it never makes. But the methods that it has left
   * out show in their aborts, and none may be missing that a stored object has now.
   */
  boolean losesMethodsToAnOldJar(Class<?> type, Class<?> successor) {
    return !nextCode.isKnown()
        && !Entity.class.isAssignableFrom(type)
        && !leftOutOf(type).containsAll(leftOutOf(successor));
  }

  private static Set<String> leftOutOf(Class<?> type) {
    Set<String> aborts = new HashSet<>();
    if (type != null && type.getClassLoader() instanceof JarLoader jar) {
      byte[] bytes = jar.entry(type.getName().replace('.', '/') + ".class");
      for (PoolEntry entry : ClassFile.of().parse(bytes).constantPool()) {
        if (entry instanceof StringEntry text && text.stringValue().endsWith(LEFT_OUT)) {
          aborts.add(text.stringValue());
        }
      }
      aborts.addAll(leftOutOf(type.getSuperclass()));
      Arrays.stream(type.getInterfaces()).forEach(each -> aborts.addAll(leftOutOf(each)));
    }
    return aborts;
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

  private static List<Object> shapeOf(Class<?> type) {
    return type.getClassLoader() instanceof JarLoader
        ? List.of(
            type.getSuperclass().getName(),
            Arrays.stream(type.getInterfaces())
                .map(Class::getName)
                .filter(name -> !name.startsWith("baton."))
                .toList(),
            StoredClasses.fieldsOf(type).keySet())
        : List.of(type);
  }
}
