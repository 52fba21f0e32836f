package baton.compiler.runs;

import baton.compiler.application.Hierarchy;
import java.lang.classfile.ClassSignature;
import java.lang.classfile.Signature;
import java.lang.classfile.Signature.TypeArg.Bounded.WildcardIndicator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;

/**
 * A class with its type arguments, an array with its component, or a type variable.
 *
 * @param isDeclared false if it is only the type of a value, which may be narrower than its place
 */
record AppliedType(String name, boolean isDeclared, List<AppliedType> arguments) {
  static final String ARRAY = "Array";
  private static final String VARIABLE = "variable ";

  /** Nothing has told yet, so any other type takes its place. */
  static final AppliedType OPEN = new AppliedType("open type", false, List.of());

  /** Values of different classes meet here, or nothing can show which class it is. */
  static final AppliedType MIXED = new AppliedType("mixed type", false, List.of());

  static AppliedType of(Signature signature) {
    return switch (signature) {
      case Signature.ClassTypeSig type ->
          new AppliedType(
              Type.getType(type.classDesc().descriptorString()).getInternalName(),
              true,
              type.typeArgs().stream()
                  .map(
                      each ->
                          each instanceof Signature.TypeArg.Bounded bound
                                  && bound.wildcardIndicator() != WildcardIndicator.SUPER
                              ? of(bound.boundType())
                              : MIXED)
                  .toList());
      case Signature.ArrayTypeSig array -> of(array.componentSignature()).array();
      case Signature.TypeVarSig variable -> variable(variable.identifier());
      default -> OPEN;
    };
  }

  /** The class, with its own variables as its arguments. */
  static AppliedType inside(String className, Hierarchy hierarchy) {
    return new AppliedType(
        className,
        true,
        hierarchy.find(className) instanceof ClassNode type && type.signature != null
            ? ClassSignature.parseFrom(type.signature).typeParameters().stream()
                .map(each -> variable(each.identifier()))
                .toList()
            : List.of());
  }

  static AppliedType variable(String identifier) {
    return new AppliedType(VARIABLE + identifier, true, List.of());
  }

  boolean isVariable() {
    return name.startsWith(VARIABLE);
  }

  boolean hasVariables() {
    return isVariable() || arguments.stream().anyMatch(AppliedType::hasVariables);
  }

  AppliedType array() {
    return new AppliedType(ARRAY, true, List.of(this));
  }

  AppliedType ofAValue() {
    return new AppliedType(name, false, arguments);
  }

  /** With its variables filled in. */
  AppliedType with(Map<AppliedType, AppliedType> bindings) {
    return isVariable()
        ? bindings.getOrDefault(this, OPEN)
        : new AppliedType(
            name, isDeclared, arguments.stream().map(each -> each.with(bindings)).toList());
  }

  /** What is true of both. */
  AppliedType or(AppliedType other) {
    if (equals(OPEN) || other.equals(OPEN)) {
      return equals(OPEN) ? other : this;
    }
    return hasClassOf(other)
        ? new AppliedType(name, isDeclared && other.isDeclared, zip(other, AppliedType::or))
        : MIXED;
  }

  /** With the other's parts where this one says nothing. */
  AppliedType completedBy(AppliedType other) {
    if (equals(OPEN)) {
      return other;
    }
    return hasClassOf(other)
        ? new AppliedType(name, isDeclared, zip(other, AppliedType::completedBy))
        : this;
  }

  private boolean hasClassOf(AppliedType other) {
    return name.equals(other.name) && arguments.size() == other.arguments.size();
  }

  private List<AppliedType> zip(AppliedType other, BinaryOperator<AppliedType> join) {
    return IntStream.range(0, arguments.size())
        .mapToObj(i -> join.apply(arguments.get(i), other.arguments.get(i)))
        .toList();
  }

  /** Adds to the bindings what this type's variables must be for the actual type to fit it. */
  void bind(AppliedType actual, Map<AppliedType, AppliedType> bindings, Hierarchy hierarchy) {
    if (isVariable()) {
      bindings.merge(this, actual, AppliedType::or);
    } else if (hasVariables()) {
      List<AppliedType> given = actual.as(name, hierarchy).arguments;
      for (int i = 0; i < Math.min(arguments.size(), given.size()); i++) {
        arguments.get(i).bind(given.get(i), bindings, hierarchy);
      }
    }
  }

  /** What this type makes of the variables of one of its supertypes. */
  Map<AppliedType, AppliedType> bindingsOf(String supertype, Hierarchy hierarchy) {
    Map<AppliedType, AppliedType> bindings = new HashMap<>();
    inside(supertype, hierarchy).bind(this, bindings, hierarchy);
    return bindings;
  }

  /** The same type seen as one of its supertypes, or {@link #OPEN} if that is none. */
  AppliedType as(String supertype, Hierarchy hierarchy) {
    if (name.equals(supertype)) {
      return this;
    } else if (hierarchy.find(name) instanceof ClassNode type) {
      return parentsOf(type)
          .filter(parent -> hierarchy.isSubtype(parent.name, supertype))
          .findFirst()
          .map(parent -> parent.with(bindingsOf(name, hierarchy)).as(supertype, hierarchy))
          .orElse(OPEN);
    }
    return OPEN;
  }

  private static Stream<AppliedType> parentsOf(ClassNode type) {
    if (type.signature == null) {
      return Stream.concat(Stream.ofNullable(type.superName), type.interfaces.stream())
          .map(parent -> new AppliedType(parent, true, List.of()));
    }
    ClassSignature signature = ClassSignature.parseFrom(type.signature);
    return Stream.concat(
            Stream.of(signature.superclassSignature()),
            signature.superinterfaceSignatures().stream())
        .map(AppliedType::of);
  }
}
