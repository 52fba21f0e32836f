package baton.compiler.values;

import static org.objectweb.asm.Opcodes.*;

import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import baton.compiler.code.MethodFlow;
import baton.compiler.code.ReachingDefinitions;
import baton.compiler.code.Slot;
import baton.compiler.code.Types;
import baton.compiler.liveness.Liveness;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.analysis.Frame;

/**
 * An alias analysis of one method. It groups the method's mutable values into regions, so that
 * nothing in one region can reach anything in another. Values that are ever operands of one
 * instruction share a region. Whether the entity's state can reach a value is not asked here, since
 * the runtime knows that exactly.
 */
final class Regions {
  /** The JDK's methods whose result is a new array or collection that nothing else refers to. */
  private static final Set<String> MAKERS =
      Set.of("clone", "copyOf", "copyOfRange", "split", "toCharArray", "getBytes", "noneOf");

  /** The JDK's static methods that use their first argument and keep no hold on it. */
  private static final Set<String> USERS =
      Set.of("sort", "fill", "reverse", "shuffle", "swap", "addAll", "setAll");

  private final Hierarchy hierarchy;
  private final MethodFlow flow;
  private final ReachingDefinitions origins;
  private final Liveness liveness;
  private final Map<AbstractInsnNode, AbstractInsnNode> parents = new IdentityHashMap<>();
  private final AbstractInsnNode unknown = new InsnNode(NOP);
  private final AbstractInsnNode state = new InsnNode(NOP);

  /**
   * For each instruction that makes a value, the instructions that may have stored a reference to
   * that very object.
   */
  private final Map<AbstractInsnNode, Set<AbstractInsnNode>> keepers = new IdentityHashMap<>();

  /** With {@code parametersMayAlias}, all the parameters are put in one region. */
  Regions(Method method, Hierarchy hierarchy, boolean parametersMayAlias) {
    this.hierarchy = hierarchy;
    flow = new MethodFlow(method, hierarchy);
    origins = new ReachingDefinitions(method, true);
    liveness = Liveness.ofLocals(flow);
    join(origins.caught, unknown);
    if (parametersMayAlias) {
      AbstractInsnNode all = new InsnNode(NOP);
      origins.parameters().values().forEach(parameter -> join(parameter, all));
    }
    flow.instructions().stream().filter(each -> flow.before(each) != null).forEach(this::connect);
  }

  MethodFlow flow() {
    return flow;
  }

  boolean isMutable(AbstractInsnNode instruction, int depth) {
    return isMutable(flow.operand(instruction, depth));
  }

  /** Whether nothing that the method uses after the call can reach any part of that operand. */
  boolean isDeadAfter(MethodInsnNode call, int depth) {
    Set<AbstractInsnNode> regions = regionsOf(origins.ofOperand(call, depth));
    Set<AbstractInsnNode> live = liveAfter(call);
    // An exception may hold whatever was passed to the call that threw it.
    return !regions.contains(regionOf(unknown))
        && !regionsOf(live).contains(regionOf(origins.caught))
        && regionsOf(live).stream().noneMatch(regions::contains);
  }

  /** Whether the operand may share anything with the method's parameters. */
  boolean meetsParameters(MethodInsnNode call, int depth) {
    Set<AbstractInsnNode> regions = regionsOf(origins.ofOperand(call, depth));
    return origins.parameters().values().stream().map(this::regionOf).anyMatch(regions::contains);
  }

  /** Whether the operand is a new array or collection, to which only the call has a reference. */
  boolean isNewAndUnshared(MethodInsnNode call, int depth) {
    Set<AbstractInsnNode> live = liveAfter(call);
    return origins.ofOperand(call, depth).stream()
        .allMatch(
            origin ->
                makesContainer(origin)
                    && !live.contains(origin)
                    && Set.of(call).containsAll(keepers.getOrDefault(origin, Set.of())));
  }

  private Set<AbstractInsnNode> liveAfter(MethodInsnNode call) {
    Set<AbstractInsnNode> live = new HashSet<>();
    Frame<Slot> frame = flow.before(call);
    BitSet slots = liveness.after(call);
    slots.stream()
        .filter(slot -> isMutable(frame.getLocal(slot)))
        .forEach(slot -> live.addAll(origins.ofLocal(call, slot)));
    for (int depth = operandCount(call); depth < frame.getStackSize(); depth++) {
      if (isMutable(call, depth)) {
        live.addAll(origins.ofOperand(call, depth));
      }
    }
    return live;
  }

