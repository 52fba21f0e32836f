package baton.review.upgrade;

import baton.Entity;
import baton.abi.codec.Constructed;
import baton.abi.codec.StoredClasses;
import baton.steps.calls.HiddenMembers;
import java.lang.classfile.Attributes;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.Utf8Entry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.LineNumber;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Writes the migration that a refusal prints. It takes every old field that would otherwise be
 * lost. Each value that only its author knows is a {@code TODO}, which does not compile in Java and
 * throws in Kotlin, so an unfinished one cannot be deployed.
 */
final class MigrationTemplate {
  private static final Set<String> KOTLIN_KEYWORDS =
      Set.of(
          "as break class continue do else false for fun if in interface is null object package return super this throw true try typealias typeof val var when while"
              .split(" "));

  private final ClassMigration change;
  private final KotlinClasses oldKotlin;
  private final KotlinClasses nextKotlin;
  private final Class<?> successor;
  private final boolean isKotlin;
  private final boolean isEntity;

  /** The new fields that need a value from the author. */
  private final Set<Field> open;

  /** The old fields, by name. */
  private final Map<String, Field> parameters = new LinkedHashMap<>();

  MigrationTemplate(ClassMigration change, KotlinChanges kotlin, Set<Field> open) {
    this.change = change;
    this.open = open;
    oldKotlin = kotlin.old();
    nextKotlin = kotlin.next();
    successor = change.successor;
    isKotlin = nextKotlin.isKotlin(successor);
    isEntity = Entity.class.isAssignableFrom(successor);
  }

  String text() {
    List<String> arguments = new ArrayList<>();
    List<String> passed = passedNames();
    for (String name : passed == null ? inheritedNames() : passed) {
      arguments.add(isEntity && arguments.isEmpty() ? keyName() : valueOf(name));
    }
    List<String> statements = new ArrayList<>();
    StoredClasses.fieldsOf(successor)
        .forEach(
            (name, field) -> {
              if (!isVisible(name, field) || (passed != null && passed.contains(name))) {
                return;
              }
              boolean isFinal = isFinal(field);
              boolean mustAssign = isFinal && passed == null && isLeftToConstructors(field);
              if (mustAssign || (open.contains(field) && !isFinal)) {
                statements.add(
                    "this.%s = %s%s".formatted(quoted(field.getName()), valueOf(name), end()));
              } else if (open.contains(field)) {
                statements.add(
                    "%s%s // Fill this.%s, which has only its initial value."
                        .formatted(todo(), end(), field.getName()));
              }
            });
    change.oldFields.forEach(
        (name, field) -> {
          if (isVisible(name, field) && !change.keptAs.containsKey(name)) {
            parameters.put(name, field);
          }
        });
    String call =
        arguments.isEmpty() && passed == null
            ? null
            : (passed == null ? "super(" : "this(") + String.join(", ", arguments) + ")";
    if (statements.isEmpty() && arguments.stream().noneMatch(each -> each.startsWith("TODO"))) {
      statements.add(todo() + end());
    }
    return (isKotlin ? inKotlin(call, statements) : inJava(call, statements))
        .indent(2)
        .stripTrailing();
  }

  private static boolean isVisible(String name, Field field) {
    return !HiddenMembers.isField(name) && !field.isSynthetic();
  }

  /** The parameters of the constructor that the migration must call, or null if there is none. */
  private List<String> passedNames() {
    return isKotlin
        ? nextKotlin.primaryParametersOf(successor)
        : successor.getRecordComponents() == null
            ? null
            : Stream.of(successor.getRecordComponents()).map(RecordComponent::getName).toList();
  }

  /**
   * The parameters of the superclass's shortest constructor. One without a name matches no field.
   */
  private List<String> inheritedNames() {
    Class<?> parent = successor.getSuperclass();
    if (!StoredClasses.isOwn(parent) || parent.getName().startsWith("baton.")) {
      return isEntity ? List.of("") : List.of();
    }
    MethodModel shortest =
        constructorsOf(parent)
            .min(Comparator.comparingInt(each -> each.methodTypeSymbol().parameterCount()))
            .orElseThrow();
    return shortest
        .findAttribute(Attributes.methodParameters())
        .map(
            names ->
                names.parameters().stream()
                    .map(each -> each.name().map(Utf8Entry::stringValue).orElse(""))
                    .toList())
        .orElse(Collections.nCopies(shortest.methodTypeSymbol().parameterCount(), ""));
  }

  private String keyName() {
    return change.oldFields.containsKey("key") ? "entityKey" : "key";
  }

