package baton.compiler.meter;

import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GOTO;

import baton.compiler.application.Application;
import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;

/**
 * Runs the passes that make code pay for its work. It comes after lambdas have become classes, so
 * that every call into the JDK is an ordinary instruction, and before anything renames those calls.
 */
public final class Meters {
  private static final int LONG_INITIALISER = 2_000;
  private static final Charge RETURNED_TEXT = Charge.named("Text.returned", 1);

  /** The methods that the JDK calls to print an object. */
  private static final Set<String> DESCRIBES_ITS_OBJECT =
      Set.of(
          "toString()Ljava/lang/String;",
          "getMessage()Ljava/lang/String;",
          "getLocalizedMessage()Ljava/lang/String;");

  private final Application application;
  private final AllocationMeter allocations;
  private final CallMeter calls;

  private Meters(Application application) {
    this.application = application;
    this.allocations = new AllocationMeter(application.hierarchy());
    this.calls = new CallMeter(application);
  }

  public static void insert(Application application) {
    Meters meters = new Meters(application);
    application.methods().stream()
        .filter(method -> method.node().instructions.size() > 0)
        .forEach(meters::meter);
  }

  private void meter(Method method) {
    MethodNode code = method.node();
    boolean paysOnEntry = paysOnEntry(method);
    LengthMeter.insert(code);
    LoopTails.copy(code);
    LoopMeter.insert(code);
    // An initialiser that spells out a table may be too near the JVM's limit to take the charges.
    boolean isLongTable =
        method.isStaticInitialiser()
            && code.instructions.size() > LONG_INITIALISER
            && Instructions.of(code, JumpInsnNode.class).isEmpty();
    int firstScratchSlot = code.maxLocals;
    for (AbstractInsnNode instruction : code.instructions.toArray()) {
      MeteredInstruction site = new MeteredInstruction(code, instruction, firstScratchSlot);
      switch (instruction) {
        case MethodInsnNode call -> calls.meter(site, call);
        case InvokeDynamicInsnNode call -> calls.meter(site, call);
        default -> {
          if (!isLongTable) {
            allocations.meter(site, instruction);
          }
        }
      }
    }
    if (!method.isStatic() && DESCRIBES_ITS_OBJECT.contains(code.name + code.desc)) {
      chargeReturnedText(code);
    }
    guardHandlers(code);
    if (paysOnEntry) {
      code.instructions.insert(Charge.FLOW_ENTER_METHOD.call());
    }
    code.maxStack += Charge.MOST_STACK_SLOTS;
  }

  private static void chargeReturnedText(MethodNode code) {
    for (AbstractInsnNode instruction : code.instructions.toArray()) {
      if (instruction.getOpcode() == ARETURN) {
        code.instructions.insertBefore(instruction, new InsnNode(DUP));
        code.instructions.insertBefore(instruction, RETURNED_TEXT.call());
      }
    }
  }

  /**
   * Whether the method is charged for each call. Those that call the application, or that the JDK
   * may call, are enough: no recursion can avoid them all, except through constructors, which are
   * charged for their objects.
   */
  private boolean paysOnEntry(Method method) {
    if (method.node().name.startsWith("<")) {
      return false;
    }
    for (AbstractInsnNode instruction : method.node().instructions) {
      if (instruction instanceof MethodInsnNode call
          && application.contains(call.owner)
          && !call.name.equals("<init>")) {
        return true;
      }
    }
    return application.hierarchy().isCallback(method);
  }

  /**
   * Puts a check before each handler, so that the application cannot catch an abort. The checks go
   * after all the method's code, because javac lets a finally block's range cover its own handler,
   * and a check in that range would catch its own throw.
   */
  private static void guardHandlers(MethodNode code) {
    Map<LabelNode, LabelNode> guards = new HashMap<>();
    for (TryCatchBlockNode block : code.tryCatchBlocks) {
      block.handler = guards.computeIfAbsent(block.handler, handler -> guard(code, handler));
    }
  }

  private static LabelNode guard(MethodNode code, LabelNode handler) {
    LabelNode start = new LabelNode();
    InsnList guard = code.instructions;
    guard.add(start);
    guard.add(new InsnNode(DUP));
    guard.add(Charge.FLOW_CAUGHT.call());
    guard.add(new JumpInsnNode(GOTO, handler));
    return start;
  }
}
