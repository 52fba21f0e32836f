package baton.compiler.orders;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.objectweb.asm.Opcodes.*;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Names;
import baton.steps.upgrade.SortOrderDigests.Callback;
import baton.steps.upgrade.SortOrderDigests.Meaning;
import java.util.*;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.*;

/**
 * Computes a digest of some code, with all of the application's code that it calls and the
 * constants that it reads. Line numbers, and the names of the application's methods and lambdas,
 * are left out, so that an edit elsewhere does not change it. Where only the stored objects decide
 * what a call runs, the digest has a {@link Callback} instead.
 */
final class CodeDigest {
  /** The JDK's types through which a comparison may get its key from the application's code. */
  private static final String CALLED_BACK = "java/util/function/.*|java/lang/(Number|CharSequence)";

  private final Application application;
  private final Hierarchy hierarchy;
  private final StringBuilder text = new StringBuilder();
  private final Map<Object, Integer> numbers = new HashMap<>();
  private final Deque<List<AbstractInsnNode>> waiting = new ArrayDeque<>();
  private final Set<String> enums = new TreeSet<>();
  private final Set<Callback> callbacks = new HashSet<>();

  /**
   * Whether a call of any Comparable, or of a library's function or comparator, is a callback too.
   * Otherwise it counts every class that could be meant, as in the jars of 0.2.0, so adding one
   * changes it.
   */
  private final boolean isNarrow;

  CodeDigest(Application application, boolean isNarrow) {
    this.application = application;
    this.isNarrow = isNarrow;
    hierarchy = application.hierarchy();
  }

  /** Adds the methods by which objects of the class compare, or give a key to compare. */
  CodeDigest addComparing(ClassNode type) {
    boolean isLambda = (type.access & ACC_SYNTHETIC) != 0;
    return addMethods(type, name -> isLambda || name.matches("compare(To)?"));
  }

  /** Adds the methods of those names that the class declares or inherits. */
  CodeDigest addMethods(ClassNode type, Predicate<String> isWanted) {
    for (String supertype : hierarchy.supertypes(type.name)) {
      if (application.find(supertype) instanceof ClassNode owner) {
        owner.methods.stream()
            .filter(method -> isWanted.test(method.name))
            .filter(method -> !isNarrow || !isLibrarysAbstractCompare(owner, method))
            .forEach(method -> add(new Method(owner, method)));
      }
    }
    return this;
  }

  /** It is left out of the application until something calls it. */
  private boolean isLibrarysAbstractCompare(ClassNode owner, MethodNode method) {
    return application.isDependency(owner)
        && method.name.equals("compare")
        && (method.access & ACC_ABSTRACT) != 0;
  }

  /** Adds the statements of the class's initialiser that name the field, or all if it is null. */
  CodeDigest addConstant(ClassNode owner, String field) {
    if (isNew(owner.name + "." + field)) {
      owner.methods.stream()
          .filter(method -> method.name.equals("<clinit>"))
          .flatMap(method -> statementsOf(method).stream())
          .filter(statement -> field == null || statement.stream().anyMatch(i -> names(i, field)))
          .forEach(waiting::add);
    }
    return this;
  }

  Meaning finish() {
    while (!waiting.isEmpty()) {
      waiting.remove().forEach(this::add);
    }
    long digest = UUID.nameUUIDFromBytes(text.toString().getBytes(UTF_8)).getMostSignificantBits();
    callbacks.forEach(callback -> enums.add(callback.toString()));
    return new Meaning(digest, List.copyOf(enums));
  }

  private static List<List<AbstractInsnNode>> statementsOf(MethodNode initialiser) {
    List<List<AbstractInsnNode>> statements = new ArrayList<>(List.of(new ArrayList<>()));
    for (AbstractInsnNode instruction : initialiser.instructions) {
      statements.getLast().add(instruction);
      if (instruction.getOpcode() == PUTSTATIC) {
        statements.add(new ArrayList<>());
      }
    }
    return statements;
  }

  private static boolean names(AbstractInsnNode instruction, String field) {
    return instruction instanceof FieldInsnNode access && access.name.equals(field);
  }

  private boolean isNew(Object thing) {
    boolean isNew = numbers.putIfAbsent(thing, numbers.size()) == null;
    text.append('#').append(numbers.get(thing));
    return isNew;
  }

  private void add(Method method) {
    if (isNew(method)) {
      waiting.add(List.of(method.node().instructions.toArray()));
      // The JDK compares what a key function returns.
      addKey(Type.getReturnType(method.node().desc).getInternalName());
    }
  }

  private void addKey(String className) {
    ClassNode type = application.find(className);
    if (type != null && (type.access & ACC_ENUM) != 0) {
      enums.add(Names.binary(className));
    } else if (type != null && hierarchy.isSubtype(className, "java/lang/Comparable")) {
      hierarchy.subtypes(className).forEach(this::addComparing);
    }
  }

