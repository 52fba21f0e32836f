package baton.review.upgrade;

import baton.Entity;
import baton.abi.codec.Constructed;
import baton.abi.codec.StoredClasses;
import baton.steps.calls.HiddenMembers;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Writes the migration that a refusal prints: a constructor for a record or the like, and otherwise
 * a method. It takes every old field that would otherwise be lost. Each value that only its author
 * knows is a {@code TODO}, which does not compile in Java and throws in Kotlin, so an unfinished
 * one cannot be deployed.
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
    Map<String, Field> fields = StoredClasses.fieldsOf(successor);
    fields.entrySet().removeIf(each -> !isVisible(each.getKey(), each.getValue()));
    List<String> components = componentNames();
    boolean isValue =
        !isEntity
            && components != null
            && Set.copyOf(components).equals(fields.keySet())
            && (successor.getRecordComponents() != null || open.stream().anyMatch(this::isFinal));
    List<String> parts =
        isValue
            ? components.stream().map(this::valueOf).toList()
            : fields.values().stream().filter(open::contains).map(this::statementFor).toList();
    change.oldFields.forEach(
        (name, field) -> {
          if (isVisible(name, field) && !change.keptAs.containsKey(name)) {
            parameters.put(name, field);
          }
        });
    return "@Migration(%d)\nprivate %s"
        .formatted(change.nextNumber(), isValue ? constructor(parts) : method(parts))
        .indent(2)
        .stripTrailing();
  }

  private String statementFor(Field field) {
    String assignment = "this.%s = %s%s".formatted(quoted(field.getName()), todo(), end());
    if (!isFinal(field)) {
      return assignment;
    } else if (field.isAnnotationPresent(Constructed.class)) {
      return assignment + (isKotlin ? " // Make it a var." : " // Take away its final.");
    }
    return "%s%s // Fill this.%s, which has only its initial value."
        .formatted(todo(), end(), field.getName());
  }

  private static boolean isVisible(String name, Field field) {
    return !HiddenMembers.isField(name) && !field.isSynthetic();
  }

  /** Of a record, or of Kotlin's primary constructor. Null if the class has neither. */
  private List<String> componentNames() {
    return isKotlin
        ? nextKotlin.primaryParametersOf(successor)
        : successor.getRecordComponents() == null
            ? null
            : Stream.of(successor.getRecordComponents()).map(RecordComponent::getName).toList();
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

  private String method(List<String> statements) {
    return "%s migrateTo%d(%s) %s"
        .formatted(
            isKotlin ? "fun" : "void",
            change.nextNumber(),
            String.join(", ", declarations()),
            block(statements.isEmpty() ? List.of(todo() + end()) : statements));
  }

  private String constructor(List<String> arguments) {
    List<String> declared = declarations();
    if (mayClash(declared.size())) {
      declared.add(isKotlin ? "marker: Migration?" : "Migration marker");
    }
    String call = "this(%s)".formatted(String.join(", ", arguments));
    List<String> statements = new ArrayList<>(isKotlin ? List.of() : List.of(call + ";"));
    if (!arguments.contains(todo())) {
      statements.add(todo() + end());
    }
    return "%s(%s)%s%s"
        .formatted(
            isKotlin ? "constructor" : successor.getSimpleName(),
            String.join(", ", declared),
            isKotlin ? " : " + call : "",
            statements.isEmpty() ? "" : " " + block(statements));
  }

  private static String block(List<String> statements) {
    return statements.stream().collect(Collectors.joining("\n  ", "{\n  ", "\n}"));
  }

  private List<String> declarations() {
    List<String> declared = new ArrayList<>();
    parameters.forEach(
        (name, field) ->
            declared.add(
                isKotlin
                    ? quoted(name) + ": " + kotlinName(field)
                    : javaName(DeclaredType.of(field, change.type)) + " " + name));
    return declared;
  }

  /** Whether the class has a constructor of that length, from which a marker must tell this one. */
  private boolean mayClash(int length) {
    return nextKotlin.classModelOf(successor).methods().stream()
        .filter(each -> each.methodName().equalsString("<init>"))
        .anyMatch(each -> each.methodTypeSymbol().parameterCount() == length);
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
