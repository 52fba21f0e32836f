package baton.compiler.runs;

import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.NEW;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.application.OptIns;
import java.lang.classfile.MethodSignature;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.LocalVariableNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Finds the type of the answer that a wait is for, with its type arguments, which no cast shows. It
 * follows the answer back to a declaration: that of its effect, a variable, a field or a method.
 */
final class AnswerTypes {
  private final Method method;
  private final Recipes recipes;
  private final Hierarchy hierarchy;
  private final OptIns optIns;
  private final Frame<SourceValue>[] frames;
  private final Set<AbstractInsnNode> followed = new HashSet<>();

  private AnswerTypes(Method method, Recipes recipes, Application application) {
    this.method = method;
    this.recipes = recipes;
    hierarchy = application.hierarchy();
    optIns = new OptIns(application);
    try {
      frames = new Analyzer<>(new SourceInterpreter()).analyze(method.owner().name, method.node());
    } catch (AnalyzerException e) {
      throw new IllegalStateException("the code of " + method + " is not valid", e);
    }
  }

  /** A generic signature, or null unless all paths to the wait declare the same. */
  static String at(MethodInsnNode wait, Method method, Recipes recipes, Application application) {
    Set<String> types =
        new AnswerTypes(method, recipes, application)
            .ofOperand(wait, OptIns.ANSWER)
            .collect(Collectors.toSet());
    return types.size() == 1 && !types.contains(OptIns.OBJECT) ? types.iterator().next() : null;
  }

  /** The argument that the instruction's last operand gives to that supertype, on each path. */
  private Stream<String> ofOperand(AbstractInsnNode user, String supertype) {
    Frame<SourceValue> frame = before(user);
    return of(frame.getStack(frame.getStackSize() - 1), supertype);
  }

  private Stream<String> of(SourceValue value, String supertype) {
    return value.insns.isEmpty()
        ? Stream.of(OptIns.OBJECT)
        : value.insns.stream().filter(followed::add).flatMap(each -> ofResult(each, supertype));
  }

  private Stream<String> ofResult(AbstractInsnNode source, String supertype) {
    String declared = optIns.argumentOf(supertype, signatureOf(source));
    if (source instanceof MethodInsnNode call
        && call.name.equals("ask")
        && hierarchy.resolve(call) instanceof Method asked
        && asked.owner().name.equals(OptIns.RUN)) {
      return ofOperand(call, OptIns.EFFECT);
    } else if (!declared.equals(OptIns.OBJECT)) {
      return Stream.of(declared);
    }
    return switch (source.getOpcode()) {
      case ALOAD -> of(before(source).getLocal(((VarInsnNode) source).var), supertype);
      case ASTORE, DUP, CHECKCAST -> ofOperand(source, supertype);
      default -> Stream.of(OptIns.OBJECT);
    };
  }

  private String signatureOf(AbstractInsnNode source) {
    return switch (source) {
      case TypeInsnNode made when made.getOpcode() == NEW || made.getOpcode() == CHECKCAST ->
          Type.getObjectType(made.desc).getDescriptor();
      case VarInsnNode load
          when load.getOpcode() == ALOAD
              && recipes.variableAt(load, load.var) instanceof LocalVariableNode variable ->
          Objects.requireNonNullElse(variable.signature, variable.desc);
      case FieldInsnNode read when hierarchy.resolve(read) instanceof Field field ->
          Objects.requireNonNullElse(field.node().signature, read.desc);
      case MethodInsnNode call when hierarchy.resolve(call) instanceof Method callee ->
          MethodSignature.parseFrom(Objects.requireNonNullElse(callee.node().signature, call.desc))
              .result()
              .signatureString();
      default -> OptIns.OBJECT;
    };
  }

  private Frame<SourceValue> before(AbstractInsnNode instruction) {
    return frames[method.node().instructions.indexOf(instruction)];
  }

  /**
   * Whether code that expects the second type can use a value of the first. Kotlin writes the same
   * type with wildcards in one place and without in another, and Object stands for what is unknown.
   */
  static boolean fits(String given, String wanted, Hierarchy hierarchy) {
    String arguments = argumentsOf(wanted);
    return hierarchy.isSubtype(classOf(given), classOf(wanted))
        && (arguments.replace(OptIns.OBJECT, "").matches("[<*>]*")
            || arguments.equals(argumentsOf(given)));
  }

  private static String classOf(String signature) {
    return Type.getType(signature.replaceFirst("<.*>", "")).getInternalName();
  }

  private static String argumentsOf(String signature) {
    return signature.replaceAll("^[^<]*|[^>]*$|[+-]", "");
  }
}
