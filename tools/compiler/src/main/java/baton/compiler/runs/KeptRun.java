package baton.compiler.runs;

import baton.compiler.code.Names;
import baton.steps.calls.WaitName;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.objectweb.asm.tree.AnnotationNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Marks a method as an earlier version of {@code run()}, which a deploy has copied into the new
 * class files. It is compiled with them, but only as far as the stored state leads into it.
 *
 * @param newestMigration the highest that the class had had when this was first deployed, or 0
 * @param storedClasses the internal names of its classes that may be stored: those of waits,
 *     lambdas and anonymous classes
 */
public record KeptRun(int newestMigration, List<String> storedClasses) {
  private static final String MARK = "Lbaton/compiler/KeptRun;";

  public void mark(MethodNode run) {
    AnnotationNode mark = new AnnotationNode(MARK);
    mark.values = List.of("newestMigration", newestMigration, "storedClasses", storedClasses);
    run.invisibleAnnotations = new ArrayList<>(List.of(mark));
  }

  /** Null unless the method has the mark. */
  public static KeptRun of(MethodNode method) {
    return Stream.ofNullable(method.invisibleAnnotations)
        .flatMap(List::stream)
        .filter(annotation -> annotation.desc.equals(MARK))
        .map(
            mark ->
                new KeptRun(
                    (int) mark.values.get(1),
                    ((List<?>) mark.values.get(3)).stream().map(String.class::cast).toList()))
        .findFirst()
        .orElse(null);
  }

  /** The waits at which runs may be stored. */
  public List<WaitName> waits() {
    return storedClasses.stream()
        .flatMap(name -> WaitName.ofClass(Names.binary(name)).stream())
        .toList();
  }
}
