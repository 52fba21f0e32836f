package baton.compiler.check.statics;

import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.check.reach.CallTarget;
import baton.compiler.check.reach.CodeLocation;
import baton.compiler.check.reach.Reachability;
import java.util.*;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;

/** The code that each class's static initialiser may run. */
public final class Initialisers {
  private final Hierarchy hierarchy;
  private final Map<ClassNode, List<CodeLocation>> sites = new HashMap<>();

  public Initialisers(Hierarchy hierarchy) {
    this.hierarchy = hierarchy;
  }

  /** Every instruction that the class's own initialiser may run. */
  List<CodeLocation> sitesOf(ClassNode type) {
    return sites.computeIfAbsent(
        type, _ -> of(type) instanceof Method code ? reachedFrom(sitesIn(code)) : List.of());
  }

  /** Those instructions, and all that they may run short of initialising another class. */
  List<CodeLocation> reachedFrom(List<CodeLocation> roots) {
    List<CodeLocation> reached = new ArrayList<>(roots);
    Set<Method> read = new HashSet<>();
    for (int i = 0; i < reached.size(); i++) {
      AbstractInsnNode instruction = reached.get(i).instruction();
      if (CallTarget.of(instruction) instanceof CallTarget call
          && !Reachability.isKeptLambda(instruction)) {
        call.targets(hierarchy).stream().filter(read::add).forEach(m -> reached.addAll(sitesIn(m)));
      }
    }
    return reached;
  }

  static List<CodeLocation> sitesIn(Method method) {
    return Arrays.stream(method.node().instructions.toArray())
        .map(instruction -> new CodeLocation(method, instruction))
        .toList();
  }

  /** Null if the class has none. */
  static Method of(ClassNode type) {
    return type.methods.stream()
        .map(node -> new Method(type, node))
        .filter(Method::isStaticInitialiser)
        .findAny()
        .orElse(null);
  }
}
