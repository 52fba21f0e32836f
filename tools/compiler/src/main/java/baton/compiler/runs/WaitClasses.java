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
import static org.objectweb.asm.Opcodes.ICONST_1;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.RETURN;

import baton.abi.CompiledWait;
import baton.compiler.application.Application;
import baton.compiler.application.OptIns;
import baton.compiler.code.Code;
import baton.compiler.code.Types;
import baton.compiler.runs.WaitingMethod.Variable;
import baton.steps.calls.WaitName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.objectweb.asm.AnnotationVisitor;
import org.objectweb.asm.Type;
import org.objectweb.asm.signature.SignatureReader;
import org.objectweb.asm.signature.SignatureVisitor;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;

/**
 * Makes the classes whose objects are stored at waits. An abstract one declares a wait's variables.
 * Each concrete class of runs has its own subclass of that, with a {@link WaitName}.
 */
final class WaitClasses {
  /** Which code a wait is in, and what becomes of its runs. */
  enum Use {
    PRESENT,
    KEPT,
    MOVED
  }

  private static final int STACK_AND_LOCALS = 2;

  private final Application application;

  /** For each concrete class of runs, the classes of its waits by their numbers. */
  private final Map<ClassNode, SortedMap<Integer, String>> byRun = new LinkedHashMap<>();

  private final Map<String, String> variables = new HashMap<>();

  WaitClasses(Application application) {
    this.application = application;
  }

  /** For the name of each concrete class, its variables as the parameters of a method. */
  Map<String, String> variables() {
    return variables;
  }

  /**
   * A class exists already if one version is both present and kept, for different runs, or if two
   * entity classes have one simple name, which a later check refuses.
   */
  void add(WaitLayout layout, List<ClassNode> runs, Use use) {
    if (!application.contains(layout.className())) {
      declareVariables(layout);
    }
    for (ClassNode run : runs) {
      String name = layout.classNameFor(run);
      byRun.computeIfAbsent(run, _ -> new TreeMap<>()).put(layout.number(), name);
      variables.put(name, RunMigration.declarationOf(layout.variablesByName()));
      if (!application.contains(name)) {
        application.add(concreteClass(name, layout, use));
      }
    }
  }

  private void declareVariables(WaitLayout layout) {
    ClassNode type = newClass(layout.className(), OptIns.WAIT, ACC_ABSTRACT, layout);
    for (Variable variable : layout.variables()) {
      String signature = variable.node().signature;
      type.fields.add(
          new FieldNode(
              ACC_PUBLIC,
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

  /** Gives each class of runs the method that makes the object for a wait's number. */
  void addFactories() {
    byRun.forEach(
        (run, classNames) -> {
          LookupSwitchInsnNode choice = new LookupSwitchInsnNode(new LabelNode(), null, null);
          Code factory = new Code().load(Type.INT_TYPE, 1).add(choice);
          classNames.forEach(
              (number, name) -> {
                choice.keys.add(number);
                choice.labels.add(new LabelNode());
                factory.add(choice.labels.getLast()).allocate(name).construct(name).op(ARETURN);
              });
          String descriptor = new RunCalls(application.hierarchy()).descriptorOf("batonNewWait");
          define(
              factory.add(choice.dflt).op(ACONST_NULL, ARETURN),
              run,
              ACC_PROTECTED,
              "batonNewWait",
              descriptor);
        });
  }

  private static ClassNode concreteClass(String name, WaitLayout layout, Use use) {
    ClassNode type = newClass(name, layout.className(), ACC_FINAL, layout);
    AnnotationVisitor mark = type.visitAnnotation(Type.getDescriptor(CompiledWait.class), true);
    mark.visit("name", layout.point().name());
    mark.visit("isKept", use != Use.PRESENT);
    mark.visit("isMoved", use == Use.MOVED);
    if (use == Use.MOVED) {
      define(new Code().op(ICONST_1, IRETURN), type, ACC_PUBLIC, "isMoved", "()Z");
    }
    return type;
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
