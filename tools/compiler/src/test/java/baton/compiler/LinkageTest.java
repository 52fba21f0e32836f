package baton.compiler;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.V25;

import baton.abi.jar.Linkage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;

/** A mistake in generated code must stop the compiler, and not wait for a remote call. */
class LinkageTest {
  @Test
  void findsAFieldOfAnotherTypeAndCodeThatDoesNotVerify() throws IOException {
    String list = "Ljava/util/ArrayList;";
    String text = "Ljava/lang/String;";
    Linkage.check(jar(list, list, list));

    assertThatThrownBy(() -> Linkage.check(jar(text, list, list)))
        .hasMessageContaining("Step.held");
    assertThatThrownBy(() -> Linkage.check(jar(list, list, text))).isInstanceOf(VerifyError.class);
  }

  private static byte[] jar(String declared, String read, String returned) throws IOException {
    ClassWriter type = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    type.visit(V25, 0, "Step", null, "java/lang/Object", null);
    type.visitField(ACC_STATIC, "held", declared, null, null);
    MethodVisitor code = type.visitMethod(ACC_STATIC, "resume", "()" + returned, null, null);
    code.visitFieldInsn(GETSTATIC, "Step", "held", read);
    code.visitInsn(ARETURN);
    code.visitMaxs(0, 0);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(bytes)) {
      zip.putNextEntry(new ZipEntry("Step.class"));
      zip.write(type.toByteArray());
    }
    return bytes.toByteArray();
  }
}
