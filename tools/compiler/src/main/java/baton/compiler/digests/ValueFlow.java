package baton.compiler.digests;

import static org.objectweb.asm.Opcodes.*;

import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.application.OptIns;
import baton.compiler.code.Code;
import baton.steps.calls.RunVersions;
import java.util.*;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.*;
import org.objectweb.asm.tree.analysis.*;

/**
 * The value-flow graph of the lists and arrays, and optionally the functions, in the application's
 * own code. It follows them through fields, arguments, results, lambdas and containers, and through
 * copies, which keep their order. It tells neither two objects of a class nor two calls of a method
 * apart, so it may find a flow that never happens.
 */
final class ValueFlow {
  /** Containers are followed to this depth, since a recursion could nest them without end. */
  private static final int MAX_DEPTH = 6;

  /** A library's methods whose result is a part or a view of the first operand, and no copy. */
  private static final String VIEWS =
      "get.*|compute.*|merge|next|peek.*|orElse.*|find.*|values|entrySet|(listI|i)terator|subList|reversed|asList|requireNonNull.*";

  /** Those that put their other operands into the first. */
  private static final String STORES =
      "<init>|add.*|put.*|set.*|push|offer.*|compute.*|merge|replace.*";

  private static final Pattern NO_CONTAINERS =
      Pattern.compile("java/(lang/(?!Object|Iterable)|math/|time/).*");

  private static final Pattern FUNCTIONS =
      Pattern.compile("java/util/Comparator|(java/util/function|kotlin/jvm/functions)/.*");

  private static final int RESULT = -1;

  /**
   * A parameter, by its index among a call's operands, or the result. The callee is a method, the
   * site of a lambda, what a virtual call names, or the name and descriptor that lambdas implement.
   */
  private record Port(Object callee, int index) {}

  /** Stands for a change to the object at a place, which also shows wherever that came from. */
  private record Changed(Object place) {}

  /** A value at a place, such as an instruction or a field, inside so many containers. */
  private record Fact(Object place, int depth) {}

  /** It adds containers or takes them away, and is taken only if the least depth remains. */
  private record Edge(Object to, int deeper, int leastDepth) {}

  private final Originals originals;
  private final Hierarchy hierarchy;
  private final boolean followsFunctions;
  private final Map<Object, List<Edge>> edges = new HashMap<>();
  private final Set<String> virtuals = new HashSet<>();
  private final Map<AbstractInsnNode, List<Set<?>>> operandsOf = new HashMap<>();
  private final Map<Object, MethodInsnNode> bodiesOfLambdas = new HashMap<>();

  /** The places that may outlive a request: fields, captures and the variables of runs. */
  private final Set<Object> stored = new HashSet<>();

  /** The places whose types rule out what is followed. */
  private final Set<Object> closed = new HashSet<>();

  ValueFlow(Originals originals, boolean followsFunctions) {
    this.followsFunctions = followsFunctions;
    this.originals = originals;
    hierarchy = originals.application.hierarchy();
    for (Method method : originals.ownMethods()) {
      OperandRecorder found = new OperandRecorder(method);
      for (int i = 0; i < found.parameters.size(); i++) {
        OperandRecorder.Parameter parameter = found.parameters.get(i);
        share(Set.of(new Port(method, i)), typed(parameter.source(), parameter.type()), 0);
      }
      operandsOf.putAll(found.byInstruction);
      found.byInstruction.forEach((at, operands) -> add(method, at, operands));
      if (RunVersions.withoutMark(method.node().name).equals("run")
          && hierarchy.isSubtype(method.owner().name, OptIns.RUN)) {
        stored.addAll(found.byInstruction.keySet());
      }
    }
  }

  /** They include one for each method reference. */
  List<MethodInsnNode> calls() {
    return operandsOf.keySet().stream()
        .filter(MethodInsnNode.class::isInstance)
        .map(MethodInsnNode.class::cast)
        .toList();
  }

