package baton.compiler.jdk;

import static org.objectweb.asm.Opcodes.*;

import baton.abi.util.Hashes;
import baton.compiler.application.Application;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.code.Types;
import java.util.Arrays;
import java.util.List;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Writes out the {@code hashCode} and {@code equals} that javac leaves to the JDK, whose own would
 * use the identity of enum constants and arrays.
 */
public final class RecordMethods {
  private static final int ACCESS = ACC_PRIVATE | ACC_STATIC | ACC_SYNTHETIC;

  private RecordMethods() {}

  public static void expand(Application application) {
    for (Method method : application.methods()) {
      for (var site : Instructions.of(method.node(), InvokeDynamicInsnNode.class)) {
        if (site.bsm.getOwner().equals("java/lang/runtime/ObjectMethods")
            && !site.name.equals("toString")) {
          expand(method, site);
        }
      }
    }
  }

  private static void expand(Method method, InvokeDynamicInsnNode site) {
    ClassNode record = method.owner();
    List<Handle> components = Arrays.stream(site.bsmArgs).skip(2).map(Handle.class::cast).toList();
    String name = "baton$" + site.name;
    if (record.methods.stream().noneMatch(each -> each.name.equals(name))) {
      Code code = site.name.equals("equals") ? equality(record, components) : hash(components);
      code.define(record, ACCESS, name, site.desc);
    }
    Instructions.replace(
        method.node(), site, new Code().invoke(INVOKESTATIC, record, name, site.desc));
  }

  private static Code hash(List<Handle> components) {
    Code code = new Code().push(0);
    for (Handle component : components) {
      Type type = Type.getType(component.getDesc());
      get(code.push(31).op(IMUL).self(), component);
      if (Types.isReference(type)) {
        code.call(Hashes.class, "of");
      } else {
        code.add(ofBox(type, "hashCode", "(" + type + ")I"));
      }
      code.op(IADD);
    }
    return code.op(IRETURN);
  }

  /** Like the JDK's, it compares the last component first. */
  private static Code equality(ClassNode record, List<Handle> components) {
    LabelNode different = new LabelNode();
    Code code = new Code().load(Code.OBJECT, 1).add(new TypeInsnNode(INSTANCEOF, record.name));
    code.jump(IFEQ, different);
    for (Handle component : components.reversed()) {
      Type type = Type.getType(component.getDesc());
      get(code.self(), component);
      get(code.load(Code.OBJECT, 1).cast(Types.of(record)), component);
      if (Types.isReference(type)) {
        code.call(Hashes.class, "equal").jump(IFEQ, different);
      } else {
        code.add(ofBox(type, "compare", "(" + type + type + ")I")).jump(IFNE, different);
      }
    }
    return code.op(ICONST_1, IRETURN).add(different).op(ICONST_0, IRETURN);
  }

  private static void get(Code code, Handle field) {
    code.field(GETFIELD, field.getOwner(), field.getName(), Type.getType(field.getDesc()));
  }

  private static MethodInsnNode ofBox(Type primitive, String name, String descriptor) {
    return new MethodInsnNode(
        INVOKESTATIC, Types.boxOf(primitive).getInternalName(), name, descriptor);
  }
}
