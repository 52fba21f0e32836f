package baton.compiler.application;

import static org.objectweb.asm.Opcodes.*;

import baton.abi.FromJson;
import baton.compiler.application.ValueClasses.Check;
import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.AnnotationNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Finds the ways that other code has to make an object of a plain class, and marks them with {@link
 * FromJson}. A client gets no others, so it cannot pass by a constructor's or a setter's checks.
 */
public final class JsonMembers {
  private static final String MARKS = "L" + Type.getInternalName(FromJson.class);
  static final String KOTLIN_MARKER = "Lkotlin/jvm/internal/DefaultConstructorMarker;";

  private static final String WHOLE_NUMBER = "int|long|java.lang.(Integer|Long)";

  /** The highest visibility. Private is 0. */
  private static final int PUBLIC = 2;

  /** Each of its parameters stands for the field at the same index, for some only by a guess. */
  private record Maker(MethodNode method, List<String> fields, List<String> guessed) {}

  private final List<ClassNode> lineage;
  private final ClassNode type;
  private final Map<String, FieldNode> fields = new LinkedHashMap<>();

  private final ValueClasses valueClasses;

  private final Predicate<String> hasCallers;

  private JsonMembers(
      List<ClassNode> lineage, ValueClasses valueClasses, Predicate<String> hasCallers) {
    this.hasCallers = hasCallers;
    this.valueClasses = valueClasses;
    this.lineage = lineage;
    type = lineage.getFirst();
    lineage.forEach(
        each -> instanceFields(each).forEach(field -> fields.putIfAbsent(field.name, field)));
  }

  /**
   * Marking twice is harmless.
   *
   * @param lineage a class, and then its superclasses in the application
   * @param classes gives null for a name that is not the application's
   * @param hasCallers whether a package has a class that {@link #takesArguments}
   */
  public static void mark(
      List<ClassNode> lineage, Function<String, ClassNode> classes, Predicate<String> hasCallers) {
    ValueClasses valueClasses = new ValueClasses(classes);
    for (int i = 0; i < lineage.size(); i++) {
      List<ClassNode> ownerAndHeirs = lineage.subList(0, i + 1);
      instanceFields(lineage.get(i))
          .forEach(field -> markField(ownerAndHeirs, field, valueClasses, hasCallers));
    }
    // Once only, since pruning takes away methods and Kotlin's metadata, which the choice rests on.
    ClassNode type = lineage.getFirst();
    if (!has(type.visibleAnnotations, FromJson.Examined.class)) {
      type.visibleAnnotations = with(type.visibleAnnotations, FromJson.Examined.class);
      new JsonMembers(lineage, valueClasses, hasCallers)
          .markMakersAndBridges(
              new JsonBridges(lineage, classes, hasCallers.test(packageOf(type))));
    }
  }

  private void markMakersAndBridges(JsonBridges bridges) {
    if (makers(true).isEmpty()) {
      bridges.addCompanionsFactories();
    }
    List<Maker> certain = makers(false);
    boolean takesFields = certain.stream().anyMatch(maker -> !maker.fields.isEmpty());
    List<Maker> makers = takesFields ? certain : makers(true);
    if ((type.access & (ACC_ABSTRACT | ACC_ENUM)) != 0) {
      makers.forEach(this::markMaker);
      return;
    }
    List<String> taken = new ArrayList<>(fields.keySet());
    makers.forEach(maker -> taken.retainAll(maker.fields));
    if (!markBuilder(bridges, makers, taken)) {
      makers.forEach(this::markMaker);
    }
    for (FieldNode field : fields.values()) {
      if (!taken.contains(field.name) && !hasSetter(field)) {
        bridges.bridgeSetter(field, !hasMark(field.visibleAnnotations));
      }
    }
  }

