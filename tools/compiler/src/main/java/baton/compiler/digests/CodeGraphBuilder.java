package baton.compiler.digests;

import static org.objectweb.asm.Opcodes.*;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Names;
import baton.review.upgrade.CodeGraph;
import baton.review.upgrade.CodeGraph.Kind;
import baton.review.upgrade.CodeGraph.Node;
import baton.review.upgrade.CodeGraph.Ref;
import java.util.*;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.objectweb.asm.tree.*;

/**
 * Builds the {@link CodeGraph}, starting from every method through which the JDK can call the
 * application. It reads the classes as javac wrote them, so the graph of the same class files does
 * not change with Baton's compiler.
 */
public final class CodeGraphBuilder {
  /** The methods that a class inherits from these call none of its own. */
  private static final Set<String> PLAIN_BASES =
      Set.of(Hierarchy.OBJECT, Hierarchy.ENTITY, "java/lang/Record");

  private final Application application;
  private final Hierarchy hierarchy;
  private final Originals originals;
  private final Map<Method, List<Ref>> searches;
  private final Set<String> escapedOrders;
  private final Map<Ref, Node> nodes = new LinkedHashMap<>();
  private final Map<Ref, Method> code = new HashMap<>();
  private final Map<Ref, Walk> walks = new LinkedHashMap<>();
  private final Deque<Ref> open = new ArrayDeque<>();

  /** Lambdas must be classes by now. */
  public CodeGraphBuilder(Application application) {
    this.application = application;
    hierarchy = application.hierarchy();
    originals = new Originals(application);
    open.addAll(dispatchOf(Hierarchy.OBJECT, ""));
    escapedOrders = EscapedOrders.of(originals); // Later passes rename the calls that it looks for.
    Walks found = new Walks(originals);
    found.all().forEach(walk -> walks.put(refOf(walk.steering()), walk));
    open.addAll(walks.keySet());
    searches = SearchOrders.of(originals, found);
    searches.keySet().forEach(order -> open.add(refOf(order)));
    for (Ref ref = open.poll(); ref != null; ref = open.poll()) {
      if (!nodes.containsKey(ref) && nodeOf(ref) instanceof Node node) {
        nodes.put(ref, node);
        open.addAll(node.callees());
        open.addAll(node.uses());
      }
    }
  }

  public CodeGraph graph() {
    return new CodeGraph(nodes, escapedOrders);
  }

  /** The classes that declare a {@code hashCode} whose result may be kept in stored state. */
  public Set<String> keepersOfHashCodes() {
    Set<String> keepers = new HashSet<>();
    Predicate<Ref> mayWrite =
        new StrongComponents<>(this::refsRunBy)
            .leadingTo(
                ref -> code.containsKey(ref) && KeptHashCodes.mayKeep(code.get(ref), Set.of()));
    nodes.forEach(
        (ref, node) -> {
          if (ref.kind() == Kind.METHOD
              && ref.member().equals(CodeGraph.HASH_CODE)
              && mayWrite.test(ref)
              && KeptHashCodes.isKeptBy(internal(ref), codeRunBy(ref), hierarchy)) {
            node.callees().forEach(callee -> keepers.add(internal(callee)));
          }
        });
    return keepers;
  }

  private List<Method> codeRunBy(Ref root) {
    return Slicer.closure(List.of(root), this::refsRunBy).stream()
        .map(code::get)
        .filter(Objects::nonNull)
        .toList();
  }

  private Collection<Ref> refsRunBy(Ref ref) {
    return Stream.concat(nodes.get(ref).callees().stream(), nodes.get(ref).uses().stream())
        .filter(each -> each.kind() != Kind.CALLBACKS && nodes.containsKey(each))
        .toList();
  }

  private static String internal(Ref ref) {
    return ref.className().replace('.', '/');
  }

  /** Null for what the review compares by its value. */
  private Node nodeOf(Ref ref) {
    return switch (ref.kind()) {
      case CODE -> nodeOfCode(code.get(ref), walks.get(ref));
      case METHOD -> nodeOfMethod(internal(ref), ref.member());
      case CALLBACKS -> nodeOfCallbacks(internal(ref));
      case DISPATCH -> nodeOfNames(List.of(), List.of(), dispatchOf(internal(ref), ref.member()));
      default -> null;
    };
  }