  /** The calls of the bodies of the lambdas that are written among that call's operands. */
  List<MethodInsnNode> lambdasGivenTo(MethodInsnNode call) {
    return functionsGivenTo(call).stream()
        .map(bodiesOfLambdas::get)
        .filter(Objects::nonNull)
        .toList();
  }

  /** The places from which the call has its comparators and other functions. */
  List<?> functionsGivenTo(MethodInsnNode call) {
    List<Set<?>> operands = operandsOf.getOrDefault(call, List.of());
    return IntStream.range(0, operands.size())
        .filter(index -> isFunction(typeOfOperand(call, index)))
        .mapToObj(operands::get)
        .flatMap(Set::stream)
        .toList();
  }

  /** Notes that the first operand of the one is copied, element by element, into the other's. */
  void addCopy(AbstractInsnNode read, AbstractInsnNode write) {
    List<Set<?>> from = operandsOf.getOrDefault(read, List.of());
    if (!from.isEmpty() && operandsOf.containsKey(write)) {
      store(from.getFirst(), operandsOf.get(write).getFirst(), 0);
    }
  }

  /** It goes no further than to an instance field of one of those classes. */
  Set<Object> placesReachedFrom(AbstractInsnNode source, Predicate<String> isBarrier) {
    Function<Fact, Collection<Fact>> onwards =
        fact ->
            fact.place instanceof Field field
                    && !field.is(ACC_STATIC)
                    && isBarrier.test(field.owner().name)
                ? List.of()
                : consequencesOf(fact);
    return Slicer.closure(List.of(new Fact(source, 0)), onwards).stream()
        .map(Fact::place)
        .collect(Collectors.toSet());
  }

  /** The classes that declare the instance fields among those places. */
  static Set<String> holdersAmong(Set<Object> places) {
    Set<String> holders = new TreeSet<>();
    for (Object place : places) {
      if (place instanceof Field field && !field.is(ACC_STATIC)) {
        holders.add(field.owner().name);
      }
    }
    return holders;
  }

  /**
   * The instructions that may give a list after it was stored, if it is an operand of one of the
   * first calls or the result of one of the second.
   */
  Set<AbstractInsnNode> storedFrom(List<MethodInsnNode> changing, List<MethodInsnNode> making) {
    List<Fact> sources = new ArrayList<>();
    changing.stream()
        .flatMap(call -> listsGivenTo(call).stream())
        .forEach(place -> sources.add(new Fact(new Changed(place), 0)));
    making.forEach(call -> sources.add(new Fact(call, 0)));
    List<Fact> kept =
        Slicer.closure(sources, this::consequencesOf).stream()
            .filter(fact -> stored.contains(fact.place))
            .toList();
    return Slicer.closure(kept, this::consequencesOf).stream()
        .filter(fact -> fact.depth == 0 && fact.place instanceof AbstractInsnNode)
        .map(fact -> (AbstractInsnNode) fact.place)
        .collect(Collectors.toSet());
  }

  /** A library takes the list first. The application's own sort may take it anywhere. */
  private List<?> listsGivenTo(MethodInsnNode call) {
    return operandsOf.getOrDefault(call, List.of()).stream()
        .limit(
            originals.ownTargetsOf(call).isEmpty() || !originals.isOwn(call.owner)
                ? 1
                : Long.MAX_VALUE)
        .flatMap(Set::stream)
        .toList();
  }

  private List<Fact> consequencesOf(Fact fact) {
    List<Fact> found = new ArrayList<>();
    if (fact.place instanceof Changed(Object place)) {
      found.add(new Fact(place, fact.depth));
    }
    for (Edge edge : edges.getOrDefault(fact.place, List.of())) {
      int depth = fact.depth + edge.deeper;
      Object place = edge.to instanceof Changed changed ? changed.place : edge.to;
      if (depth >= edge.leastDepth && depth <= MAX_DEPTH && !closed.contains(place)) {
        found.add(new Fact(edge.to, depth));
      }
    }
    return found;
  }