  /**
   * A builder may have the only checks. So it is used unless the class is as open without it. If it
   * is, it replaces the fields that are taken by its own.
   */
  private boolean markBuilder(JsonBridges bridges, List<Maker> others, List<String> taken) {
    for (JsonBridges.Builder builder : bridges.builders()) {
      Maker start = match(builder.start().node());
      if (start == null) {
        continue;
      }
      List<String> built = new ArrayList<>(start.fields);
      fields.values().stream()
          .filter(field -> bridges.setterIn(builder, field).isPresent())
          .forEach(field -> built.add(field.name));
      boolean othersSuffice =
          built.stream()
              .allMatch(
                  name ->
                      (canBeSet(name) && !isFinalScalar(fields.get(name)))
                          || others.stream().anyMatch(m -> m.fields.contains(name)));
      if (othersSuffice && visibility(others) == PUBLIC) {
        return false;
      }
      markMaker(new Maker(bridges.bridge(builder, fields.values()), start.fields, start.guessed));
      taken.clear();
      taken.addAll(built);
      return true;
    }
    return false;
  }

  /** Whether a client's JSON may arrive at it, as an argument or as an effect's answer. */
  public static boolean takesArguments(ClassNode type) {
    return type.interfaces.contains(OptIns.SENDER)
        || OptIns.RUN.equals(type.superName)
        || "baton/Run".equals(type.superName)
        || type.methods.stream()
            .anyMatch(each -> new Method(type, each).isWorkflow() && !each.name.startsWith("$"));
  }

  public static String packageOf(ClassNode type) {
    return type.name.substring(0, type.name.lastIndexOf('/') + 1);
  }

  public static void markOwnerOfWorkflow(ClassNode type) {
    type.visibleAnnotations = with(type.visibleAnnotations, FromJson.class);
  }

  /** Whether Baton may call it by reflection, to make an argument. */
  public static boolean isMarked(MethodNode method) {
    return hasMark(method.visibleAnnotations);
  }

  public static boolean hasMaker(ClassNode type) {
    return type.methods.stream()
        .anyMatch(method -> has(method.visibleAnnotations, FromJson.Makes.class));
  }

  /** False if a client could say nothing about an object that has fields. */
  public static boolean takesAnyField(List<ClassNode> lineage) {
    List<FieldNode> all = lineage.stream().flatMap(each -> instanceFields(each).stream()).toList();
    return all.isEmpty()
        || all.stream().anyMatch(field -> hasMark(field.visibleAnnotations))
        || lineage.stream()
            .flatMap(each -> each.methods.stream())
            .anyMatch(method -> isMarked(method) && Type.getArgumentCount(method.desc) > 0);
  }

  /** A subclass may be the one to guard an inherited field with a setter. */
  private static void markField(
      List<ClassNode> ownerAndHeirs,
      FieldNode field,
      ValueClasses valueClasses,
      Predicate<String> hasCallers) {
    if ((field.access & ACC_PRIVATE) == 0) {
      ownerAndHeirs.forEach(each -> markSetter(each, field, valueClasses, hasCallers));
    }
    ClassNode owner = ownerAndHeirs.getLast();
    boolean isOpen =
        (field.access & ACC_PUBLIC) != 0
            || ((field.access & ACC_PRIVATE) == 0
                && hasCallers.test(packageOf(owner))
                && owner.methods.stream()
                    .noneMatch(method -> guards(method, field) && !unpacks(owner, method)));
    if (markSetter(owner, field, valueClasses, hasCallers) || !isOpen) {
      return;
    } else if ((field.access & ACC_FINAL) == 0) {
      field.visibleAnnotations =
          with(field.visibleAnnotations, FromJson.Sets.class, "value", field.name);
    } else {
      field.visibleAnnotations = with(field.visibleAnnotations, FromJson.Exposed.class);
    }
  }

  /**
   * Whether it is a constructor that checks or computes something from its parameters, and that
   * gives the field something other than a constant or an empty object.
   */
  private static boolean guards(MethodNode method, FieldNode field) {
    boolean hasReadParameter = false;
    boolean doesMore = false;
    boolean assigns = false;
    for (AbstractInsnNode each : method.instructions) {
      int opcode = each.getOpcode();
      if (each instanceof VarInsnNode local) {
        hasReadParameter |= local.var > 0;
      } else if (each instanceof FieldInsnNode write && opcode == PUTFIELD) {
        assigns |=
            hasReadParameter && write.name.equals(field.name) && !isFixed(write.getPrevious());
      } else if (!(each instanceof MethodInsnNode call && call.name.equals("<init>"))) {
        doesMore |=
            hasReadParameter && opcode > LDC && opcode != NEW && opcode != DUP && opcode != RETURN;
      }
    }
    return method.name.equals("<init>") && doesMore && assigns;
  }

