package baton.compiler.application;

import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ATHROW;

import baton.abi.FromJson;
import baton.compiler.application.KotlinSignatures.Declaration;
import baton.compiler.application.KotlinSignatures.Parameter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AnnotationNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Kotlin passes a value class as the bare value inside it, and runs its {@code init} blocks only
 * where one is made. This finds what a value from JSON must go through to become such a parameter.
 */
public final class ValueClasses {
  /** The constructor of a value class, which that parameter of a method must have been through. */
  record Check(int parameter, boolean isNullable, Method constructor) {
    boolean isPrivate() {
      return constructor.is(ACC_PRIVATE);
    }

    AnnotationNode mark() {
      AnnotationNode mark = new AnnotationNode(UNBOXED);
      mark.visit("className", constructor.owner().name.replace('/', '.'));
      mark.visit("parameter", parameter);
      mark.visit("isNullable", isNullable);
      return mark;
    }

    /** False if every value gets through, as it does for a mere name for a string. */
    private boolean mayRefuse() {
      return isPrivate()
          || Arrays.stream(constructor.node().instructions.toArray())
              .anyMatch(
                  each ->
                      each.getOpcode() == ATHROW
                          || (each instanceof MethodInsnNode call
                              && !call.name.matches("checkNotNullParameter|requireNonNull")));
    }
  }

  private static final String UNBOXED = Type.getDescriptor(FromJson.Unboxed.class);

  private final Function<String, ClassNode> classes;

  /** The function gives null for a class that is not the application's. */
  public ValueClasses(Function<String, ClassNode> classes) {
    this.classes = classes;
  }

  /** Marks a workflow whose own parameter has checks, which nothing would run. */
  public void markIfUnchecked(Method workflow) {
    declarationOrAccessorOf(workflow.owner(), workflow.node()).stream()
        .flatMap(declared -> checksOf(declared, workflow.node()).stream())
        .filter(Check::mayRefuse)
        .findFirst()
        .map(Check::mark)
        .ifPresent(mark -> mark.accept(workflow.node().visitAnnotation(UNBOXED, true)));
  }

  /** Whether it is a property's accessor, and none of its parameters has checks. */
  boolean isAccessorWithoutChecks(ClassNode owner, MethodNode method) {
    return KotlinSignatures.accessorOf(owner, method)
        .filter(declared -> checksOf(declared, method).stream().noneMatch(Check::mayRefuse))
        .isPresent();
  }

  /**
   * The value classes that the marks on a workflow or a maker name. Unlike Kotlin's metadata, those
   * outlast pruning.
   */
  public static List<String> markedOn(MethodNode method) {
    return namedIn(method.visibleAnnotations).toList();
  }

  private static Stream<String> namedIn(Object element) {
    return switch (element) {
      case List<?> elements -> elements.stream().flatMap(ValueClasses::namedIn);
      case AnnotationNode mark when mark.desc.equals(UNBOXED) ->
          Stream.of(((String) mark.values.get(1)).replace('.', '/'));
      case AnnotationNode other -> namedIn(other.values);
      case null, default -> Stream.empty();
    };
  }

  /** In the order in which they run: that of a value class inside another comes first. */
  List<Check> checksOf(ClassNode owner, MethodNode method) {
    List<Check> checks = new ArrayList<>();
    if (isBoxing(owner, method)) {
      addChecks(checks, 0, new Parameter(owner.name, false));
      return checks;
    }
    return declarationOf(owner, method).map(each -> checksOf(each, method)).orElse(checks);
  }

  private List<Check> checksOf(Declaration declaration, MethodNode method) {
    List<Check> checks = new ArrayList<>();
    Type[] types = Type.getArgumentTypes(method.desc);
    List<Parameter> declared = declaration.parameters();
    for (int i = 0; i < declared.size(); i++) {
      int index = types.length - declared.size() + i;
      Parameter parameter = declared.get(i);
      if (index >= 0 && !types[index].getInternalName().equals(parameter.className())) {
        addChecks(checks, index, parameter);
      }
    }
    return checks;
  }

  /** Whether Kotlin code may call this constructor, which the JVM has as private. */
  boolean isOpenToKotlin(ClassNode owner, MethodNode method) {
    return isBoxing(owner, method)
        || (method.name.equals("<init>")
            && declarationOf(owner, method).filter(each -> !each.isPrivate()).isPresent());
  }

  private void addChecks(List<Check> checks, int index, Parameter parameter) {
    if (classes.apply(parameter.className()) instanceof ClassNode type
        && constructorOf(type) instanceof MethodNode constructor) {
      for (Check inner : checksOf(type, constructor)) {
        checks.add(new Check(index, inner.isNullable || parameter.isNullable(), inner.constructor));
      }
      checks.add(new Check(index, parameter.isNullable(), new Method(type, constructor)));
    }
  }

  private static boolean isBoxing(ClassNode owner, MethodNode method) {
    return method.name.equals("<init>") && constructorOf(owner) != null;
  }

  /**
   * A value class's primary constructor, which returns what it is given. Null for other classes.
   */
  public static MethodNode constructorOf(ClassNode type) {
    for (MethodNode method : type.methods) {
      if (method.name.equals(FromJson.VALUE_CONSTRUCTOR)
          && Arrays.equals(
              Type.getArgumentTypes(method.desc), new Type[] {Type.getReturnType(method.desc)})) {
        return method;
      }
    }
    return null;
  }

  Optional<Declaration> declarationOrAccessorOf(ClassNode owner, MethodNode method) {
    return declarationOf(owner, method).or(() -> KotlinSignatures.accessorOf(owner, method));
  }

  /** A static method of a class is declared in its companion object. */
  Optional<Declaration> declarationOf(ClassNode owner, MethodNode method) {
    Stream<ClassNode> companions =
        owner.fields.stream()
            .filter(_ -> (method.access & ACC_STATIC) != 0)
            .filter(field -> field.desc.equals("L" + owner.name + "$" + field.name + ";"))
            .flatMap(field -> Stream.ofNullable(classes.apply(owner.name + "$" + field.name)));
    return Stream.concat(Stream.of(owner), companions)
        .flatMap(type -> KotlinSignatures.declarationsOf(type).stream())
        .filter(declaration -> declaration.describes(method))
        .findFirst();
  }
}
