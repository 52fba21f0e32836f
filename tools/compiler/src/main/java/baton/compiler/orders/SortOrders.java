package baton.compiler.orders;

import static org.objectweb.asm.Opcodes.*;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.code.MethodFlow;
import baton.compiler.code.Names;
import baton.steps.upgrade.SortOrderDigests;
import baton.steps.upgrade.SortOrderDigests.Callback;
import baton.steps.upgrade.SortOrderDigests.Meaning;
import baton.steps.upgrade.SortOrderDigests.Source;
import java.util.*;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.*;

/**
 * Finds the code that orders sorted collections. They are stored in order and never sorted again,
 * so a deploy that changes that code must be noticed.
 */
public final class SortOrders {
  private static final String COMPARATOR = "java/util/Comparator";
  static final Set<String> SORTED =
      Set.of("java/util/TreeMap", "java/util/TreeSet", "java/util/PriorityQueue");

  private final Application application;
  private final Hierarchy hierarchy;
  private final Escapes escapes;
  private final Map<String, Meaning> meanings = new TreeMap<>();

  /** The names of the meanings that are not natural orders. */
  private final Set<String> comparators = new TreeSet<>();

  /** Whether some comparator is made of a key function that is not a lambda in that very place. */
  private boolean hasUnseenKeyFunctions;

  private SortOrders(Application application) {
    this.application = application;
    hierarchy = application.hierarchy();
    escapes = new Escapes(application);
  }

  /** Lambdas must be classes by now, and nothing else may have been changed. */
  public static SortOrderDigests of(Application application) {
    SortOrders finder = new SortOrders(application);
    application.classes().forEach(finder::addMeanings);
    application.methods().forEach(finder::addKeyFunctions);
    finder.addCallbacks();
    List<Source> sources =
        application.methods().stream().flatMap(m -> finder.sourcesIn(m).stream()).toList();
    return new SortOrderDigests(sources, finder.meanings);
  }

  private void addMeanings(ClassNode type) {
    if (hierarchy.isSubtype(type.name, COMPARATOR)) {
      addComparator(type);
    } else if (hierarchy.isSubtype(type.name, "java/lang/Comparable")) {
      addMeaning(Names.binary(type.name), digest -> digest.addComparing(type));
    }
    for (FieldNode field : type.fields) {
      if ((field.access & ACC_STATIC) != 0 && mayCompare(Type.getType(field.desc))) {
        String name = Names.binary(type.name) + "." + field.name;
        addMeaning(name, digest -> digest.addConstant(type, field.name));
        comparators.add(name);
      }
    }
  }

  private void addMeaning(String name, UnaryOperator<CodeDigest> code) {
    Meaning wide = code.apply(new CodeDigest(application, false)).finish();
    Meaning narrow = code.apply(new CodeDigest(application, true)).finish();
    meanings.put(name, wide);
    if (!narrow.equals(wide)) {
      meanings.put(name + SortOrderDigests.NARROW, narrow);
    }
  }

  /**
   * Adds each class's part in every callback that a meaning names. Any function may be a key
   * function, even of a collection that this version no longer makes.
   */
  private void addCallbacks() {
    Set<String> added = new HashSet<>(Set.of(Callback.COMPARE_TO));
    for (List<String> wanted = List.of(Callback.APPLY); !wanted.isEmpty(); ) {
      added.addAll(wanted);
      wanted.forEach(method -> application.classes().forEach(type -> addCallback(type, method)));
      wanted =
          meanings.values().stream()
              .flatMap(meaning -> Callback.among(meaning.enums()))
              .map(Callback::method)
              .filter(method -> !added.contains(method))
              .distinct()
              .toList();
    }
  }

  private void addCallback(ClassNode type, String method) {
    Predicate<String> isWanted = name -> Callback.nameOf(name).equals(method);
    boolean hasOne =
        hierarchy.supertypes(type.name).stream()
            .filter(application::contains)
            .flatMap(name -> application.find(name).methods.stream())
            .anyMatch(each -> isWanted.test(each.name));
    if (hasOne) {
      meanings.put(
          new Callback(Names.binary(type.name), method).toString(),
          new CodeDigest(application, true).addMethods(type, isWanted).finish());
    }
  }

  private void addComparator(ClassNode type) {
    addMeaning(Names.binary(type.name), digest -> digest.addComparing(type));
    comparators.add(Names.binary(type.name));
  }

  /**
   * Those are the lambdas that are made just before a call such as {@code Comparator.comparing}.
   */
  private void addKeyFunctions(Method method) {
    List<ClassNode> made = new ArrayList<>();
    for (MethodInsnNode call : Instructions.calls(method.node())) {
      if (application.find(call.owner) instanceof ClassNode type && call.name.equals("make")) {
        made.add(type);
      } else if (call.owner.equals(COMPARATOR) && call.name.matches("(thenC|c)omparing.*")) {
        made.forEach(this::addComparator);
        hasUnseenKeyFunctions |= call.desc.contains("Function;") && !followsLambda(call);
      } else if (!mayCompare(Type.getReturnType(call.desc))) {
        made.clear();
      }
    }
  }

  /** Whether its first argument, the key function, has just been made. */
  private boolean followsLambda(MethodInsnNode call) {
    AbstractInsnNode last = call.getPrevious();
    boolean hasComparator = Type.getArgumentCount(call.desc) == 2;
    if (hasComparator && last instanceof MethodInsnNode order && order.desc.startsWith("()")) {
      last = last.getPrevious();
    }
    return last instanceof MethodInsnNode make
        && make.name.equals("make")
        && application.find(make.owner) instanceof ClassNode type
        && (type.access & ACC_SYNTHETIC) != 0;
  }

