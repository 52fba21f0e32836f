package baton.compiler.fuse;

import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.CHECKCAST;

import baton.abi.run.Entities;
import baton.compiler.application.Application;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.code.Types;
import baton.compiler.remote.RemoteCalls;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Finds methods that end in {@code return Entity.get(...)}, and makes copies that skip the check.
 */
final class LookupHelpers {
  private static final String UNCHECKED = "$unchecked";

  private final Application application;
  private final Set<Method> helpers = new HashSet<>();
  private final Set<Method> copied = new HashSet<>();

  LookupHelpers(Application application) {
    this.application = application;
    application.methods().stream().filter(this::isHelper).forEach(helpers::add);
  }

  static boolean isGet(AbstractInsnNode instruction) {
    return instruction instanceof MethodInsnNode call
        && RemoteCalls.isLookup(call)
        && call.name.equals("get")
        && call.getNext().getOpcode() == CHECKCAST;
  }

  /** The instruction that leaves what was found on the stack, with its own class. */
  static AbstractInsnNode endOf(MethodInsnNode lookup) {
    return isGet(lookup) ? lookup.getNext() : lookup;
  }

  private boolean isHelper(Method method) {
    List<InsnNode> returns = returnsOf(method.node());
    return method.is(ACC_PRIVATE | ACC_STATIC)
        && Types.isEntity(Type.getReturnType(method.node().desc), application.hierarchy())
        && method.node().tryCatchBlocks.isEmpty()
        && !returns.isEmpty()
        && returns.stream()
            .allMatch(
                exit -> exit.getPrevious() != null && isGet(exit.getPrevious().getPrevious()));
  }

  private static List<InsnNode> returnsOf(MethodNode method) {
    return Instructions.of(method, InsnNode.class).stream()
        .filter(instruction -> instruction.getOpcode() == ARETURN)
        .toList();
  }

  boolean contains(Method method) {
    return helpers.contains(method);
  }

  boolean isCalledBy(MethodInsnNode call) {
    return helpers.contains(target(call));
  }

  /** Points a call of a helper at its unchecked copy. */
  void uncheck(MethodInsnNode call) {
    Method helper = target(call);
    if (copied.add(helper)) {
      MethodNode original = helper.node();
      Map<LabelNode, LabelNode> labels = Instructions.newLabels(original);
      Code code = new Code();
      original.instructions.forEach(instruction -> code.add(instruction.clone(labels)));
      MethodNode copy =
          code.define(
              helper.owner(),
              original.access | ACC_SYNTHETIC,
              original.name + UNCHECKED,
              original.desc);
      for (InsnNode exit : returnsOf(copy)) {
        Code unchecked = new Code().call(Entities.class, "unchecked");
        Instructions.replace(copy, exit.getPrevious().getPrevious(), unchecked);
      }
    }
    call.name += UNCHECKED;
  }

  private Method target(MethodInsnNode call) {
    return application.contains(call.owner) ? application.hierarchy().resolve(call) : null;
  }
}