  /** Whether it fills the fields from something else, as one that copies or parses does. */
  private static boolean unpacks(ClassNode owner, MethodNode constructor) {
    List<Type> parameters = List.of(Type.getArgumentTypes(constructor.desc));
    boolean takesAField = false;
    int slot = 1;
    for (int i = 0; i < parameters.size(); i++) {
      String name = nameOf(constructor, i, slot);
      takesAField |= owner.fields.stream().anyMatch(field -> field.name.equals(name));
      slot += parameters.get(i).getSize();
    }
    long guarded =
        instanceFields(owner).stream().filter(field -> guards(constructor, field)).count();
    return !takesAField
        && (parameters.contains(Type.getObjectType(owner.name))
            || (parameters.equals(List.of(Type.getType(String.class))) && guarded > 1));
  }

  private static boolean isFixed(AbstractInsnNode value) {
    return value instanceof MethodInsnNode call
        ? call.name.equals("<init>") && call.desc.equals("()V")
        : value.getOpcode() >= ACONST_NULL && value.getOpcode() <= LDC;
  }

  private static boolean markSetter(
      ClassNode owner, FieldNode field, ValueClasses valueClasses, Predicate<String> hasCallers) {
    Optional<MethodNode> found =
        owner.methods.stream()
            .filter(
                method ->
                    isSetter(owner, method, field, valueClasses)
                        && isSeen(owner, method, hasCallers))
            .min(
                Comparator.comparing(each -> !accepts(Type.getArgumentTypes(each.desc)[0], field)));
    found.ifPresent(
        setter ->
            setter.visibleAnnotations =
                with(setter.visibleAnnotations, FromJson.Sets.class, "value", field.name));
    return found.isPresent();
  }

  /**
   * Kotlin's setter of {@code isOpen} is {@code setOpen}. An internal one ends in {@code $module}.
   * A bean's is {@code setxCoord} for {@code xCoord}, and {@code setId} for {@code _id} or {@code
   * mId}. That of a value class has a hash after a hyphen, and would pass by the class's checks.
   */
  private static boolean isSetter(
      ClassNode owner, MethodNode method, FieldNode field, ValueClasses valueClasses) {
    String name = field.name.substring(0, 1).toUpperCase(Locale.ROOT) + field.name.substring(1);
    String own = method.name.replaceFirst("-.*|\\$\\w+$", "");
    String bare = field.name.replaceFirst("^(_|m(?=[A-Z]))|_$", "");
    return (own.equals("set" + name)
            || own.equals("set" + name.replaceFirst("^Is(?=[A-Z])", ""))
            || (own.equalsIgnoreCase("set" + bare)
                && isComputedFrom(method, field, 1)
                && !assignsAnother(method, bare, field)))
        && (method.access & (ACC_PRIVATE | ACC_STATIC | ACC_SYNTHETIC)) == 0
        && Type.getArgumentCount(method.desc) == 1
        && converts(Type.getArgumentTypes(method.desc)[0], field)
        && (!method.name.contains("-") || valueClasses.isAccessorWithoutChecks(owner, method));
  }

  /** A setter of {@code name} may keep something that it derives in {@code _name}. */
  private static boolean assignsAnother(MethodNode setter, String name, FieldNode field) {
    return Stream.of(setter.instructions.toArray())
        .anyMatch(
            each ->
                each instanceof FieldInsnNode write
                    && write.getOpcode() == PUTFIELD
                    && write.name.equalsIgnoreCase(name)
                    && !write.name.equals(field.name));
  }

