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
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/** Writes the program's implementation of {@link Steps}, and the index that goes with it. */
public final class StepsClass {
  private final ClassNode node =
      Types.newClass(
          Steps.CLASS_NAME.replace('.', '/'),
          Hierarchy.OBJECT,
          List.of(Type.getInternalName(Steps.class)));

  private final Application application;

  private StepsClass(Application application) {
    this.application = application;
  }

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
    StepsClass steps = new StepsClass(application);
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
    List<Code> cases = new ArrayList<>();
    for (ClassNode entity : entities) {
      Code code = new Code().allocate(entity.name).load(Code.STRING, 1).load(Type.INT_TYPE, 0);
      cases.add(code.construct(entity.name, Code.STRING, Type.INT_TYPE));
    }
    define("stub", "(ILjava/lang/String;)Lbaton/Entity;", cases);
  }

  private void defineNewFrame(List<FrameClass> frames) {
    List<Code> cases = new ArrayList<>();
    while (cases.size() < Frame.FIRST_COMPILED_SITE) {
      cases.add(new Code().op(ACONST_NULL));
    }
    for (FrameClass frame : frames) {
      cases.add(new Code().allocate(frame.node().name).construct(frame.node().name));
    }
    // Returning Object spares the verifier from loading every frame class at once.
    define("newFrame", "(I)Ljava/lang/Object;", cases);
  }

  private void defineInvoke(List<Method> workflows) {
    List<Code> cases = workflows.stream().map(StepsClass::invoke).toList();
    define("invoke", "(I[Ljava/lang/Object;)Ljava/lang/Object;", cases);
  }

  private static Code invoke(Method workflow) {
    Code code = new Code();
    MethodNode method = workflow.node();
    Type[] parameters = Type.getArgumentTypes(method.desc);
    if (!workflow.isStatic()) {
      parameters = Types.prepend(Types.of(workflow.owner()), parameters);
    }
    for (int i = 0; i < parameters.length; i++) {
      code.load(Code.OBJECT, 1).push(i).op(AALOAD).unbox(parameters[i]);
    }
    int opcode = workflow.isStatic() ? INVOKESTATIC : INVOKEVIRTUAL;
    code.invoke(opcode, workflow.owner(), method.name, method.desc);
    return code.box(Type.getReturnType(method.desc));
  }

  private void define(String name, String descriptor, List<Code> cases) {
    ClassNode root = new NumberedCases(application, name, descriptor).add(cases);
    Code code = new Code().loadAll(Type.getArgumentTypes(descriptor), 1);
    code.invoke(INVOKESTATIC, root, name, descriptor).op(ARETURN);
    code.define(node, ACC_PUBLIC, name, descriptor);
  }
}
