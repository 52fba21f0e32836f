package baton.compiler.code;

import java.util.List;
import org.objectweb.asm.tree.AnnotationNode;

/** Reads {@code @Renamed}. */
public final class OldNames {
  private OldNames() {}

  /** The annotations are those of a class or a field, and may be null. */
  public static List<String> in(List<AnnotationNode> annotations) {
    return annotations == null
        ? List.of()
        : annotations.stream()
            .filter(annotation -> annotation.desc.equals("Lbaton/Renamed;"))
            .flatMap(annotation -> ((List<?>) annotation.values.get(1)).stream())
            .map(String.class::cast)
            .toList();
  }
}
