package baton.compiler.lower;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.RETURN;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.code.MethodFlow;
import java.util.List;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Turns {@code other.field} on an entity into a call of a generated accessor, since the entity may
 * be on another worker. It is left alone if {@code other} is certainly {@code this}.
 */
public final class LowerFieldAccess {
  private LowerFieldAccess() {}

  public static void run(Application application) {
    Hierarchy hierarchy = application.hierarchy();
    for (Method method : application.methods()) {
      List<FieldInsnNode> accesses =
          Instructions.of(method.node(), FieldInsnNode.class).stream()
              .filter(access -> access.getOpcode() == GETFIELD || access.getOpcode() == PUTFIELD)
              .filter(access -> hierarchy.isEntity(access.owner))
              .toList();
      MethodFlow flow = accesses.isEmpty() ? null : new MethodFlow(method, hierarchy);
      for (FieldInsnNode access : accesses) {
        boolean writes = access.getOpcode() == PUTFIELD;
        if (!flow.operand(access, writes ? 1 : 0).isThis()) {
          Field field = hierarchy.resolve(access);
          MethodNode accessor = accessor(field, writes, hierarchy);
          Code call = new Code().invoke(INVOKEVIRTUAL, field.owner(), accessor.name, accessor.desc);
          Instructions.replace(method.node(), access, call);
        }
      }
    }
  }

  private static MethodNode accessor(Field field, boolean writes, Hierarchy hierarchy) {
    ClassNode owner = field.owner();
    // The accessor's name has the class's depth in it. A subclass may hide the field with one of
    // the same name, and its accessor must not override this one.
    int level = hierarchy.superclasses(owner.name).size();
    String name = field.node().name + (writes ? "$set" : "$get") + level;
    for (MethodNode existing : owner.methods) {
      if (existing.name.equals(name)) {
        return existing;
      }
    }
    Type type = Type.getType(field.node().desc);
    Code code = new Code().self();
    if (writes) {
      code.load(type, 1).field(PUTFIELD, owner.name, field.node().name, type).op(RETURN);
    } else {
      code.field(GETFIELD, owner.name, field.node().name, type).returnValue(type);
    }
    String descriptor = writes ? "(" + type + ")V" : "()" + type;
    return code.define(owner, ACC_PUBLIC | ACC_FINAL | ACC_SYNTHETIC, name, descriptor);
  }
}
