package baton.conformance.steps;

import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.abi.run.Frame;
import baton.steps.run.Programs;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Frames are made only for remote calls. A fault in making one would spare the same request on
 * another placement, so it must stop the worker, and become neither a reply nor a caught exception.
 */
class FailedSuspensionTest {
  /** Nothing in Baton knows this error. */
  public static final class Planted extends Error {}

  private static final byte[] JAR =
      WorkerPerEntity.compile(
          """
          public class Counter extends Entity {
            Counter(String key) { super(key); }
            @Workflow public static int plain() { return Entity.find(Counter.class, "a").isEmpty() ? 1 : 2; }
            @Workflow public static int guarded() {
              try {
                return Entity.find(Counter.class, "a").isEmpty() ? 1 : 2;
              } catch (Throwable e) {
                return -1;
              }
            }
          }
          """);

  @ParameterizedTest
  @ValueSource(strings = {"Counter.plain []", "Counter.guarded []"})
  void anErrorWhileSuspendingStopsTheWorker(String call) throws IOException {
    assertThat(new WorkerPerEntity(Programs.load(JAR)).run(call).json()).isEqualTo("1");

    WorkerPerEntity broken = new WorkerPerEntity(Programs.load(withFramesThatCannotBeMade(JAR)));

    assertThatThrownBy(() -> broken.start(call))
        .isInstanceOf(IllegalStateException.class)
        .hasMessage("the worker failed during a visit")
        .hasCauseInstanceOf(Planted.class);
  }

  private static byte[] withFramesThatCannotBeMade(byte[] jar) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipInputStream in = new ZipInputStream(new ByteArrayInputStream(jar));
        ZipOutputStream out = new ZipOutputStream(bytes)) {
      for (ZipEntry entry = in.getNextEntry(); entry != null; entry = in.getNextEntry()) {
        out.putNextEntry(new ZipEntry(entry.getName()));
        byte[] content = in.readAllBytes();
        out.write(entry.getName().endsWith(".class") ? brokenIfFrame(content) : content);
      }
    }
    return bytes.toByteArray();
  }

  private static byte[] brokenIfFrame(byte[] classFile) {
    ClassModel model = ClassFile.of().parse(classFile);
    if (!model.superclass().orElseThrow().asSymbol().equals(ClassDesc.of(Frame.class.getName()))) {
      return classFile;
    }
    ClassTransform addInitialiser =
        ClassTransform.endHandler(
            type ->
                type.withMethodBody(
                    CLASS_INIT_NAME,
                    MTD_void,
                    ClassFile.ACC_STATIC,
                    FailedSuspensionTest::throwPlanted));
    return ClassFile.of().transformClass(model, addInitialiser);
  }

  private static void throwPlanted(CodeBuilder code) {
    ClassDesc planted = ClassDesc.of(Planted.class.getName());
    code.new_(planted).dup().invokespecial(planted, INIT_NAME, MTD_void).athrow();
  }
}
