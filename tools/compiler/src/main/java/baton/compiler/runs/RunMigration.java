package baton.compiler.runs;

import static org.objectweb.asm.Opcodes.ACC_BRIDGE;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;

import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.application.MigrationMarks;
import baton.compiler.application.OptIns;
import baton.compiler.code.Names;
import baton.compiler.runs.WaitingMethod.Variable;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.signature.SignatureReader;
import org.objectweb.asm.tree.AnnotationNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LocalVariableNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.util.TraceSignatureVisitor;

/**
 * A method with {@code @Migration}, which moves the runs that wait in earlier code to a wait of the
 * present code. It takes the old variables by name, and returns an object that has the new ones.
 */
public record RunMigration(Method method, int number, String from, String to) {
  /** Why a migration is refused. */
  public static final String RULE =
      "A migration takes every variable of the old wait, and gives every one of the new.";

  /** What the result has if it sets the wait's deadline. */
  static final String DEADLINE = "deadline";

  static final Type INSTANT = Type.getType(Instant.class);

  /** Those that the class declares, lowest number first. */
  public static List<RunMigration> in(ClassNode type) {
    List<RunMigration> migrations = new ArrayList<>();
    for (MethodNode node : type.methods) {
      Method method = new Method(type, node);
      for (AnnotationNode annotation :
          Objects.requireNonNullElse(node.visibleAnnotations, List.<AnnotationNode>of())) {
        if (annotation.desc.equals(MigrationMarks.DESCRIPTOR)
            && !MigrationMarks.isOn(node)
            && !method.is(ACC_BRIDGE)) {
          Map<Object, Object> values = new HashMap<>(Map.of("from", "", "to", ""));
          for (int i = 0; i < annotation.values.size(); i += 2) {
            values.put(annotation.values.get(i), annotation.values.get(i + 1));
          }
          migrations.add(
              new RunMigration(
                  method,
                  (int) values.get("value"),
                  (String) values.get("from"),
                  (String) values.get("to")));
        }
      }
    }
    migrations.sort(Comparator.comparingInt(RunMigration::number));
    return migrations;
  }

  /** The highest number among those that the class declares, or 0. */
  public static int newestIn(ClassNode type) {
    return in(type).stream().mapToInt(RunMigration::number).max().orElse(0);
  }

  /** Whether it takes every variable of that wait, and nothing else. */
  boolean takes(WaitLayout old, WaitLayout next, Hierarchy hierarchy) {
    Map<String, Variable> left = old.variablesByName();
    for (LocalVariableNode parameter : method.parameters()) {
      Variable variable = left.remove(parameter.name);
      if (variable == null
          || !areAlike(variable.node().desc, variable.node().signature, parameter)) {
        return false;
      }
    }
    return method.parameters().size() == Type.getArgumentCount(method.node().desc)
        && left.values().stream()
            .allMatch(each -> each.isAnswer() && next.takesAnswerOf(old, hierarchy));
  }

  /** The names of the fields of its result, which may also be a bare value. */
  List<String> partsOfResult(Hierarchy hierarchy) {
    Type result = Type.getReturnType(method.node().desc);
    if (result.getSort() != Type.OBJECT
        || !(hierarchy.find(result.getInternalName()) instanceof ClassNode type)) {
      return result.equals(Type.VOID_TYPE) ? List.of() : List.of("a " + result.getClassName());
    }
    return type.fields.stream()
        .filter(field -> (field.access & ACC_STATIC) == 0)
        .map(field -> field.name)
        .toList();
  }

  /** The method of its result that gives the variable, or null if there is none. */
  Method getterOf(String name, LocalVariableNode variable, Hierarchy hierarchy) {
    Method getter = getterOf(name, Type.getType(variable.desc), hierarchy);
    String signature = getter == null ? null : getter.node().signature;
    return getter != null
            && areAlike(
                variable.desc,
                signature == null ? null : signature.substring("()".length()),
                variable)
        ? getter
        : null;
  }

  Method getterOf(String name, Type type, Hierarchy hierarchy) {
    Type result = Type.getReturnType(method.node().desc);
    return Stream.of(name, "get" + Character.toUpperCase(name.charAt(0)) + name.substring(1))
        .filter(_ -> result.getSort() == Type.OBJECT)
        .map(each -> hierarchy.resolveMethod(result.getInternalName(), each, "()" + type))
        .filter(getter -> getter != null && !getter.is(ACC_STATIC | ACC_PRIVATE))
        .findFirst()
        .orElse(null);
  }

  /** Kotlin gives variables no generic types. */
  private static boolean areAlike(String descriptor, String signature, LocalVariableNode other) {
    return descriptor.equals(other.desc)
        && (signature == null || other.signature == null || signature.equals(other.signature));
  }

  /** The variables as the parameters of a method, or the components of a record, in Java. */
  static String declarationOf(Map<String, Variable> variables) {
    return variables.entrySet().stream()
        .map(each -> typeOf(each.getValue().node()) + " " + each.getKey())
        .collect(Collectors.joining(", "));
  }

  private static String typeOf(LocalVariableNode variable) {
    return nameOf(Objects.requireNonNullElse(variable.signature, variable.desc));
  }

  /** The type with that generic signature, as in Java. */
  static String nameOf(String signature) {
    TraceSignatureVisitor text = new TraceSignatureVisitor(0);
    new SignatureReader(signature).acceptType(text);
    return text.getDeclaration()
        .replace(Names.binary(OptIns.ANSWER), "Answer")
        .replaceAll("(\\w+[.$])+[0-9]*", "");
  }
}
