package baton.compiler.application;

import static org.objectweb.asm.Opcodes.*;

import baton.abi.FromJson;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Finds a class's builder, fluent setters, adders and getters of collections. For each that JSON
 * needs, it adds to the class a static method that only calls it, and marks that. So the callee may
 * be inherited, abstract or of another class, and is checked and kept like any other.
 */
final class JsonBridges {
  /** {@code start} is a static method of the class, or a constructor of the builder. */
  record Builder(Method start, List<ClassNode> lineage, Method build) {}

  private final List<ClassNode> lineage;
  private final ClassNode type;
  private final EntityUses entities;
  private final Function<String, ClassNode> classes;

  /** Whether a workflow is in the class's package, and so can call what is not public. */
  private final boolean isAmongCallers;

  JsonBridges(
      List<ClassNode> lineage, Function<String, ClassNode> classes, boolean isAmongCallers) {
    this.isAmongCallers = isAmongCallers;
    this.lineage = lineage;
    this.classes = classes;
    type = lineage.getFirst();
    entities = new EntityUses(lineage, classes);
  }

  /** Gives the class each factory of Kotlin's companion object, as {@code @JvmStatic} would. */
  void addCompanionsFactories() {
    for (FieldNode field : type.fields) {
      if ((field.access & (ACC_PUBLIC | ACC_STATIC)) == (ACC_PUBLIC | ACC_STATIC)
          && field.desc.equals("L" + type.name + "$" + field.name + ";")
          && classes.apply(type.name + "$" + field.name) instanceof ClassNode companion) {
        callable(List.of(companion))
            .filter(
                each -> each.is(ACC_PUBLIC) && !each.isStatic() && resultOf(each).equals(type.name))
            .map(Method::node)
            .filter(each -> each.name.matches("\\w+"))
            .filter(
                each ->
                    type.methods.stream()
                        .noneMatch(own -> own.name.equals(each.name) && own.desc.equals(each.desc)))
            .forEach(each -> type.methods.add(forwarder(field, companion, each)));
      }
    }
  }

  private MethodNode forwarder(FieldNode field, ClassNode companion, MethodNode factory) {
    MethodNode forwarder =
        new MethodNode(ACC_PUBLIC | ACC_STATIC, factory.name, factory.desc, null, null);
    forwarder.visitFieldInsn(GETSTATIC, type.name, field.name, field.desc);
    Type[] parameters = Type.getArgumentTypes(factory.desc);
    int slot = 0;
    for (int i = 0; i < parameters.length; i++) {
      forwarder.visitParameter(JsonMembers.nameOf(factory, i, slot + 1), 0);
      forwarder.visitVarInsn(parameters[i].getOpcode(ILOAD), slot);
      slot += parameters[i].getSize();
    }
    forwarder.visitMethodInsn(INVOKEVIRTUAL, companion.name, factory.name, factory.desc, false);
    forwarder.visitInsn(ARETURN);
    forwarder.visitMaxs(slot + 1, slot);
    return forwarder;
  }

  /** The ways to get a builder, best first. Of several that have special names, none is chosen. */
  List<Builder> builders() {
    List<Builder> fromMethods =
        callable(List.of(type))
            .filter(Method::isStatic)
            .filter(start -> (start.node().name + resultOf(start)).matches(".*[bB]uilder.*"))
            .filter(start -> !start.node().desc.contains("L" + type.name + ";"))
            .map(start -> builder(start, resultOf(start)))
            .filter(Objects::nonNull)
            .toList();
    long specialCount = fromMethods.stream().filter(each -> rank(each.start) > 0).count();
    Stream<Builder> fromConstructors =
        Stream.concat(
                type.innerClasses.stream()
                    .filter(inner -> type.name.equals(inner.outerName))
                    .filter(inner -> (inner.access & (ACC_STATIC | ACC_PRIVATE)) == ACC_STATIC)
                    .map(inner -> inner.name),
                Stream.of(type.name + "Builder"))
            .filter(name -> name.endsWith("Builder"))
            .map(classes)
            .filter(each -> each != null && (each.access & ACC_ABSTRACT) == 0)
            .flatMap(each -> callable(List.of(each)))
            .filter(Method::isConstructor)
            .filter(start -> !start.node().desc.contains("L" + type.name + ";"))
            .map(start -> builder(start, start.owner().name));
    return Stream.concat(
            fromMethods.stream().filter(each -> rank(each.start) == 0 || specialCount == 1),
            fromConstructors)
        .filter(Objects::nonNull)
        .sorted(
            Comparator.comparing((Builder each) -> rank(each.start))
                .thenComparing(each -> Type.getArgumentCount(each.start.node().desc)))
        .toList();
  }

  /**
   * A method with a special name may preset fields, as {@code admin()} would. It may also have the
   * checks that a constructor which is not public leaves out.
   */
  private static int rank(Method start) {
    if (start.isConstructor()) {
      return start.is(ACC_PUBLIC) ? 1 : 3;
    } else if (start.node().name.matches("builder|newBuilder")) {
      return 0;
    }
    return start.is(ACC_PUBLIC) || Type.getArgumentCount(start.node().desc) > 0 ? 2 : 4;
  }

