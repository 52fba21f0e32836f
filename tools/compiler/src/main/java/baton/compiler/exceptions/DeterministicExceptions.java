package baton.compiler.exceptions;

import baton.abi.run.JvmExceptions;
import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.TryCatchBlockNode;

/**
 * Passes whatever a handler catches through {@link JvmExceptions}, if it may be one of the JVM's
 * own exceptions, whose messages can differ between workers.
 */
public final class DeterministicExceptions {
  private static final List<String> UNSTEADY =
      List.of(
          "java/lang/NullPointerException",
          "java/lang/ClassCastException",
          "java/lang/ArrayStoreException",
          "java/util/IllegalFormatConversionException",
          "java/time/format/DateTimeParseException",
          "java/lang/LinkageError");

  private DeterministicExceptions() {}

  public static void run(Application application) {
    Hierarchy hierarchy = application.hierarchy();
    for (Method method : application.methods()) {
      Map<LabelNode, String> caughtTypes = new LinkedHashMap<>();
      for (TryCatchBlockNode block : method.node().tryCatchBlocks) {
        String type = Objects.requireNonNullElse(block.type, "java/lang/Throwable");
        caughtTypes.merge(block.handler, type, hierarchy::commonSuperclass);
      }
      caughtTypes.forEach(
          (handler, type) -> {
            if (UNSTEADY.stream().anyMatch(unsteady -> hierarchy.isSubtype(unsteady, type))) {
              Code code =
                  new Code().call(JvmExceptions.class, "caught").cast(Type.getObjectType(type));
              method.node().instructions.insert(handler, code.instructions());
            }
          });
    }
  }
}
