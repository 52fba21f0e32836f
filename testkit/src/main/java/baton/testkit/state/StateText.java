package baton.testkit.state;

import baton.Entity;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.StringJoiner;
import java.util.TreeSet;

/**
 * An entity's fields as canonical text. It leaves out what the contract leaves open: the order of
 * hash tables, the classes that stand for collections, and whether equal values are one object. A
 * cycle is written as {@code ^N}, the object N levels up.
 */
public final class StateText {
  private final Map<Object, Integer> depthOnPath = new IdentityHashMap<>();

  private StateText() {}

  public static String of(Entity entity) {
    return new StateText().fields(entity);
  }

  /** Says where two whole states first differ, if they do. */
  public static Optional<String> difference(
      Map<String, String> expected, Map<String, String> actual) {
    if (expected.equals(actual)) {
      return Optional.empty();
    }
    Set<String> names = new TreeSet<>(expected.keySet());
    names.addAll(actual.keySet());
    return names.stream()
        .filter(name -> !expected.getOrDefault(name, "").equals(actual.getOrDefault(name, "")))
        .findFirst()
        .map(
            name ->
                name + "\n  expected " + expected.get(name) + "\n  but was  " + actual.get(name));
  }

  private String text(Object value) {
    return switch (value) {
      case null -> "null";
      case String string -> '"' + string.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
      case Integer number -> number.toString();
      case Entity entity -> "&" + entity;
      case Enum<?> constant -> constant.getDeclaringClass().getSimpleName() + "." + constant.name();
      case Number number when Fields.isJdk(number) ->
          number + ":" + number.getClass().getSimpleName();
      default -> onPath(value);
    };
  }

  private String onPath(Object value) {
    Integer depth = depthOnPath.putIfAbsent(value, depthOnPath.size());
    if (depth != null) {
      return "^" + (depthOnPath.size() - depth);
    }
    String text = composite(value);
    depthOnPath.remove(value);
    return text;
  }

  private String composite(Object value) {
    Class<?> type = value.getClass();
    if (type.isArray()) {
      return "array" + elements(Fields.elements(value), true);
    } else if (type.isSynthetic() || type.isHidden()) {
      return "lambda";
    }
    String own = Fields.isApplication(type) ? type.getName() + fields(value) : "";
    return switch (value) {
      case Optional<?> optional -> "Optional(" + text(optional.orElse(null)) + ")";
      case SortedSet<?> set -> own + "set" + elements(set, true);
      case Set<?> set -> own + "set" + elements(set, false);
      case PriorityQueue<?> queue -> own + "queue" + elements(queue, false);
      case Collection<?> sequence -> own + elements(sequence, true);
      case Map<?, ?> map -> own + "map" + entries(map);
      case Map.Entry<?, ?> entry when own.isEmpty() -> entry(entry);
      case Comparator<?> _ when own.isEmpty() -> "lambda";
      case Throwable thrown -> own + type.getName() + "(" + text(thrown.getMessage()) + ")";
      default -> own.isEmpty() ? "<" + value + ">" : own;
    };
  }

  private String fields(Object owner) {
    StringJoiner text = new StringJoiner(", ", "{", "}");
    for (Field field : Fields.of(owner.getClass())) {
      if (!field.isSynthetic()) {
        text.add(field.getName() + "=" + text(Fields.read(field, owner)));
      }
    }
    return text.toString();
  }

  private String elements(Collection<?> elements, boolean ordered) {
    List<String> texts = new ArrayList<>(elements.size());
    for (Object element : elements) {
      texts.add(text(element));
    }
    return listed(texts, ordered);
  }

  private String entries(Map<?, ?> map) {
    List<String> texts = new ArrayList<>(map.size());
    for (Map.Entry<?, ?> entry : map.entrySet()) {
      texts.add(entry(entry));
    }
    return listed(texts, map instanceof SortedMap);
  }

  private String entry(Map.Entry<?, ?> entry) {
    return text(entry.getKey()) + ": " + text(entry.getValue());
  }

  private static String listed(List<String> texts, boolean ordered) {
    if (!ordered) {
      texts.sort(null);
    }
    return texts.toString();
  }
}
