package baton.compiler.fuse;

import static org.objectweb.asm.Opcodes.*;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import baton.compiler.code.Types;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.*;

/**
 * Classifies instructions as pure computation, or as having a side effect: changing something,
 * calling unknown code, or looping. {@link FusionFinder} may move a look-up only past the former.
 */
final class SideEffects {
  enum Effect {
    NONE,
    MAY_THROW,
    ANY
  }

  private static final Set<String> LIST_QUERIES =
      Set.of("size", "isEmpty", "get", "getFirst", "getLast", "subList", "copyOf", "of");

  /** Methods outside the application that take or are called on any object, but never call it. */
  private static final Set<String> QUERIES =
      Set.of(
          "baton/Entity.key",
          "baton/Entity.equals",
          "baton/abi/run/Entities.same",
          "java/lang/String.equals",
          "java/lang/Enum.name",
          "java/lang/Enum.ordinal",
          "java/lang/Enum.equals",
          "java/lang/Record.<init>");

  private final Application application;
  private final Hierarchy hierarchy;
  private final boolean hasOwnCollections;
  private final Map<MethodNode, Boolean> purity = new HashMap<>();

  SideEffects(Application application) {
    this.application = application;
    hierarchy = application.hierarchy();
    hasOwnCollections = !hierarchy.subtypes("java/util/Collection").isEmpty();
  }

  boolean makesImmutableList(AbstractInsnNode instruction) {
    if (!(instruction instanceof MethodInsnNode call) || call.getOpcode() != INVOKESTATIC) {
      return false;
    }
    return call.owner.equals("java/util/List")
        || (pureTargetOf(call, false) instanceof MethodNode formula
            && Instructions.of(formula, InsnNode.class).stream()
                .filter(Instructions::isReturn)
                .allMatch(exit -> makesImmutableList(exit.getPrevious())));
  }

  /**
   * A store into a local variable counts as no effect. So does a jump, and the caller must check
   * that it goes forward. {@code isOnThis} says that the instruction's receiver is the method's
   * own.
   */
  Effect of(AbstractInsnNode instruction, boolean isOnThis) {
    int opcode = instruction.getOpcode();
    if (instruction instanceof MethodInsnNode call) {
      return of(call, isOnThis);
    } else if (instruction instanceof InvokeDynamicInsnNode dynamic) {
      boolean concatenates = dynamic.bsm.getOwner().equals("java/lang/invoke/StringConcatFactory");
      return concatenates && takesPlainValues(dynamic.desc) ? Effect.MAY_THROW : Effect.ANY;
    } else if (opcode == GETFIELD) {
      return isOnThis ? Effect.NONE : Effect.MAY_THROW;
    } else if ((opcode >= IALOAD && opcode <= SALOAD)
        || (opcode >= IDIV && opcode <= DREM)
        || opcode == ARRAYLENGTH
        || opcode == CHECKCAST) {
      return Effect.MAY_THROW;
    }
    boolean computes =
        opcode <= ASTORE
            || (opcode >= POP && opcode <= DCMPG && opcode != IINC)
            || instruction instanceof JumpInsnNode
            || opcode == GETSTATIC
            || opcode == INSTANCEOF
            || opcode == NEW;
    return computes ? Effect.NONE : Effect.ANY;
  }

  private Effect of(MethodInsnNode call, boolean isOnThis) {
    if (call.owner.equals("baton/abi/run/Requests")) {
      return Effect.NONE;
    }
    boolean isArithmetic =
        (call.owner.equals("java/lang/Math") || Types.isPlainValue(Type.getObjectType(call.owner)))
            && takesPlainValues(call.desc);
    boolean isListQuery = call.owner.equals("java/util/List") && LIST_QUERIES.contains(call.name);
    boolean isBookkeeping =
        (call.owner.startsWith("baton/abi/charges/")
                && !Types.isReference(Type.getReturnType(call.desc)))
            || call.owner.equals("baton/abi/values/MovableArguments")
            || call.owner.equals("baton/abi/values/Context");
    // A charge may read a collection, but that has side effects only if the collection is of one of
    // the application's classes.
    return isArithmetic
            || isQuery(call)
            || pureTargetOf(call, isOnThis) != null
            || (!hasOwnCollections && (isListQuery || isBookkeeping))
        ? Effect.MAY_THROW
        : Effect.ANY;
  }

  private boolean isQuery(MethodInsnNode call) {
    Method callee = hierarchy.resolve(call);
    return callee != null && QUERIES.contains(callee.owner().name + "." + call.name);
  }

  /** The only method that the call can run, if that is pure and has no loop. Otherwise null. */
  private MethodNode pureTargetOf(MethodInsnNode call, boolean isOnThis) {
    Method declared = hierarchy.resolve(call);
    List<Method> targets = hierarchy.targets(call);
    boolean mayTransfer =
        call.getOpcode() != INVOKESTATIC && !isOnThis && hierarchy.mayBeEntity(call.owner);
    if (targets.size() != 1 || mayTransfer || mayRunTheJdk(call, declared)) {
      return null;
    }
    Method callee = targets.getFirst();
    // While a method is being examined it counts as impure, which ends a recursion.
    if (purity.putIfAbsent(callee.node(), false) == null) {
      purity.put(callee.node(), isPure(callee));
    }
    return purity.get(callee.node()) ? callee.node() : null;
  }

  /** A class may implement the application's interface with a method that it has from the JDK. */
  private boolean mayRunTheJdk(MethodInsnNode call, Method declared) {
    return !application.contains(declared.owner().name)
        || (call.getOpcode() == INVOKEINTERFACE
            && hierarchy.concreteSubtypes(call.owner).stream()
                .map(type -> hierarchy.select(type.name, declared))
                .anyMatch(method -> method == null || !application.contains(method.owner().name)));
  }

  /** Only a record's constructor may write, since Java lets it set none but its own fields. */
  private boolean isPure(Method method) {
    InsnList code = method.node().instructions;
    boolean makesRecord =
        method.isConstructor() && "java/lang/Record".equals(method.owner().superName);
    for (AbstractInsnNode each : code) {
      boolean loops =
          each instanceof JumpInsnNode jump && code.indexOf(jump.label) < code.indexOf(jump);
      boolean setsComponent =
          makesRecord
              && each instanceof FieldInsnNode field
              && field.getOpcode() == PUTFIELD
              && field.owner.equals(method.owner().name);
      if (loops
          || !(Instructions.isReturn(each) || setsComponent || of(each, false) != Effect.ANY)) {
        return false;
      }
    }
    return code.size() > 0 && method.node().tryCatchBlocks.isEmpty();
  }

  private static boolean takesPlainValues(String descriptor) {
    return Arrays.stream(Type.getArgumentTypes(descriptor)).allMatch(Types::isPlainValue);
  }
}
