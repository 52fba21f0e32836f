package baton.compiler.check;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ACC_TRANSIENT;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.JsonMembers;
import baton.compiler.application.Substitutes;
import baton.compiler.check.reach.ArgumentTypes;
import baton.compiler.check.reach.TypeUse;
import baton.compiler.code.Names;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.tree.ClassNode;

/** Says why one parameter's type cannot be read from JSON, if it cannot. */
final class JsonForms {
  private static final Pattern SCALARS =
      Pattern.compile(
          "java/lang/(String|Boolean|Character|Byte|Short|Integer|Long|Float|Double)"
              + "|java/math/Big(Decimal|Integer)|java/util/UUID"
              + "|java/time/(Instant|Duration|Period|Local(Date|Time|DateTime)|Offset(Date)?Time"
              + "|ZonedDateTime|Year|YearMonth|MonthDay|ZoneId|ZoneOffset)");
  private static final Pattern ANY_VALUE =
      Pattern.compile("java/lang/(Object|Number|CharSequence|Comparable)");
  private static final Pattern SEQUENCES =
      Pattern.compile(
          "java/lang/Iterable|java/util/(Optional(Int|Long|Double)?|(Sequenced)?Collection"
              + "|(Array|Linked)?List|(Sequenced|Sorted|Navigable|Hash|LinkedHash|Tree)?Set"
              + "|(Priority)?Queue|(Array)?Deque|Vector|Stack)");
  private static final Pattern MAPS =
      Pattern.compile("java/util/(Sequenced|Sorted|Navigable|Hash|LinkedHash|Tree)?Map");

  private static final int MOST_VARIABLES = 32;

  private final Application application;
  private final Hierarchy hierarchy;
  private final Set<List<String>> seen = new HashSet<>();

  private final boolean isRead;

  /** For what a client sends. */
  static JsonForms toRead(Application application) {
    return new JsonForms(application, true);
  }

  /** For what is only ever written as JSON, and so needs no way to be made from it. */
  static JsonForms toWrite(Application application) {
    return new JsonForms(application, false);
  }

  private JsonForms(Application application, boolean isRead) {
    this.isRead = isRead;
    this.application = application;
    this.hierarchy = application.hierarchy();
  }

  Optional<String> obstacle(TypeUse parameter) {
    return parameter.name().equals(Hierarchy.OBJECT)
        ? Optional.of("Object does not say what a client should send")
        : within(parameter);
  }

  private Optional<String> within(TypeUse type) {
    String name = type.name();
    if (isScalar(name) || hierarchy.isEntity(name)) {
      return Optional.empty();
    }
    if (name.equals("java/util/EnumSet") || name.equals("java/util/EnumMap")) {
      return type.arguments().isEmpty() || !isEnum(type.arguments().getFirst().name())
          ? Optional.of(Names.simple(name) + " does not say which enum it holds")
          : firstIn(type.arguments());
    }
    if (MAPS.matcher(name).matches() && !type.arguments().isEmpty()) {
      String key = type.arguments().getFirst().name();
      if (!isScalar(key)) {
        return Optional.of("a map's keys must be strings, numbers or enums");
      }
    }
    if (name.equals(TypeUse.ARRAY)
        || SEQUENCES.matcher(name).matches()
        || MAPS.matcher(name).matches()) {
      return firstIn(type.arguments());
    }
    ClassNode declared = name.startsWith(Substitutes.PACKAGE) ? null : application.find(name);
    if (declared == null) {
      return Optional.of(Names.qualified(name) + " cannot be written as JSON");
    }
    return firstIn(type.arguments()).or(() -> inClass(declared, type));
  }

  private Optional<String> inClass(ClassNode type, TypeUse use) {
    if (!seen.add(ArgumentTypes.keyOf(use))) {
      return Optional.empty();
    }
    List<ClassNode> variants = variantsOf(type);
    if (!variants.isEmpty()) {
      return variants.stream().map(Application::simpleName).distinct().count() < variants.size()
          ? Optional.of("two records of " + Names.simple(type.name) + " have the same simple name")
          : variants.stream().flatMap(variant -> inVariant(variant).stream()).findFirst();
    }
    if ((type.access & ACC_ABSTRACT) != 0) {
      return hierarchy.mayBeEntity(type.name)
          ? Optional.empty()
          : Optional.of(Names.simple(type.name) + " is abstract, so the class to make is unknown");
    }
    for (ClassNode parent : hierarchy.superclasses(type.name)) {
      if (!application.contains(parent.name) && !parent.name.matches("java/lang/(Object|Record)")) {
        return Optional.of(Names.simple(type.name) + " extends " + Names.qualified(parent.name));
      }
    }
    for (Map.Entry<Field, TypeUse> typed : ArgumentTypes.fieldsOf(application, use).entrySet()) {
      Field field = typed.getKey();
      if (field.is(ACC_SYNTHETIC) && field.is(ACC_FINAL)) {
        return Optional.of(Names.simple(type.name) + " is an inner class");
      } else if (field.is(ACC_SYNTHETIC)) {
        continue; // A cache, which is left out of JSON.
      }
      Optional<String> why = field.is(ACC_TRANSIENT) ? Optional.empty() : within(typed.getValue());
      if (why.isPresent()) {
        return Optional.of("in " + field + ", " + why.get());
      }
    }
    return !isRead || type.superName.equals("java/lang/Record") ? Optional.empty() : inMaking(type);
  }

  /** Its type arguments are the sealed interface's, which have been checked. */
  private Optional<String> inVariant(ClassNode variant) {
    TypeUse unknown = new TypeUse(TypeUse.VARIABLE, List.of());
    return inClass(
        variant, new TypeUse(variant.name, Collections.nCopies(MOST_VARIABLES, unknown)));
  }

  private Optional<String> inMaking(ClassNode type) {
    String name = Names.simple(type.name);
    if (!JsonMembers.hasMaker(type)) {
      return Optional.of(
          name
              + " has no builder, and no constructor, other than private, whose parameters match its fields");
    }
    return JsonMembers.takesAnyField(ArgumentTypes.lineageOf(application, type.name))
        ? Optional.empty()
        : Optional.of(
            name
                + " has only private fields, or ones that no workflow's package can see, and no constructor or setter that takes one");
  }

  /** The records of a sealed interface, or none if it permits anything else. */
  private List<ClassNode> variantsOf(ClassNode type) {
    List<ClassNode> subtypes = hierarchy.subtypes(type.name);
    boolean isSealed =
        subtypes.stream()
            .allMatch(
                each ->
                    hierarchy.isInterface(each.name)
                        ? each.permittedSubclasses != null
                        : each.superName.equals("java/lang/Record"));
    return isSealed && hierarchy.isInterface(type.name)
        ? hierarchy.concreteSubtypes(type.name)
        : List.of();
  }

  private Optional<String> firstIn(List<TypeUse> types) {
    return types.stream().flatMap(type -> within(type).stream()).findFirst();
  }

  private boolean isScalar(String name) {
    return name.equals(TypeUse.PRIMITIVE)
        || name.equals(TypeUse.VARIABLE)
        || SCALARS.matcher(name).matches()
        || ANY_VALUE.matcher(name).matches()
        || isEnum(name);
  }

  private boolean isEnum(String name) {
    return !name.equals("java/lang/Enum") && hierarchy.isSubtype(name, "java/lang/Enum");
  }
}
