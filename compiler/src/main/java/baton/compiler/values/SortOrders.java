package baton.compiler.values;

import static org.objectweb.asm.Opcodes.*;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Flow;
import baton.compiler.code.Instructions;
import baton.steps.codec.Orders;
import baton.steps.codec.Orders.Meaning;
import baton.steps.codec.Orders.Source;
import java.util.*;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.*;

/** Finds the code that orders sorted collections, so that a deploy which changes it is noticed. */
public final class SortOrders {
  private static final String COMPARATOR = "java/util/Comparator";
  private static final Set<String> SORTED =
      Set.of("java/util/TreeMap", "java/util/TreeSet", "java/util/PriorityQueue");

  private final Application application;
  private final Hierarchy hierarchy;
  private final Map<String, Meaning> meanings = new TreeMap<>();

  /** The names of the meanings that are not natural orders. */
  private final Set<String> comparators = new TreeSet<>();

  private SortOrders(Application application) {
    this.application = application;
    hierarchy = application.hierarchy();
  }

  /** Lambdas must be classes by now, and nothing else may have been changed. */
  public static Orders of(Application application) {
    SortOrders finder = new SortOrders(application);
    application.classes().forEach(finder::addMeanings);
    application.methods().forEach(finder::addKeyFunctions);
    List<Source> sources =
        application.methods().stream().flatMap(m -> finder.sourcesIn(m).stream()).toList();
    return new Orders(sources, finder.meanings);
  }

  private void addMeanings(ClassNode type) {
    if (hierarchy.isSubtype(type.name, COMPARATOR)) {
      addComparator(type);
    } else if (hierarchy.isSubtype(type.name, "java/lang/Comparable")) {
      meanings.put(nameOf(type.name), new CodeDigest(application).addComparing(type).finish());
    }
    for (FieldNode field : type.fields) {
      if ((field.access & ACC_STATIC) != 0 && mayCompare(Type.getType(field.desc))) {
        String name = nameOf(type.name) + "." + field.name;
        meanings.put(name, new CodeDigest(application).addConstant(type, field.name).finish());
        comparators.add(name);
      }
    }
  }

  private void addComparator(ClassNode type) {
    meanings.put(nameOf(type.name), new CodeDigest(application).addComparing(type).finish());
    comparators.add(nameOf(type.name));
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
      } else if (!mayCompare(Type.getReturnType(call.desc))) {
        made.clear();
      }
    }
  }

  private boolean mayCompare(Type type) {
    return type.getSort() == Type.OBJECT
        && (hierarchy.isSubtype(type.getInternalName(), COMPARATOR)
            || type.getInternalName().matches("java/util/function/(To\\w+)?Function"));
  }

  private List<Source> sourcesIn(Method method) {
    List<Source> sources = new ArrayList<>();
    for (MethodInsnNode call : Instructions.calls(method.node())) {
      if (call.name.equals("<init>") && SORTED.contains(call.owner)) {
        AbstractInsnNode allocation = new Flow(method, hierarchy).receiver(call).allocation();
        if (allocation == null) {
          sources.add(
              sourceOf(
                  nameOf(method.owner().name),
                  method,
                  method.node().instructions.getFirst(),
                  call));
        } else if (mayOutlast(method, allocation)) {
          sources.add(
              sourceOf(
                  call.owner.replace("java/util/", "baton.steps.util."), method, allocation, call));
        }
      }
    }
    return sources;
  }

  /**
   * False if the method only calls the collection, has the JDK read it, or gives it to a client.
   */
  private boolean mayOutlast(Method method, AbstractInsnNode allocation) {
    Origins origins = new Origins(method, true);
    for (AbstractInsnNode each : method.node().instructions) {
      int heldCount =
          switch (each) {
            case MethodInsnNode call -> onlyReads(call) ? 0 : Type.getArgumentCount(call.desc);
            case InsnNode exit when exit.getOpcode() == ARETURN -> method.isWorkflow() ? 0 : 1;
            default -> each.getOpcode() == PUTFIELD || each.getOpcode() == AASTORE ? 1 : 0;
          };
      for (int depth = 0; depth < heldCount; depth++) {
        if (origins.ofOperand(each, depth).contains(allocation)) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean onlyReads(MethodInsnNode call) {
    return call.owner.startsWith("java/")
        && !SORTED.contains(call.owner)
        && call.name.matches("<init>|copyOf|valueOf|join|(add|put|remove|retain|contains)All");
  }

  private Source sourceOf(
      String className, Method method, AbstractInsnNode first, MethodInsnNode call) {
    Set<String> parts = new TreeSet<>();
    boolean isGiven = call.desc.contains(COMPARATOR);
    boolean mayBeNatural =
        !isGiven || addParts(method, first, call, parts, new HashSet<>()) || parts.isEmpty();
    AbstractInsnNode next = call.getNext();
    String field =
        next instanceof FieldInsnNode store && store.getOpcode() == PUTFIELD
            ? nameOf(hierarchy.resolveField(store.owner, store.name, store.desc).owner().name)
                + "."
                + store.name
            : "";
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
    Flow flow = new Flow(method, hierarchy);
    boolean mayBeNatural = false;
    for (AbstractInsnNode at = first; at != end; at = at.getNext()) {
      boolean loads = at.getOpcode() == ALOAD || at.getOpcode() == GETFIELD;
      if (loads && mayCompare(flow.operand(at.getNext(), 0).type())) {
        parts.addAll(comparators);
        mayBeNatural = true;
      } else if (at instanceof FieldInsnNode constant && constant.getOpcode() == GETSTATIC) {
        addIfKnown(nameOf(constant.owner) + "." + constant.name, parts);
        addIfKnown(nameOf(constant.owner), parts);
      } else if (at instanceof MethodInsnNode call) {
        addIfKnown(nameOf(call.owner), parts);
        mayBeNatural |= call.name.matches("naturalOrder|reverseOrder|identity");
        for (Method helper : helpersOf(call)) {
          AbstractInsnNode start = helper.node().instructions.getFirst();
          mayBeNatural |= read.add(helper) && addParts(helper, start, null, parts, read);
        }
      }
    }
    return mayBeNatural;
  }

  private List<Method> helpersOf(MethodInsnNode call) {
    return mayCompare(Type.getReturnType(call.desc)) && !comparators.contains(nameOf(call.owner))
        ? hierarchy.targets(call.getOpcode(), call.owner, call.name, call.desc)
        : List.of();
  }

  private void addIfKnown(String name, Set<String> parts) {
    if (comparators.contains(name)) {
      parts.add(name);
    }
  }

  private static String nameOf(String internalName) {
    return internalName.replace('/', '.');
  }
}
