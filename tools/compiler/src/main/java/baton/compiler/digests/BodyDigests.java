package baton.compiler.digests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.objectweb.asm.Opcodes.ACC_BRIDGE;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Names;
import baton.compiler.code.OldNames;
import baton.review.upgrade.FieldUses;
import baton.review.upgrade.StoredCode;
import baton.review.upgrade.StoredCode.Body;
import java.util.*;
import java.util.function.Predicate;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.*;

/**
 * Computes the {@link Body} of each lambda, and each anonymous or local class. It covers the code
 * between the braces as javac wrote it. It only names the methods that this code calls, so those
 * may be edited.
 */
public final class BodyDigests {
  private final Application application;
  private final Hierarchy hierarchy;
  private final Originals originals;
  private final StringBuilder text = new StringBuilder();
  private final List<List<Long>> uses = new ArrayList<>();
  private final Map<Object, Integer> numbers = new HashMap<>();

  /** Whether a method that is called is also known by its code, so that it may be renamed. */
  private final boolean looksIntoCalls;

  /** Null unless this is the digest of a node of the {@link CodeGraphBuilder}'s. */
  private Predicate<MethodInsnNode> isFollowed;

  private BodyDigests(Originals originals, boolean looksIntoCalls) {
    this.originals = originals;
    this.looksIntoCalls = looksIntoCalls;
    application = originals.application;
    hierarchy = application.hierarchy();
  }

  /** Lambdas must be classes by now. The keys are binary names. */
  public static Map<String, Body> of(Application application) {
    Originals originals = new Originals(application);
    Map<String, Body> bodies = new TreeMap<>();
    for (ClassNode type : application.classes()) {
      if (type.name.matches(".*\\$[0-9]+[^$]*")) {
        BodyDigests digest = new BodyDigests(originals, true);
        digest.addCodeOf(type.name);
        bodies.put(Names.binary(type.name), new Body(hash(digest.text), digest.uses));
      } else if (makerOfCaptures(type, originals) instanceof MethodNode maker) {
        BodyDigests digest = new BodyDigests(originals, true);
        digest.text.append(maker.name).append(maker.signature);
        digest.addCodeOf(maker);
        bodies.put(Names.binary(type.name), new Body(hash(digest.text), digest.uses));
      }
    }
    return bodies;
  }

  /**
   * Kotlin declares no types for the variables that a local class captures, so the function that
   * has them stands for those. Null for any other class.
   */
  private static MethodNode makerOfCaptures(ClassNode compiled, Originals originals) {
    ClassNode type = originals.find(compiled.name);
    return type.outerMethod == null
            || !originals.isOwn(type.name)
            || type.fields.stream().noneMatch(field -> field.name.startsWith("$"))
        ? null
        : originals.find(type.outerClass).methods.stream()
            .filter(
                method ->
                    (method.name + method.desc).equals(type.outerMethod + type.outerMethodDesc))
            .findFirst()
            .orElse(null);
  }

  /**
   * The body of one method. It leaves out the name of each call that passes the test, since the
   * caller compares that call's code instead.
   */
  static Body ofMethod(
      Originals originals, MethodNode method, Predicate<MethodInsnNode> isFollowed) {
    BodyDigests digest = new BodyDigests(originals, false);
    digest.isFollowed = isFollowed;
    digest.addCodeOf(method);
    return new Body(hash(digest.text), digest.uses);
  }

  static Body ofNames(Collection<String> names) {
    return new Body(hash(names), List.of());
  }

  private static long hash(Object text) {
    return UUID.nameUUIDFromBytes(text.toString().getBytes(UTF_8)).getMostSignificantBits();
  }

  private boolean isNew(Object thing) {
    boolean isNew = numbers.putIfAbsent(thing, numbers.size()) == null;
    text.append('#').append(numbers.get(thing));
    return isNew;
  }

  private void addCodeOf(String className) {
    if (isNew(className)) {
      ClassNode type = originals.find(className);
      addClass(type.superName);
      // The compiler marks some classes with interfaces of its own.
      type.interfaces.stream().filter(each -> !each.startsWith("baton/")).forEach(this::addClass);
      for (FieldNode field : type.fields) {
        if (!(ignoresRelease() && FieldUses.isOuter(field.name))) {
          text.append(' ').append(field.name);
          addType(Type.getType(field.desc));
        }
      }
      for (MethodNode method : type.methods) {
        if (!StoredCode.isLambdaBody(method.name)) {
          text.append(' ').append(method.name);
          addCodeOf(method);
        }
      }
    }
  }

