package baton.compiler.digests;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The strongly connected components of a graph, which Tarjan's algorithm finds as they are needed.
 * They tell what each node leads to in linear time, where a search from each would be quadratic.
 */
final class StrongComponents<T> {
  /** Two are equal only if they are the same. */
  private final class Component {
    final List<T> members = new ArrayList<>();
  }

  private final Function<T, Collection<T>> edges;
  private final Map<T, Collection<T>> successors = new HashMap<>();
  private final Map<T, Integer> numbers = new HashMap<>();
  private final Map<T, Component> components = new HashMap<>();
  private final Deque<T> open = new ArrayDeque<>();

  StrongComponents(Function<T, Collection<T>> edges) {
    this.edges = edges;
  }

  /** Whether each leads to the other, or they are one. */
  boolean areJoined(T first, T second) {
    return componentOf(first) == componentOf(second);
  }

  /** Tests whether a node passes that test, or leads to one that does. It remembers its answers. */
  Predicate<T> leadingTo(Predicate<T> test) {
    Map<Component, Boolean> known = new HashMap<>();
    return node -> leadsTo(componentOf(node), test, known);
  }

  private boolean leadsTo(Component start, Predicate<T> test, Map<Component, Boolean> known) {
    if (known.putIfAbsent(start, false) == null) {
      boolean isFound = start.members.stream().anyMatch(test);
      for (T member : start.members) {
        for (T next : successors.get(member)) {
          isFound = isFound || leadsTo(components.get(next), test, known);
        }
      }
      known.put(start, isFound);
    }
    return known.get(start);
  }

  private Component componentOf(T node) {
    if (!components.containsKey(node)) {
      var _ = visit(node);
    }
    return components.get(node);
  }

  /** Returns the lowest number of an open node that this one leads to. */
  private int visit(T node) {
    int number = numbers.size();
    int lowest = number;
    numbers.put(node, number);
    successors.put(node, edges.apply(node));
    open.push(node);
    for (T next : successors.get(node)) {
      if (!components.containsKey(next)) {
        lowest = Math.min(lowest, numbers.containsKey(next) ? numbers.get(next) : visit(next));
      }
    }
    if (lowest == number) {
      Component component = new Component();
      while (!components.containsKey(node)) {
        component.members.add(open.pop());
        components.put(component.members.getLast(), component);
      }
    }
    return lowest;
  }
}