  private boolean mayCompare(Type type) {
    return type.getSort() == Type.OBJECT
        && (hierarchy.isSubtype(type.getInternalName(), COMPARATOR)
            || isFunction(hierarchy, type.getInternalName()));
  }

  static boolean isFunction(Hierarchy hierarchy, String className) {
    return hierarchy.supertypes(className).stream()
        .anyMatch(name -> name.matches("java/util/function/(To\\w+)?Function"));
  }

  private List<Source> sourcesIn(Method method) {
    return Instructions.calls(method.node()).stream()
        .filter(call -> call.name.equals("<init>") && SORTED.contains(call.owner))
        .flatMap(call -> sourceAt(method, call).stream())
        .toList();
  }

  /** Empty if nothing that has the new collection's order can be stored. */
  private Optional<Source> sourceAt(Method method, MethodInsnNode call) {
    AbstractInsnNode allocation = new MethodFlow(method, hierarchy).receiver(call).allocation();
    if (allocation == null) { // It is the call of super(...) in a subclass.
      AbstractInsnNode first = method.node().instructions.getFirst();
      return Optional.of(sourceOf(Names.binary(method.owner().name), "", method, first, call));
    }
    String standIn = call.owner.replace("java/util/", "baton.abi.util.");
    if (onlyHolderOf(call) instanceof Field holder) {
      String name = Names.binary(holder.owner().name) + "." + holder.node().name;
      return holder.is(ACC_STATIC)
          ? Optional.empty()
          : Optional.of(sourceOf(standIn, name, method, allocation, call));
    }
    return escapes.from(method, allocation)
        ? Optional.of(sourceOf(standIn, "", method, allocation, call))
        : Optional.empty();
  }

  /** The field that the new collection goes straight into and never leaves, or null. */
  private Field onlyHolderOf(MethodInsnNode call) {
    if (!(call.getNext() instanceof FieldInsnNode store)
        || (store.getOpcode() != PUTFIELD && store.getOpcode() != PUTSTATIC)) {
      return null;
    }
    Field field = hierarchy.resolve(store);
    // The check meets the contents of a type variable at whichever field fills that variable in.
    boolean isOfTypeVariable = String.valueOf(field.node().signature).startsWith("T");
    return isOfTypeVariable || escapes.from(field) ? null : field;
  }

  private Source sourceOf(
      String className, String field, Method method, AbstractInsnNode first, MethodInsnNode call) {
    Set<String> parts = new TreeSet<>();
    boolean isGiven = call.desc.contains(COMPARATOR);
    boolean mayBeNatural =
        !isGiven || addParts(method, first, call, parts, new HashSet<>()) || parts.isEmpty();
    return new Source(className, field, mayBeNatural, List.copyOf(parts));
  }

  /**
   * Adds what a stretch of code makes a comparator from, which is anything at all if it is given
   * one. Returns whether that may involve the natural order.
   */
  private boolean addParts(
      Method method,
      AbstractInsnNode first,
      AbstractInsnNode end,
      Set<String> parts,
      Set<Method> read) {
    MethodFlow flow = new MethodFlow(method, hierarchy);
    boolean mayBeNatural = false;
    for (AbstractInsnNode at = first; at != end; at = at.getNext()) {
      if (mayFetchComparator(at, flow)) {
        parts.addAll(comparators);
        if (hasUnseenKeyFunctions) {
          parts.add(new Callback("", Callback.APPLY).toString());
        }
        mayBeNatural = true;
      } else if (at instanceof FieldInsnNode constant && constant.getOpcode() == GETSTATIC) {
        addIfKnown(Names.binary(constant.owner) + "." + constant.name, parts);
        addIfKnown(Names.binary(constant.owner), parts);
      } else if (at instanceof MethodInsnNode call) {
        addIfKnown(Names.binary(call.owner), parts);
        addCallbackOf(call, parts);
        mayBeNatural |= call.name.matches("naturalOrder|reverseOrder|identity|comparingByKey");
        for (Method helper : helpersOf(call)) {
          AbstractInsnNode start = helper.node().instructions.getFirst();
          mayBeNatural |= read.add(helper) && addParts(helper, start, null, parts, read);
        }
      }
    }
    return mayBeNatural;
  }

  private void addCallbackOf(MethodInsnNode call, Set<String> parts) {
    String owner = Names.binary(call.owner);
    if (CodeDigest.comparesErased(call)) {
      parts.add(new Callback("", Callback.COMPARE_TO).toString());
    } else if (application.contains(call.owner)
        && isFunction(hierarchy, call.owner)
        && !comparators.contains(owner)) {
      parts.add(new Callback(owner, Callback.APPLY).toString());
    }
  }

  /** Whether the instruction may give a comparator that was made somewhere else. */
  private boolean mayFetchComparator(AbstractInsnNode instruction, MethodFlow flow) {
    return switch (instruction.getOpcode()) {
      case ALOAD, AALOAD, GETFIELD, CHECKCAST -> {
        Type type = flow.operand(instruction.getNext(), 0).type();
        // A variable that holds either of two lambdas is known only as an Object.
        yield mayCompare(type) || type.equals(Code.OBJECT);
      }
      default -> instruction instanceof MethodInsnNode call && call.name.equals("comparator");
    };
  }

  private List<Method> helpersOf(MethodInsnNode call) {
    return mayCompare(Type.getReturnType(call.desc))
            && !comparators.contains(Names.binary(call.owner))
        ? hierarchy.targets(call)
        : List.of();
  }

  private void addIfKnown(String name, Set<String> parts) {
    if (comparators.contains(name)) {
      parts.add(name);
    }
  }
}
