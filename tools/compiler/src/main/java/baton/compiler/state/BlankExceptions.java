package baton.compiler.state;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.ICONST_1;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IFNONNULL;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.RETURN;

import baton.abi.codec.Blank;
import baton.compiler.application.Hierarchy;
import baton.compiler.code.Code;
import java.util.List;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * The JDK's constructor of an exception calls {@code fillInStackTrace}, which the application may
 * override. This keeps the override from running when a copy of an exception is decoded, since a
 * plain run makes no copies.
 */
final class BlankExceptions {
  private static final String FIELD = "baton$isBlank";

  static final String ASSERTION_ERROR = "java/lang/AssertionError";

  private BlankExceptions() {}

  /**
   * Calls the JDK's constructor from the root's blank one. {@code AssertionError} has none that
   * takes a string, and the one that takes an object would turn a null into "null".
   */
  static void passMessage(ClassNode root, Code constructor) {
    Type blank = Type.getType(Blank.class);
    boolean isAssertion = root.superName.equals(ASSERTION_ERROR);
    if (isAssertion) {
      LabelNode hasMessage = new LabelNode();
      constructor.load(blank, 1).call(Blank.class, "message").jump(IFNONNULL, hasMessage);
      constructor.construct(root.superName).op(RETURN).add(hasMessage);
    }
    constructor.load(blank, 1).call(Blank.class, "message");
    constructor.construct(root.superName, isAssertion ? Code.OBJECT : Code.STRING);
  }

  /** The root's blank constructor has not called the JDK's yet. */
  static void skipOverrides(ClassNode root, Code constructor, Hierarchy hierarchy) {
    List<MethodNode> overrides =
        hierarchy.subtypes(root.name).stream()
            .flatMap(type -> type.methods.stream())
            .filter(
                method ->
                    (method.name + method.desc).equals("fillInStackTrace()Ljava/lang/Throwable;"))
            .filter(method -> (method.access & ACC_ABSTRACT) == 0)
            .toList();
    if (overrides.isEmpty()) {
      return;
    }
    root.fields.add(new FieldNode(ACC_PUBLIC | ACC_SYNTHETIC, FIELD, "Z", null, null));
    constructor.self().op(ICONST_1).field(PUTFIELD, root.name, FIELD, Type.BOOLEAN_TYPE);
    for (MethodNode override : overrides) {
      LabelNode runs = new LabelNode();
      Code skip =
          new Code().self().field(GETFIELD, root.name, FIELD, Type.BOOLEAN_TYPE).jump(IFEQ, runs);
      skip.self().op(ICONST_0).field(PUTFIELD, root.name, FIELD, Type.BOOLEAN_TYPE);
      override.instructions.insert(skip.self().op(ARETURN).add(runs).instructions());
    }
  }
}
