package baton.compiler.jdk;

import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.INSTANCEOF;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;

import baton.abi.util.StandIns;
import java.util.Map;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.MethodRemapper;
import org.objectweb.asm.commons.SimpleRemapper;

/**
 * Replaces the JDK's abstract collection classes, such as {@code AbstractSet}, by their interfaces
 * wherever one is the type of a value. The stand-ins for sets and for LinkedList do not extend
 * those classes as the JDK's do, so the code would otherwise fail verification. That can happen
 * even where the source never names one, since it is the verifier's type for a variable that is a
 * HashSet on one path and a TreeSet on another. AbstractCollection goes too, since it is what such
 * a set and a list have in common.
 */
final class WidenSkeletons extends ClassRemapper {
  private static final Map<String, String> INTERFACES =
      Map.of(
          "java/util/AbstractCollection",
          "java/util/Collection",
          "java/util/AbstractSet",
          "java/util/Set",
          "java/util/AbstractSequentialList",
          "java/util/List");

  WidenSkeletons(ClassVisitor next) {
    super(next, new SimpleRemapper(ASM9, INTERFACES));
  }

  /** An application's class still extends what it did. */
  @Override
  public void visit(
      int version,
      int access,
      String name,
      String signature,
      String superName,
      String[] interfaces) {
    className = name;
    cv.visit(version, access, name, signature, superName, interfaces);
  }

  @Override
  protected MethodVisitor createMethodRemapper(MethodVisitor next) {
    return new MethodRemapper(next, remapper) {
      @Override
      public void visitMethodInsn(
          int opcode, String owner, String name, String descriptor, boolean isInterface) {
        if (!INTERFACES.containsKey(owner)) {
          super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
        } else if (opcode == INVOKESPECIAL) {
          next.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
        } else {
          super.visitMethodInsn(INVOKEINTERFACE, owner, name, descriptor, true);
        }
      }

      @Override
      public void visitTypeInsn(int opcode, String type) {
        if (opcode == INSTANCEOF && INTERFACES.containsKey(type)) {
          String test = "is" + type.substring(type.lastIndexOf('/') + 1);
          next.visitMethodInsn(
              INVOKESTATIC,
              Type.getInternalName(StandIns.class),
              test,
              "(Ljava/lang/Object;)Z",
              false);
        } else {
          super.visitTypeInsn(opcode, type);
        }
      }
    };
  }
}