  private void add(Method method, AbstractInsnNode at, List<Set<?>> operands) {
    switch (at) {
      case MethodInsnNode call -> addCall(call, operands);
      case InvokeDynamicInsnNode site when Originals.callOf(site) instanceof MethodInsnNode body ->
          addLambda(site, body, operands);
      case FieldInsnNode access when hierarchy.resolve(access) instanceof Field field -> {
        Field place = typed(field, Type.getType(access.desc));
        if (!field.is(ACC_STATIC)) {
          stored.add(place);
        }
        if (field.is(ACC_STATIC) && isFunction(Type.getType(access.desc))) {
          closed.add(place); // A deploy compares a constant by its value, so each read is a source.
        }
        if (at.getOpcode() == PUTFIELD || at.getOpcode() == PUTSTATIC) {
          share(operands.getLast(), place, 0);
        } else {
          share(Set.of(place), at, 0);
        }
      }
      case TypeInsnNode cast when at.getOpcode() == CHECKCAST ->
          share(operands.getFirst(), typed(at, Type.getObjectType(cast.desc)), 0);
      case VarInsnNode _ when at.getOpcode() == ALOAD -> share(operands.getFirst(), at, 0);
      case InsnNode _ when at.getOpcode() == AALOAD -> share(operands.getFirst(), at, -1);
      case InsnNode _ when at.getOpcode() == AASTORE ->
          store(operands.getLast(), operands.getFirst(), 1);
      case InsnNode _ when at.getOpcode() == ARETURN ->
          share(operands.getFirst(), new Port(method, RESULT), 0);
      default -> {}
    }
  }

  /** A lambda is a call of its body, with its captures and then its own parameters. */
  private void addLambda(InvokeDynamicInsnNode site, MethodInsnNode body, List<Set<?>> captures) {
    Type erased = (Type) site.bsmArgs[0];
    Type[] parameters = ((Type) site.bsmArgs[2]).getArgumentTypes();
    List<Set<?>> operands = new ArrayList<>();
    for (Set<?> value : captures) {
      Object capture = new Object();
      stored.add(capture);
      share(value, capture, 0);
      copy(value, typed(site, Type.getReturnType(site.desc)), 0);
      operands.add(Set.of(capture));
    }
    for (int i = 1; i <= parameters.length; i++) {
      Port parameter = typed(new Port(site, i), parameters[i - 1]);
      share(Set.of(new Port(site.name + erased, i)), parameter, 0);
      operands.add(Set.of(parameter));
    }
    if (((Handle) site.bsmArgs[1]).getTag() == H_NEWINVOKESPECIAL) {
      operands.addFirst(Set.of(body));
    }
    bodiesOfLambdas.put(site, body);
    addCall(body, operands);
    share(Set.of(body), new Port(site, RESULT), 0);
    share(Set.of(body), new Port(site.name + erased, RESULT), 0);
  }

  private void addCall(MethodInsnNode call, List<Set<?>> operands) {
    operandsOf.put(call, operands);
    List<Method> targets = originals.ownTargetsOf(call);
    if (targets.size() <= 1) {
      targets.forEach(target -> pass(operands, target, call));
    } else {
      // Calls share their edges to the targets, or there would be one for each pair.
      String virtual = call.owner + "." + call.name + call.desc;
      pass(operands, virtual, call);
      if (virtuals.add(virtual)) {
        List<Set<?>> ports =
            IntStream.range(0, operands.size())
                .<Set<?>>mapToObj(i -> Set.of(new Port(virtual, i)))
                .toList();
        targets.forEach(target -> pass(ports, target, new Port(virtual, RESULT)));
      }
    }
    if (call.itf) {
      pass(operands, call.name + call.desc, call);
    }
    if (!operands.isEmpty()
        && !(originals.resolve(call) instanceof Method target
            && originals.isOwn(target.owner().name))) {
      addLibraryCall(call, operands);
    }
  }

  private void pass(List<Set<?>> operands, Object callee, Object result) {
    for (int i = 0; i < operands.size(); i++) {
      share(operands.get(i), new Port(callee, i), 0);
    }
    share(Set.of(new Port(callee, RESULT)), result, 0);
  }

