package baton.compiler.runs;

import baton.RenamedWait;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AnnotationNode;
import org.objectweb.asm.tree.ClassNode;

/** Reads the {@link RenamedWait}s of a class of runs. */
final class RenamedWaits {
  private RenamedWaits() {}

  /**
   * The old names of each wait that has any. A renaming may lead to a name that was renamed too.
   */
  static Map<String, List<String>> oldNames(
      List<ClassNode> classes, Set<String> waits, Consumer<String> refusals) {
    Map<String, String> targets = new TreeMap<>();
    for (AnnotationNode annotation : classes.stream().flatMap(RenamedWaits::on).toList()) {
      String from = (String) valueOf(annotation, "from");
      String to = (String) valueOf(annotation, "to");
      if (waits.contains(from)) {
        refusals.accept(
            "@RenamedWait renames \"%s\", but a wait still has that name".formatted(from));
      } else if (!targets.computeIfAbsent(from, _ -> to).equals(to)) {
        refusals.accept("@RenamedWait sends the runs at \"%s\" to two waits".formatted(from));
      }
    }
    Map<String, List<String>> oldNames = new HashMap<>();
    for (String from : targets.keySet()) {
      String to = from;
      for (Set<String> seen = new HashSet<>(); targets.containsKey(to) && seen.add(to); ) {
        to = targets.get(to);
      }
      if (waits.contains(to)) {
        oldNames.computeIfAbsent(to, _ -> new ArrayList<>()).add(from);
      } else {
        refusals.accept("@RenamedWait leads to \"%s\", but no wait has that name".formatted(to));
      }
    }
    return oldNames;
  }

  private static Stream<AnnotationNode> on(ClassNode type) {
    return Stream.ofNullable(type.visibleAnnotations)
        .flatMap(List::stream)
        .flatMap(
            annotation ->
                annotation.desc.equals(Type.getDescriptor(RenamedWait.All.class))
                    ? ((List<?>) valueOf(annotation, "value"))
                        .stream().map(AnnotationNode.class::cast)
                    : Stream.of(annotation))
        .filter(annotation -> annotation.desc.equals(Type.getDescriptor(RenamedWait.class)));
  }

  /** ASM keeps the names and the values in turn, in one list. */
  private static Object valueOf(AnnotationNode annotation, String name) {
    for (int i = 0; i < annotation.values.size(); i += 2) {
      if (annotation.values.get(i).equals(name)) {
        return annotation.values.get(i + 1);
      }
    }
    throw new IllegalStateException(annotation.desc + " has no " + name);
  }
}