  private void add(AbstractInsnNode instruction) {
    text.append(instruction.getOpcode() < 0 ? "" : " " + instruction.getOpcode() + ":");
    if (mayReadName(instruction)) {
      enums.add(Meaning.ANY_ENUM_BY_NAME);
    }
    switch (instruction) {
      case LabelNode label when numbers.containsKey(label) -> isNew(label);
      case JumpInsnNode jump -> isNew(jump.label);
      case VarInsnNode variable -> text.append(variable.var);
      case IntInsnNode number -> text.append(number.operand);
      case IincInsnNode increment -> text.append(increment.var).append('+').append(increment.incr);
      case LdcInsnNode constant -> text.append(constant.cst);
      case InvokeDynamicInsnNode dynamic -> text.append(Arrays.toString(dynamic.bsmArgs));
      case TableSwitchInsnNode table -> addSwitch(List.of(table.min), table.labels, table.dflt);
      case LookupSwitchInsnNode lookup -> addSwitch(lookup.keys, lookup.labels, lookup.dflt);
      case TypeInsnNode type -> addType(type);
      case FieldInsnNode field -> addField(field);
      case MethodInsnNode call -> addCall(call);
      default -> {}
    }
  }

  /**
   * Whether the JDK may turn an enum constant into text or a hash here, which a rename would
   * change.
   */
  private boolean mayReadName(AbstractInsnNode instruction) {
    return switch (instruction) {
      case MethodInsnNode call when call.name.matches("hashCode|identityHashCode") ->
          call.owner.matches("java/lang/(Object|System)")
              || hierarchy.isSubtype(call.owner, "java/lang/Enum");
      case MethodInsnNode call when call.name.matches("name|toString") ->
          Type.getArgumentCount(call.desc) > 0
              ? takesObjects(call.desc)
              : !(hierarchy.resolve(call) instanceof Method target)
                  || !application.contains(target.owner().name);
      case MethodInsnNode call ->
          call.owner.startsWith("java/lang/String")
              && !call.name.equals("equals")
              && takesObjects(call.desc);
      case InvokeDynamicInsnNode dynamic ->
          dynamic.name.matches("makeConcat.*|toString") && takesObjects(dynamic.desc);
      default -> false;
    };
  }

  private static boolean takesObjects(String descriptor) {
    return Arrays.stream(Type.getArgumentTypes(descriptor))
        .anyMatch(
            type ->
                type.getSort() >= Type.ARRAY
                    && !type.getClassName().matches("java\\.lang\\.String|java\\.util\\.Locale"));
  }

  private void addSwitch(List<Integer> keys, List<LabelNode> targets, LabelNode otherwise) {
    text.append(keys);
    targets.forEach(this::isNew);
    isNew(otherwise);
  }

  private void addType(TypeInsnNode instruction) {
    ClassNode type = application.find(instruction.desc);
    if (type != null && instruction.getOpcode() == NEW) {
      addComparing(type);
      if (isFunction(type) && (type.access & ACC_SYNTHETIC) == 0) {
        callbacks.add(new Callback(Names.binary(type.name), Callback.APPLY));
      }
    } else if (type == null || instruction.getOpcode() == INSTANCEOF) {
      text.append(instruction.desc);
    }
  }

  private void addField(FieldInsnNode access) {
    text.append(access.name);
    ClassNode owner = application.find(access.owner);
    boolean isOfEnum = owner != null && (owner.access & ACC_ENUM) != 0;
    boolean isEnumConstant = isOfEnum && access.desc.equals("L" + access.owner + ";");
    if (owner != null && access.getOpcode() == GETSTATIC && !isEnumConstant) {
      addConstant(hierarchy.resolve(access).owner(), access.name);
    } else if (isOfEnum && access.getOpcode() == GETFIELD) {
      addConstant(owner, null);
    }
    String className = Type.getType(access.desc).getInternalName();
    if (isEnumConstant) {
      hierarchy.subtypes(className).forEach(this::addCallbacksOfConstant);
    } else if (access.getOpcode() == GETFIELD
        && access.desc.startsWith("L")
        && isComparator(className)
        && !isComparator(access.owner)
        && owner != null
        && !application.isDependency(owner)) {
      // No source tells what a comparator is made of if a key holds it.
      Stream.of(Callback.COMPARE, Callback.APPLY, Callback.COMPARE_TO)
          .forEach(method -> callbacks.add(new Callback("", method)));
    }
  }

  /** The code never makes an enum's constant, so its methods are not met as a new object's are. */
  private void addCallbacksOfConstant(ClassNode type) {
    if (isComparator(type.name)) {
      callbacks.add(new Callback(Names.binary(type.name), Callback.COMPARE));
    } else if (isFunction(type)) {
      callbacks.add(new Callback(Names.binary(type.name), Callback.APPLY));
    }
  }