  /** A constructor that is less visible than a factory may leave its checks to that factory. */
  private List<Maker> makers(boolean guesses) {
    List<Maker> matched =
        type.methods.stream()
            .filter(method -> method.name.equals("<init>") || isFactory(method))
            .filter(method -> !MigrationMarks.isOnlyAMigration(type, method))
            .filter(
                method ->
                    (method.access & ACC_SYNTHETIC) == 0
                        || valueClasses.isOpenToKotlin(type, method))
            .filter(
                method -> valueClasses.checksOf(type, method).stream().noneMatch(Check::isPrivate))
            .map(this::match)
            .filter(each -> each != null && !(isFactory(each.method) && each.fields.isEmpty()))
            .toList();
    int leastVisibility = hasCallers.test(packageOf(type)) ? 0 : visibility(matched);
    List<Maker> all =
        matched.stream()
            .filter(each -> visibility(each.method) >= leastVisibility || isBeanConstructor(each))
            .filter(each -> guesses || each.guessed.isEmpty())
            .toList();
    List<Maker> constructors =
        all.stream()
            .filter(each -> !isFactory(each.method) && visibility(each.method) > 0)
            .toList();
    List<Maker> factories =
        all.stream().filter(each -> isFactory(each.method) && visibility(each.method) > 0).toList();
    if (factories.size() > 1) {
      factories =
          factories.stream().filter(each -> each.method.name.matches("of|valueOf")).toList();
    }
    if (constructors.stream().noneMatch(each -> each.fields.isEmpty())
        && visibility(factories) > visibility(constructors)) {
      return factories;
    } else if (!factories.isEmpty()
        && constructors.stream().allMatch(each -> each.fields.isEmpty())
        && factories.getFirst().fields.stream().anyMatch(name -> !canBeSet(name))) {
      // A constructor without parameters may be there only for a framework.
      return Stream.concat(constructors.stream(), factories.stream()).toList();
    }
    // A private class's constructor is private unless it says otherwise.
    boolean isPrivate =
        type.innerClasses.stream()
            .anyMatch(inner -> inner.name.equals(type.name) && (inner.access & ACC_PRIVATE) != 0);
    return constructors.isEmpty() && isPrivate && type.methods.stream().noneMatch(this::isFactory)
        ? all
        : constructors;
  }

  /** It gives away nothing that the setters do not. */
  private boolean isBeanConstructor(Maker maker) {
    return maker.fields.isEmpty() && fields.keySet().stream().allMatch(this::canBeSet);
  }

  private boolean canBeSet(String name) {
    FieldNode field = fields.get(name);
    return hasMark(field.visibleAnnotations) || hasSetter(field);
  }

  /** A field that is final can be given a value only by filling it. */
  private static boolean isFinalScalar(FieldNode field) {
    return (field.access & ACC_FINAL) != 0
        && !accepts(Type.getType(Collection.class), field)
        && !accepts(Type.getType(Map.class), field);
  }

  private boolean hasSetter(FieldNode field) {
    return lineage.stream()
        .anyMatch(
            each ->
                each.methods.stream()
                    .anyMatch(
                        method ->
                            isSetter(each, method, field, valueClasses)
                                && isSeen(each, method, hasCallers)));
  }

  /** What is not public in a package without workflows is that package's own business. */
  private static boolean isSeen(ClassNode owner, MethodNode method, Predicate<String> hasCallers) {
    return ((method.access & ACC_PUBLIC) != 0 && !method.name.contains("$"))
        || hasCallers.test(packageOf(owner));
  }

  private boolean isFactory(MethodNode method) {
    return (method.access & (ACC_STATIC | ACC_SYNTHETIC)) == ACC_STATIC
        && method.desc.endsWith(")L" + type.name + ";");
  }

  private int visibility(List<Maker> makers) {
    return makers.stream().mapToInt(each -> visibility(each.method)).max().orElse(0);
  }

  private int visibility(MethodNode method) {
    if ((method.access & ACC_PRIVATE) != 0) {
      return valueClasses.isOpenToKotlin(type, method) ? PUBLIC : 0;
    }
    return (method.access & ACC_PUBLIC) != 0 ? PUBLIC : 1;
  }

