package baton.compiler.jdk;

import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.DUP2;
import static org.objectweb.asm.Opcodes.INSTANCEOF;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.SWAP;

import baton.abi.JdkNames;
import baton.abi.jdk.Defaults;
import baton.abi.util.Views;
import baton.compiler.application.Application;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.code.MethodFlow;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Keeps the application from seeing that its collections are stand-ins, through a test of a type, a
 * cast or the printed name of a class. It must run before other passes add casts of their own.
 */
public final class HideStandIns {
  private static final Type CLASS = Type.getType(Class.class);
  private static final Set<String> DOUBTFUL =
      Views.DOUBTFUL_TYPES.stream()
          .map(type -> JdkNames.nameForPeople(type).replace('.', '/'))
          .collect(Collectors.toSet());

  private HideStandIns() {}

  public static void run(Application application) {
    for (Method method : application.methods()) {
      printClasses(method, application);
      MethodNode code = method.node();
      Instructions.of(code, TypeInsnNode.class).forEach(test -> guard(code, test));
      Instructions.of(code, InvokeDynamicInsnNode.class).forEach(choice -> guard(code, choice));
    }
  }

  private static void guard(MethodNode method, TypeInsnNode test) {
    if (!DOUBTFUL.contains(test.desc)) {
      return;
    }
    Type type = Type.getObjectType(test.desc);
    if (test.getOpcode() == INSTANCEOF) {
      Code code = new Code().constant(type).op(SWAP).call(Views.class, "isInstance");
      Instructions.replace(method, test, code);
    } else if (test.getOpcode() == CHECKCAST) {
      Code code = new Code().op(DUP).constant(type).call(Views.class, "beforeCast");
      method.instructions.insertBefore(test, code.instructions());
    }
    method.maxStack += 2;
  }

  /** The stack holds the value, and the case to start from. */
  private static void guard(MethodNode method, InvokeDynamicInsnNode choice) {
    for (Object label : choice.name.equals("typeSwitch") ? choice.bsmArgs : new Object[0]) {
      if (label instanceof Type type && DOUBTFUL.contains(type.getInternalName())) {
        Code code = new Code().op(DUP2, POP).constant(type).call(Views.class, "beforeSwitch");
        method.instructions.insertBefore(choice, code.instructions());
        method.maxStack += 2;
      }
    }
  }

  /**
   * Makes a {@code Class} that is visibly turned into text print the JDK's name. Where the compiler
   * cannot see that one is printed, the runtime aborts instead if it is a stand-in's.
   */
  private static void printClasses(Method method, Application application) {
    List<MethodInsnNode> calls =
        Instructions.calls(method.node()).stream().filter(HideStandIns::printsTop).toList();
    MethodFlow flow = calls.isEmpty() ? null : new MethodFlow(method, application.hierarchy());
    for (MethodInsnNode call :
        calls.stream()
            .filter(each -> flow.before(each) != null && CLASS.equals(flow.operand(each, 0).type()))
            .toList()) {
      Code text = new Code().call(Defaults.class, "textOf");
      method.node().instructions.insertBefore(call, text.instructions());
      call.owner = call.name.equals("toString") ? "java/lang/String" : call.owner;
    }
  }

  private static boolean printsTop(MethodInsnNode call) {
    return call.owner.equals(CLASS.getInternalName())
        ? call.name.equals("toString")
        : call.owner.startsWith("java/lang/String")
            && call.desc.startsWith("(Ljava/lang/Object;)")
            && (call.name.equals("valueOf") || call.name.equals("append"));
  }
}