  private String quoted(String name) {
    return isKotlin && KOTLIN_KEYWORDS.contains(name) ? "`" + name + "`" : name;
  }

  /** The compiler has made every field assignable, so only the class file says which are final. */
  private boolean isFinal(Field field) {
    return nextKotlin.classModelOf(field.getDeclaringClass()).fields().stream()
        .anyMatch(
            each ->
                each.fieldName().equalsString(field.getName())
                    && each.flags().has(AccessFlag.FINAL));
  }

  /** Whether it has no initialiser, whose line would lie outside those of a constructor. */
  private boolean isLeftToConstructors(Field field) {
    if (field.getDeclaringClass() != successor) {
      return false;
    }
    for (MethodModel constructor : constructorsOf(successor).toList()) {
      List<Integer> lines = new ArrayList<>(List.of(0));
      int lineOfWrite = -1;
      for (CodeElement each : constructor.code().orElseThrow()) {
        if (each instanceof LineNumber number) {
          lines.add(number.line());
        } else if (lineOfWrite < 0
            && each instanceof FieldInstruction write
            && write.opcode() == Opcode.PUTFIELD
            && write.name().equalsString(field.getName())) {
          lineOfWrite = lines.getLast();
        }
      }
      if (lineOfWrite >= 0) {
        return lines.size() == 1 || lineOfWrite == lines.get(1)
            ? field.isAnnotationPresent(Constructed.class)
            : lineOfWrite > lines.get(1) && lineOfWrite <= lines.getLast();
      }
    }
    return false;
  }

  private Stream<MethodModel> constructorsOf(Class<?> type) {
    return nextKotlin.classModelOf(type).methods().stream()
        .filter(each -> each.methodName().equalsString("<init>"));
  }

  private String end() {
    return isKotlin ? "" : ";";
  }

  /** A field that goes on becomes a parameter. */
  private String valueOf(String newName) {
    for (Map.Entry<String, String> kept : change.keptAs.entrySet()) {
      if (kept.getValue().equals(newName)) {
        parameters.put(kept.getKey(), change.oldFields.get(kept.getKey()));
        return quoted(kept.getKey());
      }
    }
    return todo();
  }

  private String todo() {
    return isKotlin ? "TODO()" : "TODO";
  }

  private String inJava(String call, List<String> statements) {
    List<String> declared = new ArrayList<>(isEntity ? List.of("String " + keyName()) : List.of());
    parameters.forEach(
        (name, field) -> declared.add(javaName(DeclaredType.of(field, change.type)) + " " + name));
    if (mayClash(declared.size())) {
      declared.add("Migration marker");
    }
    return "@Migration(%d)\nprivate %s(%s) {\n%s}"
        .formatted(
            change.nextNumber(),
            successor.getSimpleName(),
            String.join(", ", declared),
            Stream.concat(Stream.ofNullable(call).map(each -> each + ";"), statements.stream())
                .map(each -> "  " + each + "\n")
                .collect(Collectors.joining()));
  }

  private String inKotlin(String call, List<String> statements) {
    List<String> declared = new ArrayList<>(isEntity ? List.of(keyName() + ": String") : List.of());
    parameters.forEach((name, field) -> declared.add(quoted(name) + ": " + kotlinName(field)));
    if (mayClash(declared.size())) {
      declared.add("marker: Migration?");
    }
    return "@Migration(%d)\nprivate constructor(%s)%s%s"
        .formatted(
            change.nextNumber(),
            String.join(", ", declared),
            call == null ? "" : " : " + call,
            statements.isEmpty()
                ? ""
                : statements.stream().collect(Collectors.joining("\n  ", " {\n  ", "\n}")));
  }

  /** Whether the class has a constructor of that length, from which a marker must tell this one. */
  private boolean mayClash(int length) {
    return constructorsOf(successor)
        .map(MethodModel::methodTypeSymbol)
        .anyMatch(each -> each.parameterCount() == length);
  }

  private String kotlinName(Field field) {
    KotlinType bare = oldKotlin.layersOf(field).getLast();
    if (!bare.equals(KotlinType.UNDECLARED) && !bare.isDelegate()) {
      return bare.toString().replace('$', '.').replace('!', '?');
    }
    String name = javaName(DeclaredType.of(field, change.type));
    return field.getType().isPrimitive()
        ? Character.toUpperCase(name.charAt(0)) + name.substring(1)
        : name + "?";
  }

  private static String javaName(DeclaredType type) {
    return type.toString().replace('$', '.');
  }
}