  private void connect(AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call && isMeter(call)) {
      return;
    }
    List<AbstractInsnNode> members = new ArrayList<>();
    int count = operandCount(instruction);
    for (int depth = 0; depth < count; depth++) {
      if (isMutable(instruction, depth)) {
        for (AbstractInsnNode origin : origins.ofOperand(instruction, depth)) {
          members.add(origin);
          if (mayKeep(instruction, depth == count - 1)) {
            keepers.computeIfAbsent(origin, _ -> new HashSet<>()).add(instruction);
          }
        }
      }
    }
    members.forEach(member -> join(member, instruction));
    // An object may be put into the entity's state and taken out again before the runtime has
    // marked it as stored, so this must track it.
    for (int depth = 0; depth < count; depth++) {
      if (flow.operand(instruction, depth).isThis() && !isMutable(instruction, depth)) {
        join(instruction, state);
      }
    }
  }

  private static boolean isMeter(MethodInsnNode call) {
    return call.owner.startsWith("baton/abi/charges/")
        && !Types.isReference(Type.getReturnType(call.desc));
  }

  private static boolean mayKeep(AbstractInsnNode instruction, boolean isFirstOperand) {
    if (!(instruction instanceof MethodInsnNode call)) {
      return !isFirstOperand
          || (instruction.getOpcode() != AALOAD && instruction.getOpcode() != AASTORE);
    }
    Type result = Type.getReturnType(call.desc);
    boolean givesNoView =
        Types.isScalar(result) || result.getInternalName().equals(Hierarchy.OBJECT);
    boolean onlyUses =
        call.getOpcode() == INVOKESTATIC
            ? call.name.equals("arraycopy") || (isFirstOperand && USERS.contains(call.name))
            : isFirstOperand;
    return !(call.owner.startsWith("java/") && givesNoView && onlyUses);
  }

  private boolean makesContainer(AbstractInsnNode origin) {
    return switch (origin.getOpcode()) {
      case NEWARRAY, ANEWARRAY -> true;
      case NEW -> ((TypeInsnNode) origin).desc.startsWith("java/");
      default ->
          origin instanceof MethodInsnNode call
              && (call.owner.startsWith("[")
                  || (call.owner.startsWith("java/")
                      && !hierarchy.isInterface(call.owner)
                      && !call.owner.equals(Hierarchy.OBJECT)
                      && MAKERS.contains(call.name)));
    };
  }

  private static int operandCount(AbstractInsnNode instruction) {
    return switch (instruction) {
      case MethodInsnNode call -> Instructions.operandCount(call);
      case InvokeDynamicInsnNode call ->
          Types.isScalar(Type.getReturnType(call.desc)) ? 0 : Type.getArgumentCount(call.desc);
      default ->
          switch (instruction.getOpcode()) {
            case GETFIELD, PUTSTATIC, ATHROW -> 1;
            case PUTFIELD, AALOAD -> 2;
            case AASTORE -> 3;
            default -> 0;
          };
    };
  }

  private boolean isMutable(Slot slot) {
    return slot.type() != null
        && !slot.isNull()
        && !Types.isAlwaysValue(slot.type(), hierarchy)
        && !slot.type().getInternalName().startsWith("baton/abi/")
        && !slot.type()
            .getInternalName()
            .matches("java/(time|math)/(?!Clock|InstantSource)[A-Za-z]*|java/lang/Class");
  }

  private Set<AbstractInsnNode> regionsOf(Set<AbstractInsnNode> members) {
    Set<AbstractInsnNode> regions = new HashSet<>();
    members.forEach(member -> regions.add(regionOf(member)));
    return regions;
  }

  private AbstractInsnNode regionOf(AbstractInsnNode member) {
    AbstractInsnNode root = member;
    while (parents.containsKey(root)) {
      root = parents.get(root);
    }
    if (root != member) {
      parents.put(member, root);
    }
    return root;
  }

  private void join(AbstractInsnNode first, AbstractInsnNode second) {
    if (regionOf(first) != regionOf(second)) {
      parents.put(regionOf(second), regionOf(first));
    }
  }
}