  /**
   * A parameter stands for the field that has its name, or to which it is assigned as it is. It is
   * a guess if its type must be converted. Failing that, the guess is a free field of its type: one
   * that is computed from it, or else the first. Null if there is none.
   */
  private Maker match(MethodNode method) {
    Type[] parameters = Type.getArgumentTypes(method.desc);
    List<String> names = new ArrayList<>();
    List<String> guessed = new ArrayList<>();
    List<Integer> slots = new ArrayList<>();
    int slot = (method.access & ACC_STATIC) != 0 ? 0 : 1;
    for (Type parameter : parameters) {
      String name = nameOf(method, names.size(), slot);
      FieldNode field = fields.get(fields.containsKey(name) ? name : assignedFrom(method, slot));
      boolean fits = field != null && converts(parameter, field) && !names.contains(field.name);
      names.add(fits ? field.name : null);
      if (fits && !accepts(parameter, field)) {
        guessed.add(field.name);
      }
      slots.add(slot);
      slot += parameter.getSize();
    }
    for (int i = names.indexOf(null); i >= 0; i = names.indexOf(null)) {
      Type parameter = parameters[i];
      int itsSlot = slots.get(i);
      FieldNode guess =
          fields.values().stream()
              .filter(field -> isFree(field, parameter, names))
              .min(
                  Comparator.comparing((FieldNode field) -> !isComputedFrom(method, field, itsSlot))
                      .thenComparing(field -> !accepts(parameter, field)))
              .orElse(null);
      if (guess == null) {
        return null;
      }
      names.set(i, guess.name);
      guessed.add(guess.name);
    }
    return new Maker(method, names, guessed);
  }

  private static boolean isFree(FieldNode field, Type parameter, List<String> taken) {
    return (accepts(parameter, field) || hasTypeVariable(field)) && !taken.contains(field.name);
  }

  /** A subclass's constructor takes what it has filled in for the variable. */
  private static boolean hasTypeVariable(FieldNode field) {
    return field.signature != null && field.signature.startsWith("T");
  }

  /** Whether the method assigns the field an expression that uses the parameter in that slot. */
  private static boolean isComputedFrom(MethodNode method, FieldNode field, int slot) {
    boolean isUsed = false;
    for (AbstractInsnNode each : method.instructions) {
      isUsed = isLoad(each, slot) || (isUsed && !isLoad(each, 0));
      if (isUsed
          && each instanceof FieldInsnNode write
          && write.getOpcode() == PUTFIELD
          && write.name.equals(field.name)) {
        return true;
      }
    }
    return false;
  }

  static String nameOf(MethodNode method, int index, int slot) {
    if (method.parameters != null
        && index < method.parameters.size()
        && method.parameters.get(index).name != null) {
      return method.parameters.get(index).name;
    }
    return method.localVariables == null
        ? null
        : method.localVariables.stream()
            .filter(local -> local.index == slot)
            .map(local -> local.name)
            .findFirst()
            .orElse(null);
  }

