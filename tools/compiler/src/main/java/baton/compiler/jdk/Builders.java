package baton.compiler.jdk;

import static org.objectweb.asm.Opcodes.*;

import baton.abi.LoweredLambda;
import baton.compiler.application.Application;
import baton.compiler.code.Code;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Adapts calls on a {@code StringBuilder} to its stand-in. The JDK's class is final, so the
 * stand-in wraps one and does not extend it. Most applications use builders only as local
 * variables, and keep the JDK's.
 */
public final class Builders {
  static final String JDK = "java/lang/StringBuilder";
  static final String STAND_IN = RenameLibrary.STAND_INS + "StringBuilder";

  private static final Type JDK_TYPE = Type.getObjectType(JDK);
  private static final Set<String> APPENDS = Set.of("append", "appendCodePoint", "repeat");
  private static final Set<String> EDITS =
      Set.of("insert", "delete", "deleteCharAt", "replace", "reverse", "setLength", "setCharAt");

  private Builders() {}

  /** Whether a builder's type is named by a field, or by a method of an entity. */
  public static boolean areHeld(Application application) {
    for (ClassNode type : application.classes()) {
      boolean inField =
          !type.interfaces.contains(Type.getInternalName(LoweredLambda.class))
              && type.fields.stream()
                  .anyMatch(field -> (field.desc + field.signature).contains(JDK));
      boolean inMethod =
          application.hierarchy().isEntity(type.name)
              && type.methods.stream()
                  .filter(method -> (method.access & (ACC_STATIC | ACC_SYNTHETIC)) == 0)
                  .anyMatch(method -> (method.desc + method.signature).contains(JDK));
      if (inField || inMethod) {
        return true;
      }
    }
    return false;
  }

  /** The call has the JDK's descriptor, but stand-ins are on the stack. */
  static void unwrap(MethodNode method, MethodInsnNode call, int firstSlot) {
    Type[] parameters = Type.getArgumentTypes(call.desc);
    boolean onBuilder = call.owner.equals(STAND_IN);
    Code before = new Code().storeAll(parameters, firstSlot + 1);
    Code after = new Code();
    boolean changes = APPENDS.contains(call.name) || EDITS.contains(call.name);
    if (onBuilder && call.name.equals("<init>")) {
      before.allocate(JDK);
      after.construct(STAND_IN, JDK_TYPE);
    } else if (onBuilder && Set.of("equals", "hashCode", "getClass").contains(call.name)) {
      return;
    } else if (onBuilder) {
      before.op(DUP).store(Code.OBJECT, firstSlot);
      before.add(open(APPENDS.contains(call.name) ? "append" : changes ? "edit" : "read"));
    }
    for (int i = 0; i < parameters.length; i++) {
      before.load(parameters[i], firstSlot + 1 + Code.slotOf(parameters, i));
      if (parameters[i].equals(JDK_TYPE)) {
        // Only a matcher changes a builder that it is given.
        changes |= call.owner.equals("java/util/regex/Matcher");
        before.op(DUP).store(Code.OBJECT, firstSlot).add(open(changes ? "append" : "read"));
      }
    }
    if (changes) {
      finishChange(after, Type.getReturnType(call.desc).equals(JDK_TYPE), firstSlot);
    }
    call.owner = onBuilder ? JDK : call.owner;
    method.instructions.insertBefore(call, before.instructions());
    method.instructions.insert(call, after.instructions());
  }

  private static void finishChange(Code after, boolean givesBuilder, int builderSlot) {
    if (givesBuilder) {
      after.op(POP);
    }
    after.load(Code.OBJECT, builderSlot).call(baton.abi.util.StringBuilder.class, "changed");
    if (!givesBuilder) {
      after.op(POP);
    }
  }

  private static MethodInsnNode open(String name) {
    return new MethodInsnNode(INVOKEVIRTUAL, STAND_IN, name, "()" + JDK_TYPE);
  }
}
