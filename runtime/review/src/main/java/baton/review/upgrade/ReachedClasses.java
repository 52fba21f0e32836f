package baton.review.upgrade;

import baton.Entity;
import baton.abi.codec.CodecTable;
import baton.abi.codec.StoredTypes;
import baton.review.upgrade.CodeGraph.Kind;
import baton.review.upgrade.CodeGraph.Node;
import baton.review.upgrade.CodeGraph.Ref;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the classes whose objects a stored collection can meet, by rapid type analysis: those that
 * are stored or lie in a constant, and those that their callbacks or a walk make. An edit to any
 * other, such as a workflow's lambda or its result, needs no search of the state.
 */
final class ReachedClasses {
  private ReachedClasses() {}

  /** By their binary names. */
  static Set<String> of(Version version, StoredTypes stored) {
    Set<String> reached = new HashSet<>();
    Stream.of(
            stored.classesOfValues().stream(),
            version.codecs().classes().stream()
                .filter(type -> type.isEnum() || Entity.class.isAssignableFrom(type)),
            classesInConstants(version.codecs(), stored))
        .flatMap(classes -> classes)
        .forEach(type -> reached.add(type.getName()));
    while (reached.addAll(madeBy(version.graph(), reached))) {
      // A new class gives the calls that were followed more targets.
    }
    return reached;
  }

  /** A lambda that captures nothing has a constant of its own, which only its maker reads. */
  private static Stream<Class<?>> classesInConstants(CodecTable codecs, StoredTypes stored) {
    Stream<Object> named =
        codecs.allNamesOfConstants().entrySet().stream()
            .filter(each -> each.getValue().stream().anyMatch(name -> !name.contains("$$Lambda$")))
            .map(each -> each.getKey());
    Object[] constants = Stream.concat(named, stored.constants().values().stream()).toArray();
    return ObjectGraph.from(codecs, constants).stream().map(Object::getClass);
  }

  private static Set<String> madeBy(CodeGraph graph, Set<String> reached) {
    Set<String> made = new HashSet<>();
    Set<Ref> seen = new HashSet<>();
    Deque<Ref> open = new ArrayDeque<>();
    graph.nodes().keySet().stream().filter(Ref::isWalk).forEach(open::add);
    reached.forEach(name -> open.add(new Ref(Kind.CALLBACKS, name)));
    for (Ref ref = open.poll(); ref != null; ref = open.poll()) {
      if (ref.kind() == Kind.MADE) {
        made.add(ref.className());
      } else if ((!ref.needsAnObject() || reached.contains(ref.className()))
          && seen.add(ref)
          && graph.nodes().get(ref) instanceof Node node) {
        open.addAll(node.callees());
        open.addAll(node.uses());
      }
    }
    return made;
  }
}
