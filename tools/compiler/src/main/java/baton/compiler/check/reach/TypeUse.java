package baton.compiler.check.reach;

import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ASM9;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.objectweb.asm.signature.SignatureReader;
import org.objectweb.asm.signature.SignatureVisitor;
import org.objectweb.asm.tree.ClassNode;

/** A declared type with its type arguments. An array's only argument is its element type. */
public record TypeUse(String name, List<TypeUse> arguments) {
  public static final String ARRAY = "[";
  public static final String PRIMITIVE = "primitive";
  public static final String VARIABLE = "variable";

  public static TypeUse of(Field field) {
    return of(field.node().signature != null ? field.node().signature : field.node().desc);
  }

  public static TypeUse of(String signature) {
    return of(signature, Map.of());
  }

  /** With those type variables filled in. */
  static TypeUse of(String signature, Map<String, TypeUse> variables) {
    List<TypeUse> found = new ArrayList<>();
    new SignatureReader(signature).acceptType(new Reader(found::add, variables));
    return found.getFirst();
  }

  public static List<TypeUse> parametersOf(Method method) {
    return parametersOf(method, Map.of());
  }

  static List<TypeUse> parametersOf(Method method, Map<String, TypeUse> variables) {
    List<TypeUse> found = new ArrayList<>();
    String signature = method.node().signature;
    new SignatureReader(signature != null ? signature : method.node().desc)
        .accept(
            new SignatureVisitor(ASM9) {
              @Override
              public SignatureVisitor visitParameterType() {
                return new Reader(found::add, variables);
              }
            });
    return found;
  }

  public static List<TypeUse> argumentsOfSuperclass(ClassNode type) {
    List<TypeUse> found = new ArrayList<>();
    if (type.signature != null) {
      new SignatureReader(type.signature)
          .accept(
              new SignatureVisitor(ASM9) {
                @Override
                public SignatureVisitor visitSuperclass() {
                  return new Reader(parent -> found.addAll(parent.arguments), Map.of());
                }
              });
    }
    return found;
  }

  /** Those that the class and its superclasses in the application declare. */
  public static List<Field> instanceFields(Application application, String className) {
    return application.hierarchy().superclasses(className).stream()
        .filter(type -> application.contains(type.name))
        .flatMap(type -> type.fields.stream().map(node -> new Field(type, node)))
        .filter(field -> !field.is(ACC_STATIC))
        .toList();
  }

  static final class Reader extends SignatureVisitor {
    private final Consumer<TypeUse> result;
    private final List<TypeUse> arguments = new ArrayList<>();
    private final Map<String, TypeUse> variables;
    private String name;

    Reader(Consumer<TypeUse> result, Map<String, TypeUse> variables) {
      super(ASM9);
      this.variables = variables;
      this.result = result;
    }

    @Override
    public void visitBaseType(char descriptor) {
      result.accept(new TypeUse(PRIMITIVE, List.of()));
    }

    @Override
    public void visitTypeVariable(String variable) {
      result.accept(variables.getOrDefault(variable, new TypeUse(VARIABLE, List.of())));
    }

    @Override
    public SignatureVisitor visitArrayType() {
      return new Reader(element -> result.accept(new TypeUse(ARRAY, List.of(element))), variables);
    }

    @Override
    public void visitClassType(String className) {
      name = className;
    }

    @Override
    public void visitInnerClassType(String innerName) {
      name += "$" + innerName;
    }

    @Override
    public void visitTypeArgument() {
      arguments.add(new TypeUse(Hierarchy.OBJECT, List.of()));
    }

    @Override
    public SignatureVisitor visitTypeArgument(char wildcard) {
      return new Reader(arguments::add, variables);
    }

    @Override
    public void visitEnd() {
      result.accept(new TypeUse(name, List.copyOf(arguments)));
    }
  }
}
