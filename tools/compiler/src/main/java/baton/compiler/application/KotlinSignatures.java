package baton.compiler.application;

import baton.review.kotlin.KotlinMetadata;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import kotlin.metadata.Attributes;
import kotlin.metadata.KmClassifier;
import kotlin.metadata.KmConstructor;
import kotlin.metadata.KmDeclarationContainer;
import kotlin.metadata.KmFunction;
import kotlin.metadata.KmPackage;
import kotlin.metadata.KmProperty;
import kotlin.metadata.KmType;
import kotlin.metadata.KmValueParameter;
import kotlin.metadata.Visibility;
import kotlin.metadata.jvm.JvmExtensionsKt;
import kotlin.metadata.jvm.JvmFieldSignature;
import kotlin.metadata.jvm.JvmMetadataUtil;
import kotlin.metadata.jvm.JvmMethodSignature;
import kotlin.metadata.jvm.KotlinClassMetadata;
import org.objectweb.asm.tree.AnnotationNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * The constructors and functions in a class's {@link KotlinMetadata}. Nothing else says that a
 * {@code long} parameter is a value class in Kotlin.
 */
public final class KotlinSignatures {
  /** {@code className} is empty if the type is a variable. */
  public record Parameter(String className, boolean isNullable) {}

  /** A constructor or function, which the JVM may know by other types than Kotlin does. */
  record Declaration(
      String name,
      String descriptor,
      boolean isPrivate,
      List<Parameter> parameters,
      Parameter result) {
    /** A constructor that takes a value class is private, and is called through one with this. */
    boolean describes(MethodNode method) {
      return name.equals(method.name)
          && descriptor.replace(JsonMembers.KOTLIN_MARKER + ")", ")").equals(method.desc);
    }
  }

  private static final Parameter UNIT = new Parameter("kotlin/Unit", false);

  private KotlinSignatures() {}

  /** None for a class that is not Kotlin's. */
  static List<Declaration> declarationsOf(ClassNode type) {
    return switch (metadataOf(type)) {
      case KotlinClassMetadata.Class declared ->
          Stream.concat(
                  declared.getKmClass().getConstructors().stream().flatMap(KotlinSignatures::of),
                  functionsOf(declared.getKmClass()))
              .toList();
      case KotlinClassMetadata.FileFacade file -> functionsOf(file.getKmPackage()).toList();
      case KotlinClassMetadata.MultiFileClassPart part -> functionsOf(part.getKmPackage()).toList();
      case null, default -> List.of();
    };
  }

  /** Empty unless Kotlin declares that constructor, function or accessor. */
  public static List<Parameter> parametersOf(Method method) {
    return Stream.concat(
            declarationsOf(method.owner()).stream(),
            accessorOf(method.owner(), method.node()).stream())
        .filter(declared -> declared.describes(method.node()))
        .findFirst()
        .map(Declaration::parameters)
        .orElse(List.of());
  }

  /** The type of the function's result, or of the property with that getter or field. */
  public static Optional<Parameter> resultOf(ClassNode type, String name, String descriptor) {
    KmDeclarationContainer container = containerOf(type);
    JvmMethodSignature method = new JvmMethodSignature(name, descriptor);
    JvmFieldSignature field = new JvmFieldSignature(name, descriptor);
    return Stream.concat(
            container.getFunctions().stream()
                .filter(
                    each ->
                        JvmExtensionsKt.getSignature(each) instanceof JvmMethodSignature jvm
                            && (jvm.equals(method) || name.equals(jvm.getName() + "$default")))
                .map(KmFunction::getReturnType),
            container.getProperties().stream()
                .filter(
                    each ->
                        method.equals(JvmExtensionsKt.getGetterSignature(each))
                            || field.equals(JvmExtensionsKt.getFieldSignature(each)))
                .map(KmProperty::getReturnType))
        .findFirst()
        .map(KotlinSignatures::parameterOf);
  }

  public static boolean isKotlin(ClassNode type) {
    return metadataOf(type) != null;
  }

  /** Whether it is the getter or setter of a property. */
  public static boolean isAccessor(Method method) {
    return accessorOf(method.owner(), method.node()).isPresent();
  }

  /** Empty unless it is a property's getter or setter. */
  static Optional<Declaration> accessorOf(ClassNode type, MethodNode method) {
    return containerOf(type).getProperties().stream()
        .flatMap(KotlinSignatures::accessorsOf)
        .filter(accessor -> accessor.describes(method))
        .findFirst();
  }

  private static Stream<Declaration> accessorsOf(KmProperty property) {
    KmType receiver = property.getReceiverParameterType();
    KmType value = property.getReturnType();
    return Stream.concat(
        declaration(
            JvmExtensionsKt.getGetterSignature(property),
            false,
            Stream.ofNullable(receiver),
            parameterOf(value)),
        declaration(
            JvmExtensionsKt.getSetterSignature(property),
            false,
            Stream.of(receiver, value).filter(Objects::nonNull),
            UNIT));
  }

  private static KmDeclarationContainer containerOf(ClassNode type) {
    return switch (metadataOf(type)) {
      case KotlinClassMetadata.Class declared -> declared.getKmClass();
      case KotlinClassMetadata.FileFacade file -> file.getKmPackage();
      case KotlinClassMetadata.MultiFileClassPart part -> part.getKmPackage();
      case null, default -> new KmPackage();
    };
  }

  /** Null for a class that is not Kotlin's. */
  static KotlinClassMetadata metadataOf(ClassNode type) {
    for (AnnotationNode annotation :
        Objects.requireNonNullElse(type.visibleAnnotations, List.<AnnotationNode>of())) {
      if (annotation.desc.equals(KotlinMetadata.DESCRIPTOR) && annotation.values != null) {
        Map<String, Object> elements = new HashMap<>();
        for (int i = 0; i < annotation.values.size(); i += 2) {
          elements.put((String) annotation.values.get(i), annotation.values.get(i + 1));
        }
        return KotlinMetadata.read(elements).orElse(null);
      }
    }
    return null;
  }

  private static Stream<Declaration> functionsOf(KmDeclarationContainer container) {
    return container.getFunctions().stream().flatMap(KotlinSignatures::of);
  }

  private static Stream<Declaration> of(KmConstructor constructor) {
    return declaration(
        JvmExtensionsKt.getSignature(constructor),
        Attributes.getVisibility(constructor) == Visibility.PRIVATE,
        constructor.getValueParameters().stream().map(KmValueParameter::getType),
        UNIT);
  }

  private static Stream<Declaration> of(KmFunction function) {
    return declaration(
        JvmExtensionsKt.getSignature(function),
        false,
        Stream.concat(
            Stream.ofNullable(function.getReceiverParameterType()),
            function.getValueParameters().stream().map(KmValueParameter::getType)),
        parameterOf(function.getReturnType()));
  }

  private static Stream<Declaration> declaration(
      JvmMethodSignature signature, boolean isPrivate, Stream<KmType> types, Parameter result) {
    List<Parameter> parameters = types.map(KotlinSignatures::parameterOf).toList();
    return Stream.ofNullable(signature)
        .map(
            jvm ->
                new Declaration(jvm.getName(), jvm.getDescriptor(), isPrivate, parameters, result));
  }

  private static Parameter parameterOf(KmType type) {
    return new Parameter(
        type.getClassifier() instanceof KmClassifier.Class named
            ? JvmMetadataUtil.toJvmInternalName(named.getName())
            : "",
        Attributes.isNullable(type));
  }
}