  /**
   * A graph's digests must stay as 0.3.0 computed them, since a review compares those even if the
   * class files are the same.
   */
  private boolean ignoresRelease() {
    return isFollowed == null;
  }

  private List<AbstractInsnNode> instructionsOf(MethodNode method) {
    List<AbstractInsnNode> all = List.of(method.instructions.toArray());
    return ignoresRelease()
        ? all.stream()
            .filter(Predicate.not(ReleaseIdioms.in(method)::contains))
            .map(ReleaseIdioms::asOfRelease17)
            .toList()
        : all;
  }

  private void addCodeOf(MethodNode method) {
    List<AbstractInsnNode> instructions = instructionsOf(method);
    addType(Type.getMethodType(method.desc));
    Map<LabelNode, Integer> places = new HashMap<>();
    int place = 0;
    for (AbstractInsnNode instruction : instructions) {
      if (instruction instanceof LabelNode label) {
        places.put(label, place);
      }
      place += instruction.getOpcode() < 0 ? 0 : 1;
    }
    for (AbstractInsnNode instruction : instructions) {
      if (EnumSwitch.at(instruction, originals::find) instanceof EnumSwitch choice) {
        add(choice, places);
      } else if (EnumSwitch.comparedAt(instruction, originals::find)
          instanceof FieldInsnNode only) {
        addField(only);
      } else if (instruction.getOpcode() >= 0) {
        add(instruction, places);
        EnumSwitch.tableAt(instruction, originals::find).values().forEach(this::addField);
      }
    }
    for (TryCatchBlockNode block : method.tryCatchBlocks) {
      addPlaces(List.of(block.start, block.end), block.handler, places);
      addClass(Objects.requireNonNullElse(block.type, "java/lang/Throwable"));
    }
  }

  private void add(EnumSwitch choice, Map<LabelNode, Integer> places) {
    text.append(" switch:").append(places.get(choice.otherwise()));
    for (EnumSwitch.Case each :
        choice.cases().stream()
            .sorted(Comparator.comparing(each -> places.get(each.label())))
            .toList()) {
      text.append(',').append(places.get(each.label()));
      addField(each.constant());
    }
  }

  private void add(AbstractInsnNode instruction, Map<LabelNode, Integer> places) {
    text.append(' ').append(instruction.getOpcode()).append(':');
    switch (instruction) {
      case JumpInsnNode jump -> text.append(places.get(jump.label));
      case VarInsnNode variable -> text.append(variable.var);
      case IntInsnNode number -> text.append(number.operand);
      case IincInsnNode increment -> text.append(increment.var).append('+').append(increment.incr);
      case LdcInsnNode constant -> addConstant(constant.cst);
      case TypeInsnNode type -> addType(Type.getObjectType(type.desc));
      case FieldInsnNode access when !EnumSwitch.isTable(access) -> addField(access);
      case MethodInsnNode call -> addCall(call);
      case TableSwitchInsnNode table -> {
        text.append(table.min);
        addPlaces(table.labels, table.dflt, places);
      }
      case LookupSwitchInsnNode lookup -> {
        text.append(lookup.keys);
        addPlaces(lookup.labels, lookup.dflt, places);
      }
      case MultiANewArrayInsnNode array -> {
        text.append(array.dims);
        addType(Type.getType(array.desc));
      }
      case InvokeDynamicInsnNode dynamic -> {
        text.append(dynamic.name);
        addType(Type.getMethodType(dynamic.desc));
        // Of a record's own methods, only toString reads the names of the components.
        boolean skipsNames = isFollowed != null && dynamic.name.matches("hashCode|equals");
        Arrays.stream(dynamic.bsmArgs)
            .filter(argument -> !(skipsNames && argument instanceof String))
            .forEach(this::addConstant);
      }
      default -> {}
    }
  }

  private void addPlaces(List<LabelNode> labels, LabelNode last, Map<LabelNode, Integer> places) {
    text.append(labels.stream().map(places::get).toList()).append(places.get(last));
  }

  private void addConstant(Object constant) {
    switch (constant) {
      case Type type -> addType(type);
      case Handle field when !field.getDesc().startsWith("(") ->
          addField(new FieldInsnNode(0, field.getOwner(), field.getName(), field.getDesc()));
      case Handle method ->
          addCall(new MethodInsnNode(0, method.getOwner(), method.getName(), method.getDesc()));
      default -> text.append(constant.getClass().getSimpleName()).append(hash(constant));
    }
  }

