package baton.compiler.state;

import static org.objectweb.asm.Opcodes.ACC_ENUM;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;

import baton.abi.codec.HasInitialiser;
import baton.compiler.application.Application;
import baton.compiler.application.Method;
import baton.compiler.code.CodeText;
import baton.compiler.code.Instructions;
import baton.review.kotlin.KotlinMetadata;
import baton.review.upgrade.StoredCode.Body;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import kotlin.metadata.Attributes;
import kotlin.metadata.KmClass;
import kotlin.metadata.KmValueParameter;
import org.objectweb.asm.AnnotationVisitor;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;

/**
 * Copies each instance field's initialiser into a static method. A deploy that adds the field calls
 * that to learn its value in the objects that are stored already, whose constructors will not run
 * again.
 *
 * <p>Class files do not tell an initialiser from an assignment in a constructor. So a field counts
 * as initialised if every constructor always assigns it something that is not made of parameters.
 * In Kotlin an initialiser may use the parameters, so there only a property that is a parameter
 * itself, and has no default, counts as having none.
 */
public final class FieldInitialisers {
  private static final String METHOD_PREFIX = "baton$initial$";

  private final List<ConstructorCode> constructors;
  private final CodeText text;

  /** Those that call the superclass's, and so hold the initialisers. */
  private final List<ConstructorCode> initialising;

  /** Null for a class of Java's. */
  private final KmClass kotlin;

  private FieldInitialisers(Application application, ClassNode type, CodeText text) {
    this.text = text;
    constructors =
        type.methods.stream()
            .filter(method -> method.name.equals("<init>"))
            .map(method -> new ConstructorCode(new Method(type, method), application.hierarchy()))
            .toList();
    initialising = constructors.stream().filter(each -> !each.delegates()).toList();
    kotlin =
        Optional.ofNullable(application.originalBytes().get(type.name))
            .flatMap(KotlinMetadata::classIn)
            .orElse(null);
  }

  public static void extract(Application application, Map<String, Body> bodies) {
    for (ClassNode type : application.classes()) {
      List<FieldNode> fields = type.fields.stream().filter(FieldInitialisers::mayHaveOne).toList();
      if (!fields.isEmpty() && (type.access & ACC_ENUM) == 0) {
        fields.forEach(new FieldInitialisers(application, type, new CodeText(bodies))::extract);
      }
    }
    application.hierarchy().forgetAnswers();
  }

  /** Kotlin keeps what follows {@code by}, in a list of supertypes, in a synthetic field. */
  private static boolean mayHaveOne(FieldNode field) {
    return (field.access & ACC_STATIC) == 0
        && ((field.access & ACC_SYNTHETIC) == 0 || field.name.startsWith("$$delegate_"));
  }

  private void extract(FieldNode field) {
    Map<ConstructorCode, BitSet> slices = new LinkedHashMap<>();
    for (ConstructorCode constructor : initialising) {
      BitSet slice =
          new FirstAssignment(constructor, field, text)
              .slice(kotlin != null, mayBeLeftToAMethod(field))
              .orElse(null);
      if (slice == null) {
        return;
      } else if (parameterNamed(field.name) instanceof KmValueParameter parameter
          && constructor.parameterCopiedBy(slice) instanceof Integer slot) {
        if (Attributes.getDeclaresDefaultValue(parameter)) {
          extractDefault(field, constructor, slot);
        }
        return;
      }
      slices.put(constructor, slice);
    }
    if (slices.isEmpty()) {
      return;
    }
    AnnotationVisitor mark = mark(field);
    if (initialising.stream()
            .map(each -> text.of(each.instructionsOf(slices.get(each))))
            .distinct()
            .count()
        == 1) {
      ConstructorCode first = initialising.getFirst();
      copyOut(first, slices.get(first), Instructions.freeSlot(first.method.node()), field, mark);
    }
  }

  /** Any other property has an initialiser, which kotlinc leaves out if it is zero or null. */
  private boolean mayBeLeftToAMethod(FieldNode field) {
    return kotlin == null
        || kotlin.getProperties().stream()
            .anyMatch(each -> each.getName().equals(field.name) && Attributes.isLateinit(each));
  }

  /** Of Kotlin's primary constructor. Null if there is none. */
  private KmValueParameter parameterNamed(String name) {
    return Stream.ofNullable(kotlin)
        .flatMap(declared -> declared.getConstructors().stream())
        .filter(constructor -> !Attributes.isSecondary(constructor))
        .flatMap(primary -> primary.getValueParameters().stream())
        .filter(parameter -> parameter.getName().equals(name))
        .findFirst()
        .orElse(null);
  }

  private void extractDefault(FieldNode field, ConstructorCode primary, int slot) {
    AnnotationVisitor mark = mark(field);
    KotlinDefaults.of(primary, constructors)
        .ifPresent(
            defaults ->
                defaults
                    .sliceFor(slot)
                    .ifPresent(slice -> copyOut(defaults.code(), slice, slot, field, mark)));
  }

  /** Unless the mark then gets a method, a deploy that adds the field is refused. */
  private static AnnotationVisitor mark(FieldNode field) {
    return field.visitAnnotation(Type.getDescriptor(HasInitialiser.class), true);
  }

  private static void copyOut(
      ConstructorCode code, BitSet slice, int result, FieldNode field, AnnotationVisitor mark) {
    if (code.standsAlone(slice, field)) {
      code.copyOut(slice, field, result, METHOD_PREFIX + field.name);
      mark.visit("method", METHOD_PREFIX + field.name);
    }
  }
}
