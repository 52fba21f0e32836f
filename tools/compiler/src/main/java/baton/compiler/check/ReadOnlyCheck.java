package baton.compiler.check;

import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.RETURN;

import baton.compiler.application.Application;
import baton.compiler.application.CacheFields;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.check.reach.CodeLocation;
import baton.compiler.check.reach.ViolationReporter;
import baton.compiler.code.Names;
import baton.compiler.diagnostics.Rule;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Refuses what a read-only workflow may not do, in its own code or in a method that cannot return
 * without doing it. A helper that writes only sometimes may be shared with other workflows, so that
 * is left to the check at run time.
 */
final class ReadOnlyCheck {
  private static final Map<String, String> CHANGING_METHODS =
      Map.of(
          "wakeAt(Ljava/time/Instant;)V",
          "baton/Timed",
          "send(Lbaton/Effect;)V",
          "baton/Sender",
          "delete()V",
          "baton/Deletable");

  private final Application application;
  private final Hierarchy hierarchy;
  private final ViolationReporter findings;
  private final Map<Method, Optional<String>> certainOffences = new HashMap<>();

  ReadOnlyCheck(Application application, ViolationReporter findings) {
    this.application = application;
    this.hierarchy = application.hierarchy();
    this.findings = findings;
  }

  void run() {
    application.workflows().stream().filter(Method::isReadOnlyWorkflow).forEach(this::check);
  }

  private void check(Method workflow) {
    for (AbstractInsnNode instruction : workflow.node().instructions) {
      if (offenceOf(instruction) instanceof String offence) {
        findings.declaration(
            Rule.READ_ONLY,
            findings.locate(new CodeLocation(workflow, instruction)),
            "the read-only workflow " + workflow + " " + offence);
      }
    }
  }

  /** Null if the instruction may be harmless. */
  private String offenceOf(AbstractInsnNode instruction) {
    return switch (instruction) {
      case FieldInsnNode write when write.getOpcode() == PUTFIELD && isState(write) ->
          "assigns " + Names.simple(write.owner) + "." + write.name;
      case TypeInsnNode made when made.getOpcode() == NEW && hierarchy.isEntity(made.desc) ->
          "creates an entity of " + Names.simple(made.desc);
      case MethodInsnNode call -> offenceOfCall(call);
      default -> null;
    };
  }

  private boolean isState(FieldInsnNode write) {
    return hierarchy.isEntity(write.owner)
        && hierarchy.superclasses(write.owner).stream().noneMatch(type -> isCache(type, write));
  }

  private boolean isCache(ClassNode type, FieldInsnNode write) {
    return application.contains(type.name)
        && CacheFields.of(type, !application.isDependency(type)).stream()
            .anyMatch(field -> field.name.equals(write.name));
  }

  private String offenceOfCall(MethodInsnNode call) {
    if (call.owner.equals("baton/Request")) {
      return call.name.equals("time") ? null : "uses Request." + call.name + "()";
    } else if (CHANGING_METHODS.get(call.name + call.desc) instanceof String type
        && hierarchy.isSubtype(call.owner, type)) {
      return "calls " + call.name + "()";
    } else if (call.name.equals("<init>") || !application.contains(call.owner)) {
      return null;
    }
    List<Method> targets = hierarchy.targets(call);
    return targets.size() != 1
        ? null
        : certainOffenceOf(targets.getFirst())
            .map(offence -> "calls " + targets.getFirst() + ", which " + offence)
            .orElse(null);
  }

  private Optional<String> certainOffenceOf(Method method) {
    // A recursive call counts as harmless.
    if (certainOffences.putIfAbsent(method, Optional.empty()) == null
        && application.contains(method.owner().name)
        && method.node().tryCatchBlocks.isEmpty()
        && method.node().instructions.size() > 0) {
      certainOffences.put(method, offenceOnEveryPath(method));
    }
    return certainOffences.get(method);
  }

  private Optional<String> offenceOnEveryPath(Method method) {
    Deque<AbstractInsnNode> next = new ArrayDeque<>();
    next.add(method.node().instructions.getFirst());
    Set<AbstractInsnNode> seen = new HashSet<>();
    String first = null;
    for (AbstractInsnNode at = next.poll(); at != null; at = next.poll()) {
      if (at.getOpcode() >= IRETURN && at.getOpcode() <= RETURN) {
        return Optional.empty();
      } else if (!seen.add(at)) {
        continue;
      } else if (offenceOf(at) instanceof String offence) {
        first = first == null ? offence : first;
      } else {
        addSuccessors(at, next);
      }
    }
    return Optional.ofNullable(first);
  }

  private static void addSuccessors(AbstractInsnNode at, Deque<AbstractInsnNode> next) {
    if (at instanceof TableSwitchInsnNode table) {
      next.add(table.dflt);
      next.addAll(table.labels);
    } else if (at instanceof LookupSwitchInsnNode lookup) {
      next.add(lookup.dflt);
      next.addAll(lookup.labels);
    } else {
      if (at instanceof JumpInsnNode jump) {
        next.add(jump.label);
      }
      if (at.getOpcode() != GOTO && at.getOpcode() != ATHROW && at.getNext() != null) {
        next.add(at.getNext());
      }
    }
  }
}