  private String assignedFrom(MethodNode method, int slot) {
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction instanceof FieldInsnNode write
          && write.getOpcode() == PUTFIELD
          && write.owner.equals(type.name)
          && isLoad(write.getPrevious(), slot)) {
        return write.name;
      }
    }
    return null;
  }

  /** The field's own type, or one of the JDK's above it, as {@code Collection} is for a list. */
  static boolean accepts(Type parameter, FieldNode field) {
    Type held = Type.getType(field.desc);
    try {
      return parameter.equals(held)
          || (held.getClassName().startsWith("java.")
              && Class.forName(parameter.getClassName(), false, null)
                  .isAssignableFrom(Class.forName(held.getClassName(), false, null)));
    } catch (ClassNotFoundException notOfTheJdk) {
      return false;
    }
  }

  /** Whether {@code Conversions} can turn the field's value into the parameter's. */
  static boolean converts(Type parameter, FieldNode field) {
    String from = Type.getType(field.desc).getClassName();
    String to = parameter.getClassName();
    return accepts(parameter, field)
        || hasTypeVariable(field)
        || boxOf(from).equals(boxOf(to))
        || (from.matches(WHOLE_NUMBER) && to.matches(WHOLE_NUMBER))
        || from.equals("java.util.Optional")
        || (from.matches(".*\\[]|java.util.\\w*(Collection|List|Set|Deque|Queue)")
            && to.matches(".*\\[]|java.util.(Collection|List|Set)|java.lang.Iterable"));
  }

  static String boxOf(String className) {
    return Class.forPrimitiveName(className) instanceof Class<?> primitive
        ? MethodType.methodType(primitive).wrap().returnType().getName()
        : className;
  }

  private void markMaker(Maker maker) {
    MethodNode method = maker.method;
    List<String> optional = new ArrayList<>();
    int maskCount = Math.ceilDiv(maker.fields.size(), Integer.SIZE);
    String withDefaults = method.desc.replace(")V", "I".repeat(maskCount) + KOTLIN_MARKER + ")V");
    for (MethodNode other : type.methods) {
      if (maskCount > 0
          && other.name.equals(method.name)
          && other.desc.equals(withDefaults)
          && !isFactory(method)) {
        other.visibleAnnotations =
            with(other.visibleAnnotations, FromJson.FillsDefaults.class, "value", maker.fields);
        int firstMaskSlot = Type.getArgumentsAndReturnSizes(method.desc) >> 2;
        for (int i = 0; i < maker.fields.size(); i++) {
          if (testsBit(other, firstMaskSlot + i / Integer.SIZE, 1 << (i % Integer.SIZE))) {
            optional.add(maker.fields.get(i));
          }
        }
      }
    }
    method.visibleAnnotations =
        with(
            method.visibleAnnotations,
            FromJson.Makes.class,
            "value",
            maker.fields,
            "optional",
            optional,
            "guessed",
            // A factory such as refunding(cents) need not mean by that name what the field does.
            isFactory(method) && !method.name.matches("of|valueOf|create|from")
                ? maker.fields
                : maker.guessed,
            "unboxed",
            valueClasses.checksOf(type, method).stream().map(JsonMembers::markCheck).toList());
  }

  private static AnnotationNode markCheck(Check check) {
    MethodNode constructor = check.constructor().node();
    constructor.visibleAnnotations = with(constructor.visibleAnnotations, FromJson.Checks.class);
    return check.mark();
  }

  /** Kotlin's constructor tests one bit of a mask for each parameter that has a default. */
  private static boolean testsBit(MethodNode method, int maskSlot, int bit) {
    for (AbstractInsnNode instruction : method.instructions) {
      if (isLoad(instruction, maskSlot) && pushes(instruction.getNext(), bit)) {
        return true;
      }
    }
    return false;
  }

  private static boolean pushes(AbstractInsnNode instruction, int value) {
    return switch (instruction) {
      case IntInsnNode small -> small.operand == value;
      case LdcInsnNode large -> large.cst.equals(value);
      default -> value >= 0 && value <= 5 && instruction.getOpcode() == ICONST_0 + value;
    };
  }

  static boolean isLoad(AbstractInsnNode instruction, int slot) {
    return instruction instanceof VarInsnNode local
        && local.var == slot
        && local.getOpcode() <= ALOAD;
  }

  private static List<FieldNode> instanceFields(ClassNode type) {
    return type.fields.stream()
        .filter(field -> (field.access & (ACC_STATIC | ACC_SYNTHETIC)) == 0)
        .toList();
  }

  private static boolean hasMark(List<AnnotationNode> annotations) {
    return annotations != null
        && annotations.stream().anyMatch(each -> each.desc.startsWith(MARKS));
  }

  private static boolean has(List<AnnotationNode> annotations, Class<?> mark) {
    return annotations != null
        && annotations.stream().anyMatch(each -> each.desc.equals(Type.getDescriptor(mark)));
  }

  static List<AnnotationNode> with(
      List<AnnotationNode> annotations, Class<?> mark, Object... namesAndValues) {
    List<AnnotationNode> all = new ArrayList<>(Objects.requireNonNullElse(annotations, List.of()));
    if (!has(all, mark)) {
      all.add(new AnnotationNode(Type.getDescriptor(mark)));
      all.getLast().values = List.of(namesAndValues);
    }
    return all;
  }
}
