package baton.compiler.entities;

import static org.objectweb.asm.Opcodes.ARRAYLENGTH;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DREM;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.I2S;
import static org.objectweb.asm.Opcodes.IALOAD;
import static org.objectweb.asm.Opcodes.IDIV;
import static org.objectweb.asm.Opcodes.IINC;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.RETURN;
import static org.objectweb.asm.Opcodes.SALOAD;

import baton.compiler.application.Application;
import baton.compiler.application.Method;
import baton.compiler.code.Types;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Tells the instructions that only compute from those that change something, call out or jump. */
final class Effects {
  enum Effect {
    NONE,
    MAY_THROW,
    ANY
  }

  private static final Set<String> LIST_QUERIES =
      Set.of("size", "isEmpty", "get", "getFirst", "getLast", "subList", "copyOf", "of");

  private final Application application;
  private final boolean hasOwnCollections;
  private final Map<MethodNode, Boolean> formulas = new HashMap<>();

  Effects(Application application) {
    this.application = application;
    hasOwnCollections = !application.hierarchy().subtypes("java/util/Collection").isEmpty();
  }

  boolean makesImmutableList(AbstractInsnNode instruction) {
    if (!(instruction instanceof MethodInsnNode call) || call.getOpcode() != INVOKESTATIC) {
      return false;
    }
    return call.owner.equals("java/util/List")
        || (formulaOf(call) instanceof MethodNode formula
            && makesImmutableList(returnOf(formula).getPrevious()));
  }

  /** A store into a local variable counts as none. */
  Effect of(AbstractInsnNode instruction, boolean isOnThis) {
    int opcode = instruction.getOpcode();
    if (instruction instanceof MethodInsnNode call) {
      return of(call);
    } else if (instruction instanceof InvokeDynamicInsnNode dynamic) {
      boolean concatenates = dynamic.bsm.getOwner().equals("java/lang/invoke/StringConcatFactory");
      return concatenates && takesScalars(dynamic.desc) ? Effect.MAY_THROW : Effect.ANY;
    } else if (opcode == GETFIELD) {
      return isOnThis ? Effect.NONE : Effect.MAY_THROW;
    } else if ((opcode >= IALOAD && opcode <= SALOAD)
        || (opcode >= IDIV && opcode <= DREM)
        || opcode == ARRAYLENGTH
        || opcode == CHECKCAST) {
      return Effect.MAY_THROW;
    }
    boolean computes = opcode <= ASTORE || (opcode >= POP && opcode <= I2S && opcode != IINC);
    return computes ? Effect.NONE : Effect.ANY;
  }

  private Effect of(MethodInsnNode call) {
    if (call.owner.equals("baton/steps/run/Requests")) {
      return Effect.NONE;
    } else if (formulaOf(call) != null) {
      return Effect.MAY_THROW;
    }
    boolean isScalar =
        call.owner.equals("java/lang/Math") || Types.isScalar(Type.getObjectType(call.owner));
    boolean isListQuery = call.owner.equals("java/util/List") && LIST_QUERIES.contains(call.name);
    boolean isBookkeeping =
        (call.owner.startsWith("baton/steps/meter/")
                && !Types.isReference(Type.getReturnType(call.desc)))
            || call.owner.equals("baton/steps/values/Moves")
            || call.owner.equals("baton/steps/Context");
    // The meters look into collections, but only the application's own could have effects then.
    return (isScalar && takesScalars(call.desc))
            || (!hasOwnCollections && (isListQuery || isBookkeeping))
        ? Effect.MAY_THROW
        : Effect.ANY;
  }

  /** The callee, if it is a static helper that computes its way straight to a return. Else null. */
  private MethodNode formulaOf(MethodInsnNode call) {
    if (call.getOpcode() != INVOKESTATIC || !application.contains(call.owner)) {
      return null;
    }
    Method callee = application.hierarchy().resolveMethod(call.owner, call.name, call.desc);
    if (callee == null || !application.contains(callee.owner().name)) {
      return null;
    }
    MethodNode method = callee.node();
    // It counts as none while it is being read, which ends a recursion.
    if (formulas.putIfAbsent(method, false) == null) {
      formulas.put(method, method.tryCatchBlocks.isEmpty() && returnOf(method) != null);
    }
    return formulas.get(method) ? method : null;
  }

  /** Null unless everything before the first return only computes. */
  private AbstractInsnNode returnOf(MethodNode method) {
    AbstractInsnNode next = method.instructions.getFirst();
    while (next != null && of(next, false) != Effect.ANY) {
      next = next.getNext();
    }
    return next != null && next.getOpcode() >= IRETURN && next.getOpcode() <= RETURN ? next : null;
  }

  private static boolean takesScalars(String descriptor) {
    return Arrays.stream(Type.getArgumentTypes(descriptor)).allMatch(Types::isScalar);
  }
}