  private static Node nodeOfNames(Collection<String> names, List<Ref> callees, List<Ref> uses) {
    return new Node(BodyDigests.ofNames(names), callees, uses);
  }

  private List<Ref> dispatchOf(String owner, String method) {
    return hierarchy.subtypes(owner).stream()
        .filter(type -> (type.access & ACC_ABSTRACT) == 0 || (type.access & ACC_ENUM) != 0)
        .map(
            type ->
                new Ref(
                    method.isEmpty() ? Kind.CALLBACKS : Kind.METHOD,
                    Names.binary(type.name),
                    method))
        .toList();
  }

  /** The supertypes count, since {@code equals} and the like may test them. */
  private Node nodeOfCallbacks(String className) {
    String name = Names.binary(className);
    Set<String> ofTheJdk = new TreeSet<>();
    Set<String> methods = new TreeSet<>(Set.of(CodeGraph.HASH_CODE));
    Set<String> supertypes = new TreeSet<>(hierarchy.supertypes(className));
    supertypes.remove(className);
    for (String supertype : supertypes) {
      if (!application.contains(supertype)
          && !supertype.startsWith("baton/")
          && hierarchy.find(supertype) instanceof ClassNode library) {
        library.methods.forEach(method -> ofTheJdk.add(method.name));
      }
    }
    originals.instanceMethodsOf(className).stream()
        .map(method -> method.node().name)
        .filter(ofTheJdk::contains)
        .forEach(methods::add);
    List<Ref> uses = new ArrayList<>(List.of(new Ref(Kind.CLASS_NAME, name)));
    methods.forEach(method -> uses.add(new Ref(Kind.METHOD, name, method)));
    if (enumOf(className) instanceof String type) {
      uses.add(new Ref(Kind.ORDINALS, type));
    }
    supertypes.removeIf(each -> each.startsWith("baton/"));
    supertypes.addAll(methods);
    return nodeOfNames(supertypes, List.of(), uses);
  }

  /** The binary name of the enum that the class is, or is a constant of. Otherwise null. */
  private String enumOf(String className) {
    return hierarchy.superclasses(className).stream()
        .filter(type -> "java/lang/Enum".equals(type.superName))
        .map(type -> Names.binary(type.name))
        .findFirst()
        .orElse(null);
  }

  private Node nodeOfMethod(String className, String name) {
    List<Ref> callees =
        originals.instanceMethodsOf(className).stream()
            .filter(method -> method.node().name.equals(name))
            .map(this::refOf)
            .toList();
    if (!callees.isEmpty()) {
      return nodeOfNames(List.of(), callees, List.of());
    }
    // The JDK's own method runs, and may call any other of the object's.
    String base = hierarchy.jdkBase(className);
    Ref use = new Ref(Kind.CALLBACKS, Names.binary(className));
    if (enumOf(className) instanceof String type && name.matches("ordinal|compareTo")) {
      use = new Ref(Kind.ORDINALS, type);
    } else if (enumOf(className) instanceof String type && name.matches("name|toString|hashCode")) {
      use = new Ref(Kind.CONSTANT_NAMES, type);
    } else if (name.equals(CodeGraph.HASH_CODE)
        || (PLAIN_BASES.contains(base) && name.matches("equals|toString|key"))) {
      // A collection's hash code is that of its elements, which note it themselves.
      use = null;
    }
    return nodeOfNames(List.of(base), List.of(), use == null ? List.of() : List.of(use));
  }

  private Ref refOf(Method method) {
    Ref ref =
        new Ref(
            Kind.CODE, Names.binary(method.owner().name), method.node().name + method.node().desc);
    code.putIfAbsent(ref, method);
    return ref;
  }

  /** The walk is null unless the method is the steering of one. */
  private Node nodeOfCode(Method method, Walk walk) {
    List<Ref> callees = new ArrayList<>();
    var body =
        BodyDigests.ofMethod(
            originals,
            method.node(),
            call ->
                originals.boundTargetOf(call) instanceof Method callee
                    && callees.add(refOf(callee)));
    KeptHashCodes.writersOfResult(method, originals).forEach(writer -> callees.add(refOf(writer)));
    if (searches.containsKey(method)) {
      return new Node(body, callees, searches.get(method));
    }
    return new Node(
        body, callees, walk == null ? MethodUses.of(method, originals) : walk.uses(originals));
  }
}
