package baton.compiler.split;

import baton.compiler.route.Route;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.tree.MethodNode;

/**
 * The intermediate form of a whole application.
 *
 * @param methods those that have remote calls
 * @param wrappers those that stand between the JDK and a method with remote calls
 */
public record SplitProgram(List<SplitMethod> methods, Set<MethodNode> wrappers) {
  /** Whether some remote call may lie beneath a frame that cannot be split. */
  public boolean usesFibers() {
    return methods.stream()
        .flatMap(method -> method.splits().stream())
        .anyMatch(split -> split.route() instanceof Route.Blocks);
  }
}
