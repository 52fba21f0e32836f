package baton.compiler.emit;

import static org.objectweb.asm.Opcodes.AALOAD;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.RETURN;

import baton.abi.jar.ProgramIndex;
import baton.abi.run.Frame;
import baton.abi.run.Steps;
import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Names;
import baton.compiler.code.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodNode;

/** Writes the program's implementation of {@link Steps}, and the index that goes with it. */
public final class StepsClass {
  private final ClassNode node =
      Types.newClass(
          Steps.CLASS_NAME.replace('.', '/'),
          Hierarchy.OBJECT,
          List.of(Type.getInternalName(Steps.class)));

  private StepsClass() {}

  /** Adds the class to the application. */
  public static ProgramIndex add(Application application, FrameClasses frames, boolean usesFibers) {
    List<ClassNode> entities = application.hierarchy().entityClasses();
    List<Method> workflows = application.workflows();
    ProgramIndex index =
        new ProgramIndex(
            application.classesInOrderOfUse().stream()
                .filter(type -> !type.name.startsWith(Names.PACKAGE))
                .filter(type -> !type.superName.equals(Type.getInternalName(Frame.class)))
                .map(StepsClass::binaryName)
                .toList(),
            entities.stream().map(StepsClass::binaryName).toList(),
            workflows.stream()
                .map(each -> binaryName(each.owner()) + "." + each.node().name + each.node().desc)
                .toList(),
            frames.places(),
            usesFibers);
    StepsClass steps = new StepsClass();
    Code constructor = new Code().self().construct(Hierarchy.OBJECT).op(RETURN);
    constructor.define(steps.node, ACC_PUBLIC, "<init>", "()V");
    steps.defineStub(entities);
    steps.defineNewFrame(frames.all());
    steps.defineInvoke(workflows);
    application.add(steps.node);
    // Generated classes in other packages name the application's classes.
    application.classes().forEach(type -> type.access |= ACC_PUBLIC);
    return index;
  }

  private static String binaryName(ClassNode type) {
    return Names.binary(type.name);
  }

  private void defineStub(List<ClassNode> entities) {
    Code code = new Code();
    chooseOnFirstParameter(
        code,
        0,
        entities.size(),
        number -> {
          String entity = entities.get(number).name;
          code.allocate(entity).load(Code.STRING, 2).push(number);
          code.construct(entity, Code.STRING, Type.INT_TYPE);
        });
    code.define(node, ACC_PUBLIC, "stub", "(ILjava/lang/String;)Lbaton/Entity;");
  }

  private void defineNewFrame(List<FrameClass> frames) {
    Code code = new Code();
    chooseOnFirstParameter(
        code,
        Frame.FIRST_COMPILED_SITE,
        frames.size(),
        index ->
            code.allocate(frames.get(index).node().name).construct(frames.get(index).node().name));
    // Returning Object spares the verifier from loading every frame class at once.
    code.define(node, ACC_PUBLIC, "newFrame", "(I)Ljava/lang/Object;");
  }

  private void defineInvoke(List<Method> workflows) {
    Code code = new Code();
    chooseOnFirstParameter(code, 0, workflows.size(), index -> invoke(code, workflows.get(index)));
    code.define(node, ACC_PUBLIC, "invoke", "(I[Ljava/lang/Object;)Ljava/lang/Object;");
  }

  private static void invoke(Code code, Method workflow) {
    MethodNode method = workflow.node();
    Type[] parameters = Type.getArgumentTypes(method.desc);
    if (!workflow.isStatic()) {
      parameters = Types.prepend(Types.of(workflow.owner()), parameters);
    }
    for (int i = 0; i < parameters.length; i++) {
      code.load(Code.OBJECT, 2).push(i).op(AALOAD).unbox(parameters[i]);
    }
    int opcode = workflow.isStatic() ? INVOKESTATIC : INVOKEVIRTUAL;
    code.invoke(opcode, workflow.owner(), method.name, method.desc);
    code.box(Type.getReturnType(method.desc));
  }

  /** Each case pushes the object to return. A number with no case gives null. */
  private static void chooseOnFirstParameter(
      Code code, int first, int count, IntConsumer writeCase) {
    List<LabelNode> cases = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      cases.add(new LabelNode());
    }
    LabelNode none = new LabelNode();
    code.load(Type.INT_TYPE, 1).tableSwitch(first, cases, none);
    for (int i = 0; i < count; i++) {
      code.add(cases.get(i));
      writeCase.accept(i);
      code.op(ARETURN);
    }
    code.add(none).op(ACONST_NULL, ARETURN);
  }
}
