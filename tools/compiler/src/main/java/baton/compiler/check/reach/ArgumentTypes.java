package baton.compiler.check.reach;

import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ASM9;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.objectweb.asm.signature.SignatureReader;
import org.objectweb.asm.signature.SignatureVisitor;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;

/**
 * The types that a client's arguments get, with their type variables filled in as {@code Shapes}
 * does at run time: from the subclass or the declared type, or else from their bounds.
 */
public final class ArgumentTypes {
  private ArgumentTypes() {}

  /** One list for each entity class that has the workflow, unless those are alike. */
  public static List<List<TypeUse>> parametersOf(Application application, Method workflow) {
    List<ClassNode> receivers = application.hierarchy().concreteSubtypes(workflow.owner().name);
    return (workflow.isStatic() || receivers.isEmpty() ? List.of(workflow.owner()) : receivers)
        .stream()
            .map(
                receiver -> {
                  TypeUse use = new TypeUse(receiver.name, List.of());
                  Map<String, TypeUse> variables = variablesOf(application, use, workflow.owner());
                  bind(application, workflow.node().signature, List.of(), variables);
                  return TypeUse.parametersOf(workflow, variables);
                })
            .distinct()
            .toList();
  }

  /** The instance fields of a class of the application's, inherited ones too. */
  public static Map<Field, TypeUse> fieldsOf(Application application, TypeUse use) {
    Map<Field, TypeUse> fields = new LinkedHashMap<>();
    for (ClassNode owner : lineageOf(application, use.name())) {
      Map<String, TypeUse> variables = variablesOf(application, use, owner);
      for (FieldNode field : owner.fields) {
        if ((field.access & ACC_STATIC) == 0) {
          String signature = Objects.requireNonNullElse(field.signature, field.desc);
          fields.put(new Field(owner, field), TypeUse.of(signature, variables));
        }
      }
    }
    return fields;
  }

  /** A class, and then its superclasses in the application. */
  public static List<ClassNode> lineageOf(Application application, String className) {
    return application.hierarchy().superclasses(className).stream()
        .filter(type -> application.contains(type.name))
        .toList();
  }

  /**
   * What to remember a type by, in a search through fields. It leaves out the arguments' arguments,
   * since a generic class may refer to ever larger types.
   */
  public static List<String> keyOf(TypeUse use) {
    List<String> key = new ArrayList<>(List.of(use.name()));
    use.arguments().forEach(argument -> key.add(argument.name()));
    return key;
  }

  /** What the type variables of a supertype mean in that use of one of its subtypes. */
  private static Map<String, TypeUse> variablesOf(
      Application application, TypeUse use, ClassNode supertype) {
    Hierarchy hierarchy = application.hierarchy();
    ClassNode type = hierarchy.find(use.name());
    Map<String, TypeUse> variables = new HashMap<>();
    List<TypeUse> parents = bind(application, type.signature, use.arguments(), variables);
    if (type.name.equals(supertype.name)) {
      return variables;
    }
    // A class without a signature gives its parents no arguments.
    parents.add(new TypeUse(type.superName, List.of()));
    type.interfaces.forEach(name -> parents.add(new TypeUse(name, List.of())));
    return parents.stream()
        .filter(parent -> hierarchy.isSubtype(parent.name(), supertype.name))
        .findFirst()
        .map(parent -> variablesOf(application, parent, supertype))
        .orElseGet(HashMap::new);
  }

  /** Adds the variables that a signature declares, and returns the supertypes that it names. */
  private static List<TypeUse> bind(
      Application application,
      String signature,
      List<TypeUse> arguments,
      Map<String, TypeUse> variables) {
    List<TypeUse> parents = new ArrayList<>();
    if (signature == null) {
      return parents;
    }
    new SignatureReader(signature)
        .accept(
            new SignatureVisitor(ASM9) {
              private int index = -1;
              private String awaitingBound;

              @Override
              public void visitFormalTypeParameter(String name) {
                variables.remove(name);
                boolean isGiven =
                    ++index < arguments.size()
                        && !arguments.get(index).name().equals(Hierarchy.OBJECT);
                awaitingBound = isGiven ? null : name;
                if (isGiven) {
                  variables.put(name, arguments.get(index));
                }
              }

              @Override
              public SignatureVisitor visitClassBound() {
                String name = awaitingBound;
                awaitingBound = null;
                return new TypeUse.Reader(
                    bound -> {
                      if (name != null && application.contains(bound.name())) {
                        variables.put(name, new TypeUse(bound.name(), List.of()));
                      }
                    },
                    variables);
              }

              @Override
              public SignatureVisitor visitInterfaceBound() {
                return visitClassBound();
              }

              @Override
              public SignatureVisitor visitSuperclass() {
                return new TypeUse.Reader(parents::add, variables);
              }

              @Override
              public SignatureVisitor visitInterface() {
                return visitSuperclass();
              }
            });
    return parents;
  }
}