  /**
   * A library's code is not read. Its erased types stand for it: an {@code Object} is an element,
   * and any other type is a container, whose elements may end up in the result.
   */
  private void addLibraryCall(MethodInsnNode call, List<Set<?>> operands) {
    if (call.name.equals("arraycopy")) {
      store(operands.get(0), operands.get(2), 0);
      return;
    }
    Type result = Type.getReturnType(call.desc);
    Object contents = new Object();
    Object added = new Object();
    for (int i = 0; i < operands.size(); i++) {
      Type type = typeOfOperand(call, i);
      if (!isFunction(type)) {
        share(operands.get(i), i == 0 ? contents : added, type.equals(Code.OBJECT) ? 1 : 0);
      } else if (isFunction(result)) {
        copy(operands.get(i), typed(call, result), 0);
      }
      for (Object operand : operands.get(i)) {
        if (operand instanceof InvokeDynamicInsnNode site && Originals.callOf(site) != null) {
          IntStream.rangeClosed(1, ((Type) site.bsmArgs[0]).getArgumentCount())
              .forEach(index -> share(Set.of(contents), new Port(site, index), -1));
          share(Set.of(new Port(site, RESULT)), added, call.name.startsWith("flatMap") ? 0 : 1);
        }
      }
    }
    if (call.name.matches(STORES)) {
      store(Set.of(added), operands.getFirst(), 0);
    }
    if (mayHoldAList(result)) {
      int deeper =
          switch (call.name) {
            case "entrySet" -> 1;
            case "clone", "collect" -> 0;
            default -> result.equals(Code.OBJECT) ? -1 : 0;
          };
      if (call.name.matches(VIEWS)) {
        share(Set.of(contents, added), call, deeper);
      } else {
        copy(Set.of(contents, added), call, deeper);
      }
      if (call.name.equals("collect")) {
        copy(Set.of(contents), call, 1); // It may group them.
      }
    }
  }

  /** Both places have the same object, so a change at the second shows at the first. */
  private void share(Set<?> from, Object to, int deeper) {
    for (Object each : from) {
      link(each, to, deeper, 0);
      link(new Changed(to), new Changed(each), -deeper, 0);
    }
  }

  /** A copy is shallow, so only a change to what it contains shows in the original. */
  private void copy(Set<?> from, Object to, int deeper) {
    for (Object each : from) {
      link(each, to, deeper, 0);
      link(new Changed(to), new Changed(each), -deeper, 1);
    }
  }

  /** It copies into a container that exists, and so changes that. */
  private void store(Set<?> from, Set<?> containers, int deeper) {
    for (Object container : containers) {
      copy(from, container, deeper);
      for (Object each : from) {
        link(each, new Changed(container), deeper, 0);
      }
    }
  }

  private void link(Object from, Object to, int deeper, int leastDepth) {
    edges.computeIfAbsent(from, _ -> new ArrayList<>()).add(new Edge(to, deeper, leastDepth));
  }

  private <P> P typed(P place, Type type) {
    if (!mayHoldAList(type) && !(followsFunctions && isFunction(type))) {
      closed.add(place);
    }
    return place;
  }

  private Type typeOfOperand(MethodInsnNode call, int index) {
    Type[] parameters = Type.getArgumentTypes(call.desc);
    int receivers = operandsOf.get(call).size() - parameters.length;
    return index < receivers ? Type.getObjectType(call.owner) : parameters[index - receivers];
  }

  boolean isFunction(Type type) {
    return type.getSort() == Type.OBJECT
        && hierarchy.supertypes(type.getInternalName()).stream()
            .anyMatch(FUNCTIONS.asMatchPredicate());
  }

  /** What the application's own objects hold is followed through their fields. */
  private boolean mayHoldAList(Type type) {
    if (type.getSort() != Type.OBJECT) {
      return type.getSort() == Type.ARRAY;
    }
    String name = type.getInternalName();
    return originals.isOwn(name)
        ? hierarchy.isSubtype(name, "java/lang/Iterable")
            || hierarchy.isSubtype(name, "java/util/Map")
        : !NO_CONTAINERS.matcher(name).matches() && !isFunction(type);
  }
}
