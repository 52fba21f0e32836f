package baton.review.upgrade;

import baton.abi.codec.FromLibrary;
import baton.abi.codec.StoredClasses;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Objects to any change to an enum's constants, but for new ones at its end, until the enum has a
 * new migration. Their numbers and names may be stored anywhere, even if the constants never were.
 */
record EnumChanges(ClassMapping mapping) {
  List<String> obstacles() {
    List<String> obstacles = new ArrayList<>();
    for (Class<?> type : changedEnums()) {
      if (!isMigrated(type) && !mapping.successor(type).isAnnotationPresent(FromLibrary.class)) {
        obstacles.add(
            "The constants of %s were %s and are now %s, but their numbers or names may be stored. Only add constants at the end. Or migrate each class that stores such a number or name, and then put @Migration(%d) on the enum."
                .formatted(
                    DeployChanges.nameFor(type),
                    namesOf(type),
                    namesOf(mapping.successor(type)),
                    StoredClasses.versionOf(type) + 1));
      }
    }
    return obstacles;
  }

  List<String> sentences() {
    return changedEnums().stream()
        .map(
            type ->
                "Changes the constants of %s from %s to %s."
                    .formatted(
                        DeployChanges.nameFor(type),
                        namesOf(type),
                        namesOf(mapping.successor(type))))
        .toList();
  }

  boolean isMigrated(Class<?> type) {
    return mapping.successor(type) instanceof Class<?> successor
        && StoredClasses.versionOf(successor) > StoredClasses.versionOf(type);
  }

  List<Class<?>> changedEnums() {
    return mapping.old().classes().stream()
        .filter(
            type ->
                type.isEnum()
                    && mapping.successor(type) instanceof Class<?> successor
                    && successor.isEnum()
                    && !isPrefix(namesOf(type), namesOf(successor)))
        .toList();
  }

  private static boolean isPrefix(List<String> was, List<String> now) {
    return was.size() <= now.size() && was.equals(now.subList(0, was.size()));
  }

  private static List<String> namesOf(Class<?> type) {
    return Stream.of(type.getEnumConstants()).map(each -> ((Enum<?>) each).name()).toList();
  }
}
