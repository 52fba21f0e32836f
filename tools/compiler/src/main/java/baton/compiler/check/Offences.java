package baton.compiler.check;

import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import baton.compiler.application.Application;
import baton.compiler.application.CacheFields;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.application.OptIns;
import baton.compiler.code.Instructions;
import baton.compiler.code.Names;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Says how an instruction offends in code that must change nothing: by itself, or by calling a
 * method that cannot return without offending. A helper that offends only sometimes may be shared
 * with other code, so that is left to the check at run time.
 */
final class Offences {
  private static final Map<String, String> CHANGING_METHODS =
      Map.of(
          "wakeAt(Ljava/time/Instant;)V",
          OptIns.TIMED,
          "send(Lbaton/Effect;)V",
          OptIns.SENDER,
          "delete()V",
          OptIns.DELETABLE,
          "start()V",
          OptIns.RUN,
          "ask(Lbaton/Effect;)L" + OptIns.ANSWER + ";",
          OptIns.RUN,
          "add(Ljava/lang/Object;Ljava/lang/Object;)V",
          "baton/Index",
          "put(Ljava/lang/Object;Ljava/lang/Object;)V",
          "baton/Index");

  private final Application application;
  private final Hierarchy hierarchy;
  private final Function<AbstractInsnNode, String> further;
  private final Map<Method, Optional<String>> certainOffences = new HashMap<>();

  /** {@code further} words what else is forbidden, and gives null for any other instruction. */
  Offences(Application application, Function<AbstractInsnNode, String> further) {
    this.application = application;
    this.hierarchy = application.hierarchy();
    this.further = further;
  }

  /** Null if the instruction may be harmless. */
  String of(AbstractInsnNode instruction) {
    if (further.apply(instruction) instanceof String offence) {
      return offence;
    }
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
    if (CHANGING_METHODS.get(call.name + call.desc) instanceof String type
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
      if (Instructions.isReturn(at)) {
        return Optional.empty();
      } else if (!seen.add(at)) {
        continue;
      } else if (of(at) instanceof String offence) {
        first = first == null ? offence : first;
      } else {
        next.addAll(Instructions.jumpTargets(at));
        if (Instructions.fallsThrough(at) && at.getNext() != null) {
          next.add(at.getNext());
        }
      }
    }
    return Optional.ofNullable(first);
  }
}