  private void addType(Type type) {
    text.append('/').append(type.getSort());
    if (type.getSort() == Type.METHOD) {
      Arrays.stream(type.getArgumentTypes()).forEach(this::addType);
      addType(type.getReturnType());
    } else if (type.getSort() == Type.ARRAY) {
      text.append('[').append(type.getDimensions());
      addType(type.getElementType());
    } else if (type.getSort() == Type.OBJECT) {
      addClass(type.getInternalName());
    }
  }

  private void addClass(String name) {
    ClassNode type = originals.find(name);
    if (type == null) {
      text.append(name);
    } else if (!name.matches(".*\\$[0-9]+")) {
      // An entity may move to another package.
      String known = hierarchy.isEntity(name) ? Application.simpleName(type) : Names.binary(name);
      addUse(known, OldNames.in(type.visibleAnnotations));
    } else if (!isTableOfSwitches(type)) {
      addCodeOf(name);
    }
  }

  /**
   * javac makes one for all the switches of a class, so an edit elsewhere changes it. Unlike the
   * class of one of Kotlin's function references, it has no constructor and no method to call.
   */
  private static boolean isTableOfSwitches(ClassNode type) {
    return (type.access & ACC_SYNTHETIC) != 0
        && type.methods.stream().allMatch(method -> method.name.equals("<clinit>"));
  }

  private void addField(FieldInsnNode access) {
    addClass(access.owner);
    addType(Type.getType(access.desc));
    addUse(
        access.name,
        hierarchy.resolve(access) instanceof Field field
            ? OldNames.in(field.node().visibleAnnotations)
            : List.of());
  }

  private void addCall(MethodInsnNode call) {
    if (isFollowed != null && isFollowed.test(call)) {
      addType(Type.getMethodType(call.desc));
      return;
    }
    addType(Type.getObjectType(call.owner));
    addType(Type.getMethodType(call.desc));
    MethodNode callee = originals.find(call.owner) == null ? null : declared(call);
    if (callee == null) {
      addUse(call.name, List.of());
    } else if ((callee.access & (ACC_SYNTHETIC | ACC_BRIDGE)) != ACC_SYNTHETIC
        && !StoredCode.isLambdaBody(call.name)
        && !hasNumberedNamesake(call)) {
      addUse(call.name, otherNamesOf(call, callee));
    } else if (isNew(callee)) {
      addCodeOf(callee); // The body of a lambda, whose name has a number too.
    }
  }

  /** Kotlin tells apart local functions of one name only by a number, which an edit may move. */
  private boolean hasNumberedNamesake(MethodInsnNode call) {
    String prefix = call.name.replaceFirst("\\$[0-9]+$", "") + "$";
    return call.name.contains("$")
        && originals.find(call.owner).methods.stream()
            .filter(method -> method.name.startsWith(prefix))
            .anyMatch(method -> method.name.substring(prefix.length()).matches("[0-9]+"));
  }

  /** Null if the class that the call names only inherits the method. */
  private MethodNode declared(MethodInsnNode call) {
    for (ClassNode owner :
        Arrays.asList(originals.find(call.owner), application.find(call.owner))) {
      for (MethodNode method : owner == null ? List.<MethodNode>of() : owner.methods) {
        if (method.name.equals(call.name) && method.desc.equals(call.desc)) {
          return method;
        }
      }
    }
    return null;
  }

  /** An accessor is renamed with its component. Another method is recognised by its code. */
  private List<String> otherNamesOf(MethodInsnNode call, MethodNode callee) {
    List<String> names = new ArrayList<>();
    originals.find(call.owner).fields.stream()
        .filter(field -> field.name.equals(call.name))
        .forEach(field -> names.addAll(OldNames.in(field.visibleAnnotations)));
    boolean mayBeOverridden =
        hierarchy.subtypes(call.owner).stream()
            .filter(type -> !type.name.equals(call.owner))
            .flatMap(type -> type.methods.stream().map(node -> new Method(type, node)))
            .anyMatch(method -> method.node().name.equals(call.name));
    if (looksIntoCalls && !mayBeOverridden && callee.instructions.size() > 0) {
      BodyDigests code = new BodyDigests(originals, false);
      code.addCodeOf(callee);
      names.add(code.text + " " + code.uses.stream().map(List::getFirst).toList());
    }
    return names;
  }

  private void addUse(String name, List<String> otherNames) {
    List<Long> names = new ArrayList<>(List.of(hash(name)));
    otherNames.forEach(other -> names.add(hash(other)));
    uses.add(names);
  }
}
