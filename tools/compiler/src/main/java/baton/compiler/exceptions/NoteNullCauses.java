package baton.compiler.exceptions;

import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.DUP2;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.NEW;

import baton.abi.codec.NullCauses;
import baton.abi.jdk.Exceptions;
import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import java.util.Arrays;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Tells {@link NullCauses} whenever the JDK gives an exception its cause. Only {@code initCause}
 * can tell a null cause from none, so a program that never calls it is left alone.
 */
public final class NoteNullCauses {
  private static final String INIT_CAUSE = "initCause";

  private final Application application;
  private final Hierarchy hierarchy;

  private NoteNullCauses(Application application) {
    this.application = application;
    hierarchy = application.hierarchy();
  }

  public static void note(Application application) {
    if (application.methods().stream()
        .flatMap(method -> Instructions.calls(method.node()).stream())
        .anyMatch(call -> call.name.equals(INIT_CAUSE))) {
      NoteNullCauses pass = new NoteNullCauses(application);
      application.methods().forEach(method -> pass.note(method.node()));
    }
  }

  private void note(MethodNode method) {
    int unconstructed = 0;
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      unconstructed += instruction.getOpcode() == NEW ? 1 : 0;
      if (instruction instanceof MethodInsnNode call) {
        boolean constructs = call.name.equals("<init>");
        boolean constructsThis = constructs && unconstructed == 0;
        unconstructed -= constructs && !constructsThis ? 1 : 0;
        if (givesCause(call)) {
          Code code = constructsThis ? new Code().self() : new Code().op(DUP);
          method.instructions.insert(
              call, code.call(NullCauses.class, "causeGiven").instructions());
        } else if (reachesTheJdk(call)) {
          Code code = new Code().op(DUP2).call(Exceptions.class, "beforeInitCause");
          method.instructions.insertBefore(call, code.instructions());
        }
      }
    }
  }

  private boolean givesCause(MethodInsnNode call) {
    if (!isThrowable(call.owner)) {
      return false;
    } else if (call.name.equals("<init>")) {
      return !application.contains(call.owner)
          && Arrays.stream(Type.getArgumentTypes(call.desc))
              .anyMatch(
                  type -> type.getSort() == Type.OBJECT && isThrowable(type.getInternalName()));
    }
    return reachesTheJdk(call)
        && (call.getOpcode() == INVOKESPECIAL || hierarchy.targets(call).isEmpty());
  }

  /** Whether this is the JDK's {@code initCause}, unless the receiver's class overrides it. */
  private boolean reachesTheJdk(MethodInsnNode call) {
    return call.name.equals(INIT_CAUSE)
        && isThrowable(call.owner)
        && hierarchy.resolve(call) instanceof Method target
        && !application.contains(target.owner().name);
  }

  private boolean isThrowable(String type) {
    return hierarchy.isSubtype(type, "java/lang/Throwable");
  }
}