  private Builder builder(Method start, String className) {
    List<ClassNode> builder = EntityUses.lineageOf(className, classes);
    return instanceMethods(builder, 0)
        .filter(build -> build.node().name.matches("build|create"))
        .filter(build -> resultOf(build).equals(type.name))
        .findFirst()
        .map(build -> new Builder(start, builder, build))
        .orElse(null);
  }

  /** Returns the bridge to its start, which is yet to be marked. */
  MethodNode bridge(Builder builder, Collection<FieldNode> fields) {
    for (FieldNode field : fields) {
      if (setterIn(builder, field).orElse(null) instanceof Method setter) {
        mark(builder.lineage, setter, FromJson.Bridge.BUILDER_SETS, field);
      } else if (adder(builder.lineage, field).orElse(null) instanceof Method adder) {
        mark(builder.lineage, adder, FromJson.Bridge.BUILDER_ADDS, field);
      }
    }
    mark(bridge(builder.lineage, builder.build), FromJson.Bridge.BUILDS, "");
    return bridge(builder.lineage, builder.start);
  }

  /** A builder's method is named after the field, or assigns its own field of that name. */
  Optional<Method> setterIn(Builder builder, FieldNode field) {
    return setter(builder.lineage, field, each -> isNamedFor(each, field))
        .or(() -> setter(builder.lineage, field, each -> assignsItsParameter(each, field)));
  }

  /** For a field that has no ordinary setter. */
  void bridgeSetter(FieldNode field, boolean mayFill) {
    Optional<Method> fluent =
        setter(
            lineage,
            field,
            each ->
                isNamedFor(each, field)
                    && (mayFill
                        ? assigns(each, field) || returnsOneOf(lineage, each)
                        : assigns(each, field) && !accesses(each, GETFIELD, field))
                    && (each.node().name.matches("with[A-Z].*") || !entities.mayBeUsedBy(each)));
    if (fluent.isPresent()) {
      mark(lineage, fluent.get(), FromJson.Bridge.SETS, field);
    } else if (mayFill && adder(lineage, field).orElse(null) instanceof Method add) {
      mark(lineage, add, FromJson.Bridge.ADDS, field);
    } else if (mayFill
        && field.desc.matches("Ljava/util/\\w*(Collection|List|Set|Map|Deque|Queue);")) {
      instanceMethods(lineage, 0)
          .filter(each -> isNamed(each, "get", field.name) || each.node().name.equals(field.name))
          .filter(each -> resultOf(each).startsWith("java/util/") && !entities.mayBeUsedBy(each))
          .findFirst()
          .ifPresent(getter -> mark(lineage, getter, FromJson.Bridge.EXPOSES, field));
    }
  }

  private Optional<Method> setter(
      List<ClassNode> owner, FieldNode field, Predicate<Method> standsForField) {
    return instanceMethods(owner, 1)
        .filter(standsForField)
        .filter(each -> JsonMembers.converts(parameterOf(each), field))
        .min(Comparator.comparing(each -> !JsonMembers.accepts(parameterOf(each), field)));
  }

  /** As {@code addLine} or {@code add} is for a {@code List<Line> lines}, if it uses that field. */
  private Optional<Method> adder(List<ClassNode> owner, FieldNode field) {
    String signature = Objects.requireNonNullElse(field.signature, "");
    return instanceMethods(owner, 1)
        .filter(each -> each.node().name.startsWith("add"))
        .filter(each -> signature.matches("Ljava/util/\\w*(Collection|List|Set|Deque|Queue)<.*"))
        .filter(each -> signature.matches(".*?<L" + Pattern.quote(elementOf(each)) + "[;<].*"))
        .filter(each -> accesses(each, GETFIELD, field))
        .filter(each -> likeness(each, field) > 0 || !entities.mayBeUsedBy(each))
        .max(Comparator.comparingInt(each -> likeness(each, field)));
  }

  /** Whether the adder is named after the field (2), or its element or nothing (1), or not (0). */
  private static int likeness(Method adder, FieldNode field) {
    String what = adder.node().name.substring("add".length()).toLowerCase(Locale.ROOT);
    String stem = what.replaceFirst("y$", "");
    if (!stem.isEmpty()
        && field
            .name
            .toLowerCase(Locale.ROOT)
            .matches(Pattern.quote(stem) + "(y|ys|s|es|ies|ren|list|set)?")) {
      return 2;
    }
    return elementOf(adder).toLowerCase(Locale.ROOT).endsWith(what) ? 1 : 0;
  }

  private static boolean isNamedFor(Method method, FieldNode field) {
    return Stream.of(field.name, field.name.replaceFirst("^is(?=[A-Z])", ""))
        .anyMatch(name -> isNamed(method, "(with|set)?", name));
  }

