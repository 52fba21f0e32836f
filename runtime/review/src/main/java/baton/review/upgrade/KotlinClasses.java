package baton.review.upgrade;

import baton.abi.codec.CompiledMigration;
import baton.abi.jar.JarLoader;
import baton.review.kotlin.KotlinMetadata;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kotlin.metadata.Attributes;
import kotlin.metadata.ClassKind;
import kotlin.metadata.KmClass;
import kotlin.metadata.KmConstructor;
import kotlin.metadata.KmFunction;
import kotlin.metadata.KmProperty;
import kotlin.metadata.KmValueParameter;
import kotlin.metadata.jvm.JvmExtensionsKt;
import kotlin.metadata.jvm.JvmFieldSignature;

/**
 * What Kotlin declares in one version. It is read from the class files that the jar was compiled
 * from, so it does not depend on which compiler made the jar.
 */
public final class KotlinClasses {
  private final byte[] inputJar;
  private final Map<String, Optional<KmClass>> classes = new HashMap<>();

  /** Null until it is needed. */
  private JarLoader input;

  /**
   * Null stands for a jar of 0.2, which carries no class files. All its classes count as Java's.
   */
  public KotlinClasses(byte[] inputJar) {
    this.inputJar = inputJar;
  }

  private Optional<KmClass> named(String binaryName) {
    return classes.computeIfAbsent(
        binaryName,
        _ -> Optional.ofNullable(classFileOf(binaryName)).flatMap(KotlinMetadata::classIn));
  }

  /** Null if the jar does not carry it. */
  private byte[] classFileOf(String binaryName) {
    if (input == null && inputJar != null) {
      input = new JarLoader(inputJar);
    }
    return input == null ? null : input.entry(binaryName.replace('.', '/') + ".class");
  }

  boolean isKotlin(Class<?> type) {
    return named(type.getName()).isPresent();
  }

  /** The class as it was written. The jar must carry it. */
  ClassModel classModelOf(Class<?> type) {
    return ClassFile.of().parse(classFileOf(type.getName()));
  }

  /** Whether the class or a superclass was written with an {@code equals}. */
  boolean declaresEquals(Class<?> type) {
    return classFileOf(type.getName()) != null
        && (classModelOf(type).methods().stream()
                .anyMatch(method -> method.methodName().equalsString("equals"))
            || declaresEquals(type.getSuperclass()));
  }

  /** The names of the parameters of Kotlin's primary constructor, or null if there is none. */
  List<String> primaryParametersOf(Class<?> type) {
    return named(type.getName()).stream()
        .flatMap(each -> each.getConstructors().stream())
        .filter(each -> !Attributes.isSecondary(each))
        .map(
            primary ->
                primary.getValueParameters().stream().map(KmValueParameter::getName).toList())
        .findAny()
        .orElse(null);
  }

  /**
   * In each constructor or function with that name for the JVM, and with those parameters. An empty
   * name of a parameter matches any.
   */
  Stream<KotlinType> typesOfParameter(
      Class<?> type, String method, List<String> parameters, String name) {
    KmClass owner = named(type.getName()).orElse(null);
    if (owner == null) {
      return Stream.empty();
    }
    boolean isConstructor = method.equals(CompiledMigration.CONSTRUCTOR);
    List<String> written =
        parameters.subList(isConstructor && Attributes.isInner(owner) ? 1 : 0, parameters.size());
    Stream<List<KmValueParameter>> candidates =
        isConstructor
            ? owner.getConstructors().stream()
                .filter(Attributes::isSecondary)
                .map(KmConstructor::getValueParameters)
            : owner.getFunctions().stream()
                .filter(each -> JvmExtensionsKt.getSignature(each).getName().equals(method))
                .map(KmFunction::getValueParameters);
    return candidates
        .filter(declared -> declared.size() == written.size() && areNamed(declared, written))
        .flatMap(List::stream)
        .filter(each -> each.getName().equals(name))
        .map(each -> KotlinType.of(each.getType(), owner));
  }

  private static boolean areNamed(List<KmValueParameter> declared, List<String> names) {
    return IntStream.range(0, names.size())
        .allMatch(i -> names.get(i).isEmpty() || names.get(i).equals(declared.get(i).getName()));
  }

  boolean is(Class<?> type, ClassKind kind) {
    return named(type.getName()).filter(each -> Attributes.getKind(each) == kind).isPresent();
  }

  /** What the field holds. It is {@link KotlinType#UNDECLARED} unless it backs a property. */
  KotlinType typeOf(Field field) {
    return layersOf(field).getFirst();
  }

  /** The value classes that the field holds unboxed, outermost first, and then its bare value. */
  List<KotlinType> layersOf(Field field) {
    String holder = field.getDeclaringClass().getName();
    Optional<KmClass> companion =
        named(holder).map(KmClass::getCompanionObject).flatMap(name -> named(holder + "$" + name));
    for (KmClass owner : Stream.concat(named(holder).stream(), companion.stream()).toList()) {
      for (KmProperty property : owner.getProperties()) {
        if (JvmExtensionsKt.getFieldSignature(property) instanceof JvmFieldSignature backing
            && backing.getName().equals(field.getName())) {
          return layersOf(KotlinType.of(property, owner), backing.getDescriptor());
        }
      }
    }
    return List.of(KotlinType.UNDECLARED);
  }

  private List<KotlinType> layersOf(KotlinType declared, String descriptor) {
    List<KotlinType> layers = new ArrayList<>(List.of(declared));
    while (layers.getLast().isUnboxedAs(descriptor)) {
      layers.add(insideOf(layers.getLast().name()));
    }
    return layers;
  }

  /** The superclass, with the arguments that the class gives it. */
  Optional<KotlinType> superclassOf(Class<?> type) {
    return named(type.getName()).stream()
        .flatMap(owner -> owner.getSupertypes().stream().map(each -> KotlinType.of(each, owner)))
        .filter(each -> each.name().equals(superclassNameOf(type)))
        .findFirst();
  }

  /** As it was written, since the compiler may have put a stand-in in its place. */
  private String superclassNameOf(Class<?> type) {
    return classModelOf(type).superclass().orElseThrow().asInternalName().replace('/', '.');
  }

  /** The type of a value class's one property. */
  private KotlinType insideOf(String valueClass) {
    return named(valueClass)
        .filter(owner -> owner.getInlineClassUnderlyingType() != null)
        .map(owner -> KotlinType.of(owner.getInlineClassUnderlyingType(), owner))
        .orElse(KotlinType.UNDECLARED);
  }
}