  private boolean isComparator(String className) {
    return hierarchy.isSubtype(className, "java/util/Comparator");
  }

  private boolean isFunction(ClassNode type) {
    return SortOrders.isFunction(hierarchy, type.name)
        || hierarchy.supertypes(type.name).stream().anyMatch(CodeDigest::isLibraryFunction);
  }

  private static boolean isLibraryFunction(String className) {
    return className.matches("kotlin/jvm/functions/Function[0-9]+|com/google/common/base/Function");
  }

  /** Such as a call of the {@code Ordering} that another one wraps. */
  private boolean callsLibraryComparator(MethodInsnNode call) {
    return call.name.equals("compare")
        && application.find(call.owner) instanceof ClassNode owner
        && application.isDependency(owner)
        && (owner.access & ACC_ABSTRACT) != 0
        && call.desc.equals("(Ljava/lang/Object;Ljava/lang/Object;)I")
        && call.getOpcode() == INVOKEVIRTUAL
        && isComparator(call.owner);
  }

  private void addCall(MethodInsnNode call) {
    boolean callsBack = isNarrow && (isLibraryFunction(call.owner) || callsLibraryComparator(call));
    if (callsBack) {
      callbacks.add(new Callback("", isLibraryFunction(call.owner) ? Callback.APPLY : call.name));
    }
    boolean isOpen = callsBack || (isNarrow && call.owner.equals("java/lang/Comparable"));
    List<Method> targets =
        !isOpen && (application.contains(call.owner) || call.name.equals("compareTo"))
            ? hierarchy.targets(call)
            : List.of();
    targets.forEach(this::add);
    if (targets.isEmpty() || !application.contains(call.owner)) {
      text.append(application.contains(call.owner) ? "" : call.owner).append(call.name + call.desc);
      addKey(call.owner);
    }
    if (mayCompareAnyClass(call)) {
      callbacks.add(new Callback("", Callback.COMPARE_TO));
    } else if (!application.contains(call.owner)) {
      addCallbacks(call);
    }
  }

  /** A key whose type is a variable may be of any class. */
  private static boolean mayCompareAnyClass(MethodInsnNode call) {
    boolean isErased = call.desc.matches(".*\\)Ljava/lang/(Object|Comparable);");
    AbstractInsnNode next = call.getNext();
    boolean staysErased =
        next.getOpcode() == ARETURN
            || (next instanceof TypeInsnNode cast && cast.desc.equals("java/lang/Comparable"));
    return (isErased && staysErased) || comparesErased(call);
  }

  static boolean comparesErased(MethodInsnNode call) {
    return call.owner.equals("java/lang/Comparable")
        || (call.owner.equals("java/util/Arrays") && call.desc.contains("Comparable"))
        || (call.owner.equals("java/util/Map$Entry") && call.name.equals("comparingByValue"));
  }

  private void addCallbacks(MethodInsnNode call) {
    String signature = call.owner + "." + call.name + call.desc;
    boolean isOfAnyObject =
        signature.matches("[^.]*\\.(toString|hashCode)\\(\\).*")
            || signature.matches(
                "java/(lang/String\\.valueOf|util/Objects\\.(toString|hashCode))\\(Ljava/lang/Object;\\).*");
    if (isOfAnyObject) {
      String method = call.name.equals("valueOf") ? "toString" : call.name;
      String operand = classOfTop(call.getPrevious());
      if (application.contains(operand)) {
        hierarchy
            .subtypes(operand)
            .forEach(type -> callbacks.add(new Callback(Names.binary(type.name), method)));
      } else if (operand.equals(Hierarchy.OBJECT)
          && (call.getOpcode() == INVOKESTATIC
              || call.owner.equals(Hierarchy.OBJECT)
              || hierarchy.isInterface(call.owner))) {
        callbacks.add(new Callback("", method));
      }
    } else if (signature.matches("java/lang/Class\\.get\\w*Name\\(.*")) {
      callbacks.add(new Callback("", Callback.CLASS_NAME));
    } else if (call.owner.matches(CALLED_BACK) && call.getOpcode() != INVOKESTATIC) {
      callbacks.add(new Callback("", Callback.nameOf(call.name)));
    }
  }

  /** The class of what the instruction leaves on the stack, or Object if it does not say. */
  private static String classOfTop(AbstractInsnNode instruction) {
    return switch (instruction) {
      case MethodInsnNode call -> Type.getReturnType(call.desc).getInternalName();
      case FieldInsnNode field -> Type.getType(field.desc).getInternalName();
      case TypeInsnNode cast -> cast.desc;
      default -> Hierarchy.OBJECT;
    };
  }
}