  private static boolean isNamed(Method method, String prefix, String name) {
    return method.node().name.replaceFirst("^" + prefix + "(?=[A-Z])", "").equalsIgnoreCase(name);
  }

  private static boolean assigns(Method method, FieldNode field) {
    return accesses(method, PUTFIELD, field);
  }

  private static boolean assignsItsParameter(Method method, FieldNode field) {
    return uses(method, PUTFIELD, field)
        .anyMatch(each -> JsonMembers.isLoad(each.getPrevious(), 1));
  }

  private static boolean accesses(Method method, int opcode, FieldNode field) {
    return uses(method, opcode, field).findAny().isPresent();
  }

  private static Stream<FieldInsnNode> uses(Method method, int opcode, FieldNode field) {
    return Stream.of(method.node().instructions.toArray())
        .filter(instruction -> instruction.getOpcode() == opcode)
        .map(FieldInsnNode.class::cast)
        .filter(access -> access.name.equals(field.name));
  }

  private static boolean returnsOneOf(List<ClassNode> owner, Method method) {
    return owner.stream().anyMatch(each -> each.name.equals(resultOf(method)));
  }

  private Stream<Method> instanceMethods(List<ClassNode> owner, int parameterCount) {
    return callable(owner)
        .filter(each -> !each.isStatic() && !each.isConstructor())
        .filter(each -> Type.getArgumentCount(each.node().desc) == parameterCount);
  }

  /** What a workflow may call. */
  private Stream<Method> callable(List<ClassNode> owner) {
    return owner.stream()
        .flatMap(each -> each.methods.stream().map(node -> new Method(each, node)))
        .filter(each -> !each.is(ACC_PRIVATE | ACC_SYNTHETIC))
        .filter(
            each ->
                each.is(ACC_PUBLIC)
                    || (isAmongCallers
                        && JsonMembers.packageOf(each.owner())
                            .equals(JsonMembers.packageOf(type))));
  }

  private static String elementOf(Method adder) {
    return JsonMembers.boxOf(parameterOf(adder).getClassName()).replace('.', '/');
  }

  private static Type parameterOf(Method method) {
    return Type.getArgumentTypes(method.node().desc)[0];
  }

  /** The class's internal name, or a descriptor if it is none. */
  private static String resultOf(Method method) {
    return Type.getReturnType(method.node().desc).getInternalName();
  }

  private void mark(List<ClassNode> owner, Method callee, int role, FieldNode field) {
    mark(bridge(owner, callee), role, field.name);
  }

  private static void mark(MethodNode bridge, int role, String field) {
    bridge.visibleAnnotations =
        JsonMembers.with(null, FromJson.Bridge.class, "role", role, "field", field);
  }

  /**
   * It takes the receiver, if there is one, as an object. One that sets or adds returns the object
   * to go on with, which an immutable class makes anew.
   */
  private MethodNode bridge(List<ClassNode> owner, Method callee) {
    String descriptor = callee.node().desc;
    boolean hasReceiver = !callee.isStatic() && !callee.isConstructor();
    Type object = Type.getType(Object.class);
    List<Type> parameters = new ArrayList<>(List.of(Type.getArgumentTypes(descriptor)));
    boolean returnsReceiver = hasReceiver && !parameters.isEmpty() && !returnsOneOf(owner, callee);
    if (hasReceiver) {
      parameters.addFirst(object);
    }
    MethodNode bridge =
        new MethodNode(
            ACC_STATIC | ACC_SYNTHETIC,
            "baton$json$" + type.methods.size(),
            Type.getMethodDescriptor(object, parameters.toArray(Type[]::new)),
            null,
            null);
    ClassNode target = callee.isStatic() ? callee.owner() : owner.getFirst();
    if (callee.isConstructor()) {
      bridge.visitTypeInsn(NEW, target.name);
      bridge.visitInsn(DUP);
    }
    int slot = 0;
    for (Type parameter : parameters) {
      bridge.visitVarInsn(parameter.getOpcode(ILOAD), slot);
      if (hasReceiver && slot == 0) {
        bridge.visitTypeInsn(CHECKCAST, target.name);
      }
      slot += parameter.getSize();
    }
    boolean isInterface = (target.access & ACC_INTERFACE) != 0;
    int virtual = isInterface ? INVOKEINTERFACE : INVOKEVIRTUAL;
    int opcode = hasReceiver ? virtual : callee.isStatic() ? INVOKESTATIC : INVOKESPECIAL;
    bridge.visitMethodInsn(opcode, target.name, callee.node().name, descriptor, isInterface);
    if (returnsReceiver) {
      int size = Type.getReturnType(descriptor).getSize();
      bridge.visitInsn(size == 0 ? NOP : size == 1 ? POP : POP2);
      bridge.visitVarInsn(ALOAD, 0);
    }
    bridge.visitInsn(ARETURN);
    bridge.visitMaxs(slot + 2, slot);
    type.methods.add(bridge);
    return bridge;
  }
}
