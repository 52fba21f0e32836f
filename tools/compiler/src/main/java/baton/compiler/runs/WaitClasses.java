package baton.compiler.runs;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PROTECTED;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_SUPER;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.RETURN;

import baton.abi.CompiledWait;
import baton.compiler.application.Application;
import baton.compiler.application.OptIns;
import baton.compiler.code.Code;
import baton.compiler.code.Names;
import baton.compiler.code.OldNames;
import baton.compiler.code.Types;
import baton.compiler.runs.WaitingMethod.Variable;
import baton.steps.calls.WaitName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.AnnotationVisitor;
import org.objectweb.asm.Type;
import org.objectweb.asm.signature.SignatureReader;
import org.objectweb.asm.signature.SignatureVisitor;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.LabelNode;

/**
 * Makes the classes whose objects are stored at waits. An abstract one declares a wait's variables.
 * Each concrete class of runs has its own subclass of that, named only after the entity class and
 * the wait. So a deploy knows at which waits each class was stored, wherever its code has moved.
 */
final class WaitClasses {
  private static final int STACK_AND_LOCALS = 2;

  private final Application application;

  WaitClasses(Application application) {
    this.application = application;
  }

  void declareVariables(WaitLayout layout) {
    ClassNode type = newClass(layout.className(), OptIns.WAIT, ACC_ABSTRACT, layout);
    for (Variable variable : layout.variables()) {
      String signature = variable.node().signature;
      type.fields.add(
          new FieldNode(
              0,
              variable.fieldName(),
              variable.node().desc,
              signature == null || hasTypeVariable(signature) ? null : signature,
              null));
    }
    Code name = new Code().constant(layout.point().name()).op(ARETURN);
    define(name, type, ACC_PUBLIC, "name", "()Ljava/lang/String;");
    if (layout.point().kind() == WaitKind.SLEEP) {
      define(new Code().op(ICONST_0, IRETURN), type, ACC_PUBLIC, "hasCondition", "()Z");
    }
    application.add(type);
  }

  /** {@code oldNames} has the earlier names of the waits that have any. */
  void addTo(ClassNode run, List<WaitLayout> layouts, Map<String, List<String>> oldNames) {
    List<LabelNode> cases = layouts.stream().map(_ -> new LabelNode()).toList();
    LabelNode never = new LabelNode();
    Code factory = new Code().load(Type.INT_TYPE, 1).tableSwitch(0, cases, never);
    for (int number = 0; number < layouts.size(); number++) {
      WaitLayout layout = layouts.get(number);
      String name = nameOf(run, layout.point().name());
      factory.add(cases.get(number)).allocate(name).construct(name).op(ARETURN);
      // Two entity classes with one simple name are refused by a later check.
      if (!application.contains(name)) {
        application.add(
            concreteClass(run, layout, oldNames.getOrDefault(layout.point().name(), List.of())));
      }
    }
    String descriptor = new RunCalls(application.hierarchy()).descriptorOf("batonNewWait");
    define(
        factory.add(never).op(ACONST_NULL, ARETURN),
        run,
        ACC_PROTECTED,
        "batonNewWait",
        descriptor);
  }

  private static ClassNode concreteClass(ClassNode run, WaitLayout layout, List<String> oldNames) {
    String waitName = layout.point().name();
    ClassNode type = newClass(nameOf(run, waitName), layout.className(), ACC_FINAL, layout);
    AnnotationVisitor mark = type.visitAnnotation(Type.getDescriptor(CompiledWait.class), true);
    mark.visit("name", waitName);
    mark.visit("method", layout.point().kind().display);
    if (!oldNames.isEmpty()) {
      type.visibleAnnotations.add(
          OldNames.annotation(
              oldNames.stream().map(old -> Names.binary(nameOf(run, old))).toList()));
    }
    return type;
  }

  static String nameOf(ClassNode run, String waitName) {
    return new WaitName(Application.simpleName(run), waitName).className().replace('.', '/');
  }

  /** Its constructor has the line of the wait, which is where any error about it then points. */
  private static ClassNode newClass(String name, String superName, int access, WaitLayout layout) {
    ClassNode type = Types.newClass(name, superName, new ArrayList<>());
    type.access = ACC_PUBLIC | ACC_SUPER | access;
    String path = Application.sourcePath(layout.run().owner());
    type.sourceFile = path.substring(path.lastIndexOf('/') + 1);
    Code constructor = new Code().line(layout.line()).self().construct(superName).op(RETURN);
    define(constructor, type, ACC_PUBLIC, "<init>", "()V");
    return type;
  }

  private static void define(
      Code code, ClassNode owner, int access, String name, String descriptor) {
    code.define(owner, access, name, descriptor).visitMaxs(STACK_AND_LOCALS, STACK_AND_LOCALS);
  }

  /** A type variable means nothing outside the class or method that declares it. */
  private static boolean hasTypeVariable(String signature) {
    boolean[] found = {false};
    new SignatureReader(signature)
        .acceptType(
            new SignatureVisitor(ASM9) {
              @Override
              public void visitTypeVariable(String name) {
                found[0] = true;
              }
            });
    return found[0];
  }
}
