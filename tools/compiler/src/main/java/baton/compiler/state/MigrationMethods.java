package baton.compiler.state;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.RETURN;

import baton.abi.codec.CompiledMigration;
import baton.compiler.application.Application;
import baton.compiler.application.Method;
import baton.compiler.application.MigrationMarks;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.AnnotationNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;

/**
 * Makes a {@link CompiledMigration} of each class's latest migration. A constructor is copied into
 * a method, and so are those that it calls. An object must exist before its migration runs, since
 * others refer to it.
 */
public final class MigrationMethods {
  private static final int ACCESS = ACC_PUBLIC | ACC_SYNTHETIC;

  private final Application application;
  private final ClassNode type;

  private MigrationMethods(Application application, ClassNode type) {
    this.application = application;
    this.type = type;
  }

  public static void define(Application application) {
    List<Method> migrations =
        application.classes().stream()
            .flatMap(type -> MigrationMarks.latestOf(type).stream())
            .toList();
    for (Method migration : migrations) {
      ClassNode type = migration.owner();
      declareVersion(type, MigrationMarks.numberOf(migration));
      if ((type.access & ACC_ABSTRACT) == 0) {
        new MigrationMethods(application, type).define(migration);
      }
    }
    application.hierarchy().forgetAnswers();
  }

  /** Whether it is such a copy, whose writes to its own object are a constructor's. */
  static boolean isCopy(Method method) {
    return method.node().name.startsWith(CompiledMigration.METHOD);
  }

  static boolean isDefinedIn(ClassNode type) {
    return type.methods.stream().anyMatch(node -> node.name.equals(CompiledMigration.METHOD));
  }

  private static void declareVersion(ClassNode type, int number) {
    if (type.visibleAnnotations != null) {
      type.visibleAnnotations.removeIf(each -> each.desc.equals(MigrationMarks.DESCRIPTOR));
    }
    type.visitAnnotation(MigrationMarks.DESCRIPTOR, true).visit("value", number);
  }

  private void define(Method migration) {
    AnnotationNode mark =
        (AnnotationNode) type.visitAnnotation(Type.getDescriptor(CompiledMigration.class), true);
    mark.values = new ArrayList<>(new MigrationReach(application, migration).describe());
    if (migration.isConstructor()) {
      copy(migration, 0);
    } else {
      forwardTo(migration);
    }
  }

  private void forwardTo(Method migration) {
    MethodNode target = migration.node();
    int opcode = migration.is(ACC_PRIVATE) ? INVOKESPECIAL : INVOKEVIRTUAL;
    MethodNode forwarder =
        new Code()
            .self()
            .loadAll(Type.getArgumentTypes(target.desc), 1)
            .invoke(opcode, type, target.name, target.desc)
            .op(RETURN)
            .define(type, ACCESS, CompiledMigration.METHOD, target.desc);
    forwarder.signature = target.signature;
    int slots = Type.getArgumentsAndReturnSizes(target.desc) >> 2;
    forwarder.visitMaxs(slots, slots);
  }

  /** A superclass's constructor is copied for each subclass, so that no copy overrides another. */
  private String nameOfCopy(int depth) {
    return CompiledMigration.METHOD
        + (depth == 0 ? "" : "$" + depth + "$" + type.name.replace('/', '$'));
  }

  private void copy(Method constructor, int depth) {
    MethodInsnNode firstCall = new Constructor(constructor, application.hierarchy()).firstCall;
    MethodNode from = constructor.node();
    MethodNode copy = new MethodNode(ACCESS, nameOfCopy(depth), from.desc, from.signature, null);
    Map<LabelNode, LabelNode> labels = Instructions.newLabels(from);
    for (AbstractInsnNode instruction : from.instructions) {
      if (instruction == firstCall) {
        copy.instructions.add(inPlaceOf(firstCall, depth + 1).instructions());
      } else {
        copy.instructions.add(instruction.clone(labels));
      }
    }
    from.tryCatchBlocks.forEach(
        block ->
            copy.tryCatchBlocks.add(
                new TryCatchBlockNode(
                    labels.get(block.start),
                    labels.get(block.end),
                    labels.get(block.handler),
                    block.type)));
    copy.visitMaxs(from.maxStack, from.maxLocals);
    constructor.owner().methods.add(copy);
  }

  /** What the object has from a class of the JDK's, or as an entity, is there already. */
  private Code inPlaceOf(MethodInsnNode call, int depth) {
    if (application.contains(call.owner)) {
      Method next = application.hierarchy().resolve(call);
      copy(next, depth);
      return new Code().invoke(INVOKEVIRTUAL, next.owner(), nameOfCopy(depth), call.desc);
    }
    Code code = new Code();
    List.of(Type.getArgumentTypes(call.desc)).reversed().forEach(code::pop);
    return code.op(POP);
  }
}
