package baton.compiler.emit;

import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.IDIV;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.code.Code;
import baton.compiler.code.Names;
import baton.compiler.code.Types;
import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LabelNode;

/**
 * Writes a switch of any size as a tree of static methods. Each method has a class of its own, so
 * that neither its code nor its constant pool can outgrow the JVM's limits.
 *
 * @param descriptor that of each method. Its first parameter is the number of the case, and it
 *     returns a reference
 */
record NumberedCases(Application application, String name, String descriptor) {
  /** This keeps a method near 8 KB, which the JIT compiles quickly. */
  private static final int INSTRUCTIONS_PER_METHOD = 2_000;

  /** A case's share of the table, and its return. */
  private static final int INSTRUCTIONS_AROUND_CASE = 2;

  /**
   * Adds the methods, and returns the class of the one at the root. Each case finds the parameters
   * from slot 0, and pushes its result. A number with no case gives null.
   */
  ClassNode add(List<Code> cases) {
    return addLevel(cases, 1);
  }

  /** Each of these cases stands for {@code span} consecutive numbers. */
  private ClassNode addLevel(List<Code> cases, int span) {
    int longest = cases.stream().mapToInt(each -> each.instructions().size()).max().orElse(0);
    int width = Math.max(2, INSTRUCTIONS_PER_METHOD / (longest + INSTRUCTIONS_AROUND_CASE));
    if (cases.size() <= width) {
      return addSwitch(cases, 0, span);
    }
    List<Code> calls = new ArrayList<>();
    for (int first = 0; first < cases.size(); first += width) {
      List<Code> some = cases.subList(first, Math.min(first + width, cases.size()));
      Code call = new Code().loadAll(Type.getArgumentTypes(descriptor), 0);
      calls.add(call.invoke(INVOKESTATIC, addSwitch(some, first, span), name, descriptor));
    }
    return addLevel(calls, span * width);
  }

  private ClassNode addSwitch(List<Code> cases, int first, int span) {
    List<LabelNode> labels = cases.stream().map(_ -> new LabelNode()).toList();
    LabelNode none = new LabelNode();
    Code code = new Code().load(Type.INT_TYPE, 0).push(span).op(IDIV);
    code.tableSwitch(first, labels, none);
    for (int i = 0; i < cases.size(); i++) {
      code.add(labels.get(i)).instructions().add(cases.get(i).op(ARETURN).instructions());
    }
    String className = Names.PACKAGE + "Cases$" + name + "$" + span + "$" + first;
    ClassNode type = Types.newClass(className, Hierarchy.OBJECT, List.of());
    code.add(none).op(ACONST_NULL, ARETURN).define(type, ACC_PUBLIC | ACC_STATIC, name, descriptor);
    application.add(type);
    return type;
  }
}
