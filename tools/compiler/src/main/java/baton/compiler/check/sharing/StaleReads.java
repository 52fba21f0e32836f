package baton.compiler.check.sharing;

import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.check.reach.CallTarget;
import baton.compiler.check.reach.CodeLocation;
import baton.compiler.check.reach.Reachability;
import baton.compiler.check.reach.ViolationReporter;
import baton.compiler.code.Instructions;
import baton.compiler.code.ReachingDefinitions;
import baton.compiler.diagnostics.Rule;
import baton.compiler.remote.CallGraph;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Warns of a likely read of an outdated copy: a method gets an object from an entity, calls that
 * entity to change a field of such objects, and then reads that field of its copy. It goes by the
 * order of the code and by classes, and cannot tell whether it was this very object that changed,
 * so it is only a warning.
 */
public final class StaleReads {
  private final Application application;
  private final Hierarchy hierarchy;
  private final CallGraph graph;
  private final ViolationReporter findings;
  private final Map<CallTarget, Set<Field>> reads = new HashMap<>();
  private final Map<CallTarget, Set<Field>> writes = new HashMap<>();

  public StaleReads(Application application, ViolationReporter findings) {
    this.application = application;
    this.hierarchy = application.hierarchy();
    this.graph = new CallGraph(application);
    this.findings = findings;
  }

  public void run(Reachability reach) {
    for (Method method : application.methods()) {
      List<MethodInsnNode> changes =
          !reach.isChecked(method)
              ? List.of()
              : Instructions.calls(method.node()).stream()
                  .filter(
                      call ->
                          isOnEntity(call) && !accessed(CallTarget.of(call), PUTFIELD).isEmpty())
                  .toList();
      ReachingDefinitions origins =
          changes.isEmpty() ? null : new ReachingDefinitions(method, true);
      changes.forEach(change -> check(method, origins, change));
    }
  }

  private void check(Method method, ReachingDefinitions origins, MethodInsnNode change) {
    Set<AbstractInsnNode> entity = receiverOf(change, origins);
    if (!method.isStatic() && entity.contains(origins.parameters().get(0))) {
      return;
    }
    for (AbstractInsnNode use = change.getNext(); use != null; use = use.getNext()) {
      Set<Field> read =
          use instanceof MethodInsnNode call
                  && call.getOpcode() != INVOKESTATIC
                  && !isOnEntity(call)
              ? accessed(CallTarget.of(call), GETFIELD)
              : Set.copyOf(Stream.ofNullable(fieldOf(use, GETFIELD)).toList());
      Optional<Field> stale =
          accessed(CallTarget.of(change), PUTFIELD).stream().filter(read::contains).findFirst();
      if (stale.isPresent()
          && sourceOf(use, origins) instanceof AbstractInsnNode source
          && receiverOf(source, origins).equals(entity)
          && method.node().instructions.indexOf(source)
              < method.node().instructions.indexOf(change)) {
        String what =
            "this reads %s of a copy from before the call at %s. If that call changed it, the request aborts. Ask the entity again.";
        findings.warn(
            Rule.SHARED_STATE,
            new CodeLocation(method, use),
            what.formatted(stale.get(), findings.locate(new CodeLocation(method, change))));
      }
    }
  }

  /**
   * The call on an entity, or the read of its field, that the instruction's receiver comes from.
   */
  private AbstractInsnNode sourceOf(AbstractInsnNode use, ReachingDefinitions origins) {
    Set<AbstractInsnNode> seen = new HashSet<>();
    for (AbstractInsnNode at = use; seen.add(at) && receiverOf(at, origins).size() == 1; ) {
      at = receiverOf(at, origins).iterator().next();
      if (at instanceof MethodInsnNode call
          ? isOnEntity(call)
          : at instanceof FieldInsnNode read && hierarchy.isEntity(read.owner)) {
        return at;
      }
    }
    return null;
  }

  private static Set<AbstractInsnNode> receiverOf(
      AbstractInsnNode instruction, ReachingDefinitions origins) {
    if (instruction instanceof MethodInsnNode call && call.getOpcode() != INVOKESTATIC) {
      return origins.ofOperand(call, Type.getArgumentCount(call.desc));
    }
    return instruction.getOpcode() == GETFIELD ? origins.ofOperand(instruction, 0) : Set.of();
  }

  private boolean isOnEntity(MethodInsnNode call) {
    return call.getOpcode() != INVOKESTATIC && hierarchy.isEntity(call.owner);
  }

  /** The fields of the user's plain objects that a call may read or write, constructors apart. */
  private Set<Field> accessed(CallTarget call, int opcode) {
    return (opcode == GETFIELD ? reads : writes)
        .computeIfAbsent(
            call,
            _ -> {
              Set<Field> fields = new LinkedHashSet<>();
              Set<Method> seen = new HashSet<>();
              for (Deque<Method> open = new ArrayDeque<>(graph.targets(call)); !open.isEmpty(); ) {
                Method method = open.remove();
                if (!method.isConstructor()
                    && !application.isDependency(method.owner())
                    && seen.add(method)) {
                  for (AbstractInsnNode instruction : method.node().instructions) {
                    Stream.ofNullable(fieldOf(instruction, opcode)).forEach(fields::add);
                    Stream.ofNullable(CallTarget.of(instruction))
                        .filter(inner -> application.contains(inner.owner()))
                        .forEach(inner -> open.addAll(graph.targets(inner)));
                  }
                }
              }
              return fields;
            });
  }

  private Field fieldOf(AbstractInsnNode instruction, int opcode) {
    return instruction.getOpcode() == opcode
            && hierarchy.resolve((FieldInsnNode) instruction) instanceof Field field
            && !field.is(ACC_SYNTHETIC)
            && !hierarchy.isEntity(field.owner().name)
        ? field
        : null;
  }
}
