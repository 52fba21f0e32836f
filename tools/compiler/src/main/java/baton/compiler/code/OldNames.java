package baton.compiler.code;

import java.util.List;
import org.objectweb.asm.tree.AnnotationNode;

/** Reads and writes {@code @Renamed}. */
public final class OldNames {
  private static final String RENAMED = "Lbaton/Renamed;";

  private OldNames() {}

  public static AnnotationNode annotation(List<String> names) {
    AnnotationNode annotation = new AnnotationNode(RENAMED);
    annotation.values = List.of("value", names);
    return annotation;
  }

  /** The annotations are those of a class or a field, and may be null. */
  public static List<String> in(List<AnnotationNode> annotations) {
    return annotations == null
        ? List.of()
        : annotations.stream()
            .filter(annotation -> annotation.desc.equals(RENAMED))
            .flatMap(annotation -> ((List<?>) annotation.values.get(1)).stream())
            .map(String.class::cast)
            .toList();
  }
}
