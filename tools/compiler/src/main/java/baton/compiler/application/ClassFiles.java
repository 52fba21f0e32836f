package baton.compiler.application;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_INTERFACE;
import static org.objectweb.asm.Opcodes.ACC_SUPER;
import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.V1_8;

import baton.compiler.diagnostics.CompileFailed;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.JSRInlinerAdapter;
import org.objectweb.asm.commons.Remapper;
import org.objectweb.asm.tree.ClassNode;

/** Parses class files of any age into one form. */
final class ClassFiles {
  private static final int NEWEST_JAVA = 25;
  private static final int CLASS_VERSION_OF_JAVA_0 = 44;

  private ClassFiles() {}

  static String nameOf(String file, byte[] bytes) {
    if (bytes.length < 10 || ByteBuffer.wrap(bytes).getInt() != 0xCAFEBABE) {
      throw new CompileFailed(file + " is not a class file.");
    }
    int java = ByteBuffer.wrap(bytes).getChar(6) - CLASS_VERSION_OF_JAVA_0;
    if (java > NEWEST_JAVA) {
      throw new CompileFailed(
          "%s is for Java %d; compile it with --release %d.".formatted(file, java, NEWEST_JAVA));
    }
    try {
      return Objects.requireNonNull(new ClassReader(bytes).getClassName());
    } catch (RuntimeException _) {
      throw new CompileFailed(file + " is a damaged class file.");
    }
  }

  static ClassNode parse(byte[] classFile, Remapper names) {
    String name = "A class";
    try {
      ClassReader reader = new ClassReader(classFile);
      name = reader.getClassName();
      ClassNode node = new ClassNode();
      reader.accept(new Modernised(new ClassRemapper(node, names)), ClassReader.SKIP_FRAMES);
      return node;
    } catch (RuntimeException | StackOverflowError | OutOfMemoryError _) {
      throw new CompileFailed(name + " has a damaged class file.");
    }
  }

  /** Generated code needs Java 8's instructions, and that version has no subroutines. */
  private static final class Modernised extends ClassVisitor {
    private boolean isOld;

    Modernised(ClassVisitor next) {
      super(ASM9, next);
    }

    @Override
    public void visit(
        int version,
        int access,
        String name,
        String signature,
        String parent,
        String[] interfaces) {
      isOld = (version & 0xFFFF) < V1_8;
      boolean isInterface = (access & ACC_INTERFACE) != 0;
      int flags = isInterface ? (access | ACC_ABSTRACT) & ~ACC_SUPER : access;
      super.visit(isOld ? V1_8 : version, flags, name, signature, parent, interfaces);
    }

    @Override
    public MethodVisitor visitMethod(
        int access, String name, String descriptor, String signature, String[] exceptions) {
      MethodVisitor next = super.visitMethod(access, name, descriptor, signature, exceptions);
      return isOld
          ? new JSRInlinerAdapter(next, access, name, descriptor, signature, exceptions)
          : next;
    }
  }
}
