package baton.compiler.runs;

import static org.objectweb.asm.Opcodes.CHECKCAST;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.application.OptIns;
import baton.compiler.code.MethodFlow;
import baton.compiler.code.ReachingDefinitions;
import java.util.Comparator;
import java.util.Objects;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.LocalVariableNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Recovers the generic type of an awaited {@code Answer}, which the call does not have, so that a
 * deploy can see it change.
 */
record AnswerTypes(Application application, Method method, MethodFlow flow, Recipes recipes) {
  /** Null if nothing tells. Kotlin gives variables no generic types, so their values are traced. */
  String awaitedBy(MethodInsnNode wait) {
    return Stream.of(false, true)
        .flatMap(
            throughLocals ->
                new ReachingDefinitions(method, throughLocals)
                    .ofOperand(wait, 0).stream().sorted(Comparator.comparingInt(this::placeOf)))
        .map(this::madeBy)
        .filter(Objects::nonNull)
        .findFirst()
        .orElseGet(() -> castAfter(wait));
  }

  /** A parameter's stand-in has no place, and comes first. */
  private int placeOf(AbstractInsnNode origin) {
    return flow.instructions().indexOf(origin);
  }

  private String madeBy(AbstractInsnNode origin) {
    Hierarchy hierarchy = application.hierarchy();
    return switch (origin) {
      case VarInsnNode load
          when recipes.variableAt(load, load.var) instanceof LocalVariableNode v ->
          v.signature;
      case FieldInsnNode read when hierarchy.resolve(read) instanceof Field field ->
          field.node().signature;
      case MethodInsnNode call when hierarchy.resolve(call) instanceof Method callee ->
          callee.owner().name.equals(OptIns.RUN) ? askedBy(call) : returnedBy(callee);
      default -> null;
    };
  }

  private String askedBy(MethodInsnNode ask) {
    String effect = flow.operand(ask, 0).type().getInternalName();
    return application.contains(effect) && application.hierarchy().isSubtype(effect, OptIns.EFFECT)
        ? answerOf(new OptIns(application).answerSignature(application.find(effect)))
        : null;
  }

  private static String returnedBy(Method callee) {
    String signature = Objects.requireNonNullElse(callee.node().signature, "");
    String returned = signature.substring(signature.indexOf(')') + 1).split("\\^", -1)[0];
    return returned.startsWith("L" + OptIns.ANSWER + "<") ? returned : null;
  }

  private static String castAfter(MethodInsnNode wait) {
    return wait.getNext() instanceof TypeInsnNode cast && cast.getOpcode() == CHECKCAST
        ? answerOf(Type.getObjectType(cast.desc).getDescriptor())
        : null;
  }

  private static String answerOf(String signature) {
    return "L" + OptIns.ANSWER + "<" + signature + ">;";
  }
}
