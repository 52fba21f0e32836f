package baton.compiler.check.reach;

import baton.abi.run.InitialiserWatch.Change;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What running an application's static initialisers has shown. Whenever this grows, the application
 * is compiled again. Classes go by their internal names.
 */
public final class InitialiserFeedback {
  private final Map<String, String> failures = new TreeMap<>();
  private final Map<String, String> mutables = new TreeMap<>();
  private final Set<String> reflected = new TreeSet<>();
  private final Set<Change> changes = new LinkedHashSet<>();

  public int count() {
    return failures.size() + mutables.size() + reflected.size() + changes.size();
  }

  public void addFailure(String className, String why) {
    failures.putIfAbsent(className, why);
  }

  /** Why the class cannot be initialised, or null if it can. */
  public String failureOf(String className, Hierarchy hierarchy) {
    return failures.isEmpty()
        ? null
        : hierarchy.superclasses(className).stream()
            .map(type -> failures.get(type.name))
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
  }

  public void addMutable(String owner, String field, String held) {
    mutables.putIfAbsent(owner + "." + field, held);
  }

  /** The class of something beneath the constant that cannot be frozen, or null. */
  public String mutableIn(Field field) {
    return mutables.get(field.owner().name + "." + field.node().name);
  }

  public void addReflected(String className) {
    reflected.add(className);
  }

  /** The classes that an initialiser finds by name, and may instantiate. */
  Set<String> reflected() {
    return reflected;
  }

  public void addChange(Change change) {
    changes.add(change);
  }

  public List<Change> changes() {
    return List.copyOf(changes);
  }
}
