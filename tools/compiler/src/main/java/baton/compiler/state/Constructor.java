package baton.compiler.state;

import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.ISTORE;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import baton.compiler.code.MethodFlow;
import baton.compiler.code.Types;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * One constructor, and its statements of the form {@code this.field = value}. {@code field++} is
 * none.
 */
final class Constructor {
  /**
   * @param start the instruction that loads {@code this}
   * @param value the instructions between that and the write, without labels and line numbers
   * @param variables the slots that those read, but for their own temporaries
   */
  record Assignment(
      Field field,
      AbstractInsnNode start,
      List<AbstractInsnNode> value,
      FieldInsnNode write,
      Set<Integer> variables) {}

  final Method method;
  final MethodFlow flow;
  final List<Assignment> assignments = new ArrayList<>();

  /** Its call of {@code this(...)} or {@code super(...)}. Null if it only throws. */
  final MethodInsnNode firstCall;

  Constructor(Method method, Hierarchy hierarchy) {
    this.method = method;
    flow = new MethodFlow(method, hierarchy);
    firstCall =
        Instructions.calls(method.node()).stream()
            .filter(call -> call.name.equals("<init>") && flow.receiver(call).isThis())
            .findFirst()
            .orElse(null);
    for (FieldInsnNode write : Instructions.of(method.node(), FieldInsnNode.class)) {
      if (write.getOpcode() == PUTFIELD && stackBefore(write) == 2) {
        addIfAssignment(hierarchy.resolve(write), write);
      }
    }
  }

  static List<Constructor> allOf(ClassNode type, Hierarchy hierarchy) {
    return type.methods.stream()
        .filter(node -> node.name.equals("<init>"))
        .map(node -> new Constructor(new Method(type, node), hierarchy))
        .toList();
  }

  /** Whether code that reads the field can change what it holds. */
  static boolean isMutable(Field field, Hierarchy hierarchy) {
    Type type = Type.getType(field.node().desc);
    return !Types.isPlainValue(type) && !Types.isAlwaysValue(type, hierarchy);
  }

  /** Whether it calls the superclass's constructor, and so holds the initialisers. */
  boolean isRoot() {
    return firstCall != null && !firstCall.owner.equals(method.owner().name);
  }

  /** It is -1 in dead code. */
  int stackBefore(AbstractInsnNode instruction) {
    return flow.before(instruction) == null ? -1 : flow.before(instruction).getStackSize();
  }

  private void addIfAssignment(Field field, FieldInsnNode write) {
    List<AbstractInsnNode> value = new ArrayList<>();
    AbstractInsnNode start = write.getPrevious();
    for (; start != null && stackBefore(start) != 0; start = start.getPrevious()) {
      if (start.getOpcode() >= 0) {
        value.add(start);
      }
    }
    if (field != null
        && start instanceof VarInsnNode load
        && load.getOpcode() == ALOAD
        && load.var == 0
        && !value.isEmpty()
        && value.getLast().getOpcode() != DUP
        && value.stream()
            .noneMatch(
                each ->
                    each instanceof IincInsnNode
                        || (each instanceof VarInsnNode store
                            && store.getOpcode() >= ISTORE
                            && isReadAfter(write, store.var)))) {
      assignments.add(
          new Assignment(field, start, value.reversed(), write, variablesOf(value.reversed())));
    }
  }

  /** The slots that the code reads before it has written them. */
  static Set<Integer> variablesOf(List<AbstractInsnNode> code) {
    Set<Integer> variables = new HashSet<>();
    Set<Integer> temporaries = new HashSet<>();
    for (AbstractInsnNode each : code) {
      if (each instanceof VarInsnNode access && !temporaries.contains(access.var)) {
        (access.getOpcode() >= ISTORE ? temporaries : variables).add(access.var);
      }
    }
    return variables;
  }

  private static boolean isReadAfter(AbstractInsnNode instruction, int slot) {
    for (AbstractInsnNode next = instruction; next != null; next = next.getNext()) {
      if (next instanceof VarInsnNode access && access.var == slot) {
        return access.getOpcode() < ISTORE;
      }
    }
    return false;
  }

  /** Whether control passes that place exactly once: no jump, handler or return gets round it. */
  boolean alwaysPasses(AbstractInsnNode instruction) {
    int place = flow.indexOf(instruction);
    return IntStream.range(0, flow.instructions().size())
        .allMatch(
            from ->
                !(from < place && Instructions.isReturn(flow.instructions().get(from)))
                    && flow.targets(from).stream()
                        .allMatch(to -> from < place ? to <= place : to > place));
  }
}
