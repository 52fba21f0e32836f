package baton.compiler.runs;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.IASTORE;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.ICONST_1;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.SASTORE;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.application.OptIns;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.code.MethodFlow;
import baton.compiler.code.Types;
import baton.steps.calls.HiddenMembers;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Makes each method of a run that may write say so as it begins, which has the run's condition
 * tested again. All code that can change a run is called from one of its methods.
 *
 * <p>The journal could tell what was really written. But whether assigning an equal string is a
 * write depends on placement, and the timer that follows is part of the stored state. To say so for
 * nothing costs only a wake that finds nothing to do.
 */
public final class NoteChanges {
  private final Application application;
  private final Hierarchy hierarchy;
  private final Map<Method, Boolean> mayWrite = new HashMap<>();

  private NoteChanges(Application application) {
    this.application = application;
    hierarchy = application.hierarchy();
  }

  /**
   * Lambdas, default methods and other entities' uses of fields must be methods of the run by now.
   */
  public static void run(Application application) {
    NoteChanges pass = new NoteChanges(application);
    for (ClassNode type : pass.hierarchy.subtypes(OptIns.RUN)) {
      if (!type.name.equals(OptIns.RUN)) {
        type.methods.forEach(node -> pass.instrument(new Method(type, node)));
      }
    }
  }

  private void instrument(Method method) {
    MethodNode node = method.node();
    if (method.isConstructor()) {
      Arrays.stream(node.instructions.toArray())
          .filter(Instructions::isReturn)
          .forEach(exit -> node.instructions.insertBefore(exit, note(ICONST_0).instructions()));
    } else if (!method.is(ACC_STATIC | ACC_ABSTRACT) && !isBatonsOwn(method) && mayWrite(method)) {
      node.instructions.insert(note(ICONST_1).instructions());
    } else {
      return;
    }
    node.maxStack += 2;
  }

  private Code note(int countsBeforeStart) {
    return new RunCalls(hierarchy).add(new Code().self().op(countsBeforeStart), "batonNoteChange");
  }

  /** These see to the timer themselves. */
  private static boolean isBatonsOwn(Method method) {
    String name = method.node().name;
    return HiddenMembers.isWorkflow(name) || HiddenMembers.isRunRoute(name);
  }

  /** A method that leads back to itself counts as one that writes. */
  private boolean mayWrite(Method method) {
    if (mayWrite.putIfAbsent(method, true) == null) {
      MethodFlow flow = new MethodFlow(method, hierarchy);
      mayWrite.put(
          method, flow.instructions().stream().anyMatch(each -> mayWrite(each, method, flow)));
    }
    return mayWrite.get(method);
  }

  private boolean mayWrite(AbstractInsnNode instruction, Method method, MethodFlow flow) {
    int opcode = instruction.getOpcode();
    if (opcode == PUTFIELD) {
      return !(method.isConstructor() && flow.operand(instruction, 1).isThis());
    } else if (instruction instanceof InvokeDynamicInsnNode concatenation) {
      return !takesPlainValues(concatenation.desc);
    } else if (instruction instanceof MethodInsnNode call) {
      return mayWrite(call);
    }
    return opcode >= IASTORE && opcode <= SASTORE;
  }

  private boolean mayWrite(MethodInsnNode call) {
    if (!(hierarchy.resolve(call) instanceof Method callee)) {
      return true;
    } else if (callee.owner().name.equals(OptIns.RUN)) {
      return !List.of("waitingAt", "result", "batonNoteChange").contains(call.name);
    } else if (application.contains(callee.owner().name)) {
      return hierarchy.targets(call).stream().anyMatch(this::mayWrite);
    }
    boolean hasNoState =
        call.getOpcode() == INVOKESTATIC
            || callee.isConstructor()
            || callee.owner().name.equals(Hierarchy.ENTITY)
            || Types.isPlainValue(Type.getObjectType(call.owner));
    return !(hasNoState && takesPlainValues(call.desc));
  }

  private static boolean takesPlainValues(String descriptor) {
    return Arrays.stream(Type.getArgumentTypes(descriptor)).allMatch(Types::isPlainValue);
  }
}
