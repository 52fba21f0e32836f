package baton.compiler.jdk;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;

import baton.abi.codec.FunctionCaptures;
import baton.abi.meter.Meter;
import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.code.Types;
import java.util.regex.Pattern;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/** Tells {@link FunctionCaptures} what each function or collector of the JDK's is made from. */
public final class NoteCaptures {
  private static final Pattern HIDES_PARTS =
      Pattern.compile(
          "java/util/(function/.*|Comparator|stream/(Collector|Gatherer).*)"
              + "|java/time/(Clock|InstantSource|temporal/TemporalAdjuster)");

  private NoteCaptures() {}

  public static void run(Application application) {
    for (Method method : application.methods()) {
      int firstSlot = Instructions.freeSlot(method.node());
      for (MethodInsnNode call : Instructions.calls(method.node())) {
        if (hidesParts(call, application.hierarchy())) {
          note(method.node(), call, firstSlot);
        }
      }
    }
  }

  private static boolean hidesParts(MethodInsnNode call, Hierarchy hierarchy) {
    if (call.owner.startsWith("baton/abi/charges/")) {
      // A charge may return a wrapper around such a function, typed as Object, so the cast after it
      // tells.
      return call.getNext() instanceof TypeInsnNode cast
          && cast.getOpcode() == CHECKCAST
          && HIDES_PARTS.matcher(cast.desc).matches();
    }
    return HIDES_PARTS.matcher(Type.getReturnType(call.desc).getInternalName()).matches()
        && hierarchy.resolve(call) instanceof Method target
        && target.owner().name.startsWith("java/")
        && !target.is(ACC_ABSTRACT);
  }

  private static void note(MethodNode method, MethodInsnNode call, int firstSlot) {
    Type[] operands = Type.getArgumentTypes(call.desc);
    if (call.getOpcode() != INVOKESTATIC) {
      operands = Types.prepend(Code.OBJECT, operands);
    }
    Code before = new Code().storeAll(operands, firstSlot).loadAll(operands, firstSlot);
    Code after = new Code().op(DUP, ACONST_NULL).call(FunctionCaptures.class, "note");
    for (int i = 0; i < operands.length; i++) {
      if (Types.isReference(operands[i]) && !operands[i].equals(Type.getType(Meter.class))) {
        after.op(DUP).load(Code.OBJECT, firstSlot + Code.slotOf(operands, i));
        after.call(FunctionCaptures.class, "note");
      } else if (operands[i].equals(Type.INT_TYPE)) {
        // None of these methods takes another primitive.
        after.op(DUP).load(Type.INT_TYPE, firstSlot + Code.slotOf(operands, i));
        after.add(
            new MethodInsnNode(
                INVOKESTATIC, "java/lang/Integer", "valueOf", "(I)Ljava/lang/Integer;"));
        after.call(FunctionCaptures.class, "note");
      }
    }
    method.instructions.insertBefore(call, before.instructions());
    method.instructions.insert(call, after.instructions());
  }
}
