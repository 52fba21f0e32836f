package baton.compiler.check.reach;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_ENUM;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.NEW;

import baton.Index;
import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.JsonMembers;
import baton.compiler.application.Method;
import baton.compiler.application.MigrationMarks;
import baton.compiler.application.OptIns;
import baton.compiler.application.Substitutes;
import baton.compiler.application.ValueClasses;
import baton.compiler.code.Names;
import baton.compiler.diagnostics.CompileFailed;
import baton.compiler.digests.FindIndexUses;
import baton.steps.calls.CollectionViews;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Which methods may run during a request, which in a static initialiser, and what leads there. This
 * is rapid type analysis: a virtual call reaches only the classes that reachable code instantiates.
 *
 * <p>An earlier version may have stored objects that this one never makes. Their code is followed
 * last, and is not {@linkplain #isChecked checked}.
 */
public final class Reachability {
  private record Visit(Method method, boolean initialising) {}

  /** How a method was first reached. The site is null for a root. */
  private record Step(CodeLocation site, boolean initialising) {
    static final Step ROOT = new Step(null, false);
  }

  private final Application application;
  private final Hierarchy hierarchy;
  private final InitialiserFeedback feedback;
  private final Map<Visit, Step> reached = new HashMap<>();
  private final Deque<Visit> open = new ArrayDeque<>();
  private final Set<ClassNode> initialised = new HashSet<>();
  private final Set<ClassNode> instantiated = new HashSet<>();
  private final Set<Object> named = new HashSet<>();
  private final Set<Method> needed = new HashSet<>();

  /** By the name of a type: its instantiated subtypes, and the virtual calls that name it. */
  private final Map<String, List<ClassNode>> instances = new HashMap<>();

  private final Map<String, Map<Visit, Step>> calls = new HashMap<>();

  public Reachability(Application application, InitialiserFeedback feedback) {
    this.application = application;
    this.hierarchy = application.hierarchy();
    this.feedback = feedback;
    List<ClassNode> own =
        application.classes().stream().filter(type -> !application.isDependency(type)).toList();
    List<Method> workflows = application.workflows();
    for (Method workflow : workflows) {
      root(workflow);
      if (!workflow.is(ACC_STATIC | ACC_PRIVATE)) {
        // A client's call is a virtual one, so it may select an override, a bridge or a default.
        dispatch(workflow.owner().name, new Visit(workflow, false), Step.ROOT);
      }
      JsonMembers.markOwnerOfWorkflow(workflow.owner());
      new ValueClasses(application::find).markIfUnchecked(workflow);
      ArgumentTypes.parametersOf(application, workflow).stream()
          .flatMap(List::stream)
          .forEach(type -> arrivesAsJson(type, new HashSet<>()));
    }
    drain();
    // These roots are followed second, so that the chain of calls in an error begins at a workflow
    // wherever one leads there.
    for (Method method : methodsOf(own)) {
      boolean isTool = method.isStatic() && method.node().name.equals("main");
      boolean isCallable =
          !isTool && !method.is(ACC_SYNTHETIC | ACC_PRIVATE) && !method.isStaticInitialiser();
      boolean ofEntity = hierarchy.isEntity(method.owner().name) && !method.isStatic();
      if ((isCallable && workflows.isEmpty())
          || (ofEntity && (isCallable || method.isConstructor()))
          || MigrationMarks.numberIn(method.node().visibleAnnotations).isPresent()) {
        root(method);
      }
    }
    feedback.reflected().stream()
        .map(application::find)
        .filter(Objects::nonNull)
        .forEach(this::reflect);
    drain();
    reached.keySet().forEach(visit -> needed.add(visit.method()));
    addStoredEarlier(own);
    drain();
  }

  public boolean contains(Method method) {
    return duringRequests(method) || duringInitialisation(method);
  }

  public boolean duringRequests(Method method) {
    return reached.containsKey(new Visit(method, false));
  }

  public boolean duringInitialisation(Method method) {
    return reached.containsKey(new Visit(method, true));
  }

  /** Whether a fault in the method is a compile error. In any other it becomes an abort. */
  public boolean isChecked(Method method) {
    return needed.contains(method) && !application.isDependency(method.owner());
  }

  public boolean isInitialised(ClassNode type) {
    return initialised.contains(type);
  }

  /** Whether there may be instances of the class or of a subclass. */
  public boolean hasInstances(ClassNode type) {
    return instances.containsKey(type.name);
  }

  /** The binary names of the user's concrete classes of which this version makes no object. */
  public Set<String> unmadeClasses() {
    return application.classes().stream()
        .filter(type -> (type.access & ACC_ABSTRACT) == 0 && !instantiated.contains(type))
        .map(type -> Names.binary(type.name))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /**
   * Whether a reachable instruction names this method or field, although it may never run or be
   * set.
   */
  public boolean isNamed(Object member) {
    return named.contains(member);
  }

  /** The shortest chain of calls that leads to a method, nearest first. */
  public List<CodeLocation> callersOf(Method method, boolean fromInitialiser) {
    List<CodeLocation> chain = new ArrayList<>();
    Step step = reached.get(new Visit(method, fromInitialiser || !duringRequests(method)));
    while (step != null && step.site() != null) {
      chain.add(step.site());
      step = reached.get(new Visit(step.site().method(), step.initialising()));
    }
    return chain;
  }

  private void root(Method method) {
    String missing = References.missingFrom(method, hierarchy);
    if (missing != null && (method.isWorkflow() || method.isConstructor())) {
      throw new CompileFailed(
          "%s needs %s, which is missing or extends a class that is. Put its jar on the class path."
              .formatted(method, Names.qualified(missing)));
    }
    if (method.isConstructor()) {
      instantiate(method.owner(), Step.ROOT);
    }
    initialise(method.owner(), Step.ROOT);
    visit(method, false, Step.ROOT);
  }

  private void visit(Method method, boolean initialising, Step from) {
    if (method == null || !application.contains(method.owner().name)) {
      return;
    }
    Visit visit = new Visit(method, initialising);
    if (!reached.containsKey(visit) && References.missingFrom(method, hierarchy) == null) {
      reached.put(visit, from);
      open.add(visit);
    }
  }

  private void drain() {
    while (!open.isEmpty()) {
      Visit visit = open.remove();
      for (AbstractInsnNode instruction : visit.method().node().instructions) {
        follow(
            instruction,
            new Step(new CodeLocation(visit.method(), instruction), visit.initialising()));
      }
    }
  }

  private void follow(AbstractInsnNode instruction, Step step) {
    if (CallTarget.of(instruction) instanceof CallTarget call) {
      followCall(call, step.initialising() && !isKeptLambda(instruction), step);
      if (instruction instanceof InvokeDynamicInsnNode lambda) {
        followLambda(lambda, call, step);
      }
    } else if (instruction instanceof FieldInsnNode access
        && hierarchy.resolve(access) instanceof Field field) {
      named.add(field);
      if (field.is(ACC_STATIC)) {
        initialise(field.owner(), step);
      }
    } else if (instruction.getOpcode() == NEW) {
      instantiate(application.find(((TypeInsnNode) instruction).desc), step);
    } else if (instruction instanceof LdcInsnNode constant
        && constant.cst instanceof Type type
        && application.find(type.getInternalName()) instanceof ClassNode literal
        && isEnum(literal)) {
      initialise(literal, step); // The JDK finds an enum's constants from its class.
    }
  }

  private void followCall(CallTarget call, boolean initialising, Step step) {
    Method resolved = call.resolve(hierarchy);
    if (resolved == null) {
      return;
    }
    named.add(resolved);
    if (call.opcode() == INVOKESTATIC) {
      initialise(resolved.owner(), step);
    }
    if (call.opcode() == INVOKESTATIC
        || call.opcode() == INVOKESPECIAL
        || resolved.is(ACC_PRIVATE)) {
      visit(resolved, initialising, step);
    } else {
      dispatch(call.owner(), new Visit(resolved, initialising), step);
    }
  }

  /** Follows a virtual call on that type into each class that is instantiated, now or later. */
  private void dispatch(String owner, Visit call, Step step) {
    if (calls.computeIfAbsent(owner, _ -> new LinkedHashMap<>()).putIfAbsent(call, step) == null) {
      for (ClassNode receiver : instances.getOrDefault(owner, List.of())) {
        visit(hierarchy.select(receiver.name, call.method()), call.initialising(), step);
      }
    }
  }

  /** A lambda is an instance of its interfaces, and so has their default methods. */
  private void followLambda(InvokeDynamicInsnNode lambda, CallTarget body, Step step) {
    if (body.name().equals("<init>")) {
      instantiate(application.find(body.owner()), step);
    }
    Stream.concat(Stream.of(Type.getReturnType(lambda.desc)), Arrays.stream(lambda.bsmArgs).skip(3))
        .filter(each -> each instanceof Type type && type.getSort() == Type.OBJECT)
        .forEach(type -> instantiate(application.find(((Type) type).getInternalName()), step));
  }

  /** A lambda that an initialiser stores is run by requests. */
  public static boolean isKeptLambda(AbstractInsnNode instruction) {
    if (!(instruction instanceof InvokeDynamicInsnNode)) {
      return false;
    }
    int laterLambdas = 0;
    AbstractInsnNode next = instruction.getNext();
    while (next != null && (next.getOpcode() < 0 || next instanceof InvokeDynamicInsnNode)) {
      laterLambdas += next.getOpcode() < 0 ? 0 : 1;
      next = next.getNext();
    }
    if (!(next instanceof MethodInsnNode call && CallTarget.of(call).runsLambdasAtOnce())) {
      return true;
    }
    // As in Optional.of, a method may take the lambda as a mere value.
    Type[] parameters = Type.getArgumentTypes(call.desc);
    int index = parameters.length - 1 - laterLambdas;
    return index < 0
        || parameters[index].getInternalName().equals(Hierarchy.OBJECT)
        || (makesCollector(call) && !isCollectedAtOnce(call));
  }

  private static boolean makesCollector(MethodInsnNode call) {
    return call.owner.matches("java/util/stream/(Collector|Gatherer).*");
  }

  /**
   * Whether nothing but the making of collectors stands between that call and a stream's use of
   * one.
   */
  private static boolean isCollectedAtOnce(MethodInsnNode maker) {
    AbstractInsnNode next = maker;
    while (next.getOpcode() < 0
        || next instanceof InvokeDynamicInsnNode
        || (next instanceof MethodInsnNode call && makesCollector(call))) {
      next = next.getNext();
    }
    return next instanceof MethodInsnNode call
        && call.owner.equals("java/util/stream/Stream")
        && call.name.matches("collect|gather");
  }

  private boolean canBeUsed(ClassNode type) {
    return type != null
        && application.contains(type.name)
        && hierarchy.isLoadable(type.name)
        && feedback.failureOf(type.name, hierarchy) == null;
  }

  private void initialise(ClassNode type, Step step) {
    if (initialised.contains(type) || !canBeUsed(type)) {
      return;
    }
    initialised.add(type);
    for (String supertype :
        hierarchy.isInterface(type.name) ? Set.<String>of() : hierarchy.supertypes(type.name)) {
      // The JVM initialises an interface along with a class only if it has code for instances.
      if (application.find(supertype) instanceof ClassNode parent
          && (!hierarchy.isInterface(supertype)
              || parent.methods.stream()
                  .anyMatch(each -> (each.access & (ACC_ABSTRACT | ACC_STATIC)) == 0))) {
        initialise(parent, step);
      }
    }
    for (Method method : methodsOf(List.of(type))) {
      if (method.isStaticInitialiser()) {
        visit(method, true, application.isDependency(type) ? step : Step.ROOT);
      } else if (isEnum(type) && method.isStatic() && method.node().name.equals("values")) {
        visit(method, false, step);
      }
    }
  }

  private void instantiate(ClassNode type, Step step) {
    if (instantiated.contains(type) || !canBeUsed(type)) {
      return;
    }
    instantiated.add(type);
    initialise(type, step);
    for (String supertype : hierarchy.supertypes(type.name)) {
      instances.computeIfAbsent(supertype, _ -> new ArrayList<>()).add(type);
      calls
          .getOrDefault(supertype, Map.of())
          .forEach(
              (call, from) ->
                  visit(hierarchy.select(type.name, call.method()), call.initialising(), from));
    }
    // The JDK and Baton may call whatever overrides one of their methods, and a record's accessors.
    boolean isReadByViews = MarkSerialForms.hasOwnSerialForm(application, type);
    for (String supertype : hierarchy.supertypes(type.name)) {
      boolean isOutside = !application.contains(supertype);
      for (Method method : methodsOf(List.of(hierarchy.find(supertype)))) {
        if (isOutside
            ? !method.is(ACC_STATIC | ACC_PRIVATE) && !method.isConstructor()
            : isAccessor(method) || (isReadByViews && isCollectionView(method))) {
          visit(hierarchy.select(type.name, method), false, step);
        }
      }
    }
  }

  /** Feeds and exports call these. */
  private static boolean isCollectionView(Method method) {
    return !method.is(ACC_STATIC | ACC_PRIVATE)
        && method.node().desc.startsWith("()")
        && CollectionViews.METHODS.contains(method.node().name);
  }

  private void reflect(ClassNode type) {
    initialise(type, Step.ROOT);
    Method constructor = hierarchy.resolveMethod(type.name, "<init>", "()V");
    if (constructor != null && constructor.owner() == type && canBeUsed(type)) {
      instantiate(type, Step.ROOT);
      visit(constructor, true, Step.ROOT);
    }
  }

  private static boolean isAccessor(Method method) {
    return !method.is(ACC_STATIC | ACC_PRIVATE)
        && method.owner().recordComponents != null
        && method.owner().recordComponents.stream()
            .anyMatch(component -> component.name.equals(method.node().name));
  }

  private void arrivesAsJson(TypeUse use, Set<List<String>> seen) {
    use.arguments().forEach(argument -> arrivesAsJson(argument, seen));
    ClassNode type = application.find(use.name());
    if (type == null || !seen.add(ArgumentTypes.keyOf(use))) {
      return;
    }
    initialise(type, Step.ROOT);
    if (!hierarchy.isEntity(type.name) && !isEnum(type)) {
      if ((type.access & ACC_ABSTRACT) == 0) {
        construct(type);
        followJsonMembers(type);
      }
      Objects.requireNonNullElse(type.permittedSubclasses, List.<String>of())
          .forEach(name -> arrivesAsJson(new TypeUse(name, List.of()), seen));
      ArgumentTypes.fieldsOf(application, use)
          .values()
          .forEach(field -> arrivesAsJson(field, seen));
    }
  }

  private void followJsonMembers(ClassNode type) {
    if (!type.superName.equals("java/lang/Record") && canBeUsed(type)) {
      List<ClassNode> lineage = ArgumentTypes.lineageOf(application, type.name);
      JsonMembers.mark(lineage, application::find, this::hasCallers);
      for (Method method : methodsOf(lineage)) {
        for (String name : ValueClasses.markedOn(method.node())) {
          if (application.find(name) instanceof ClassNode valueClass
              && ValueClasses.constructorOf(valueClass) instanceof MethodNode constructor) {
            initialise(valueClass, Step.ROOT);
            visit(new Method(valueClass, constructor), false, Step.ROOT);
          }
        }
        if (JsonMembers.isMarked(method.node()) && !method.isConstructor()) {
          // A setter is found by its mark, and so must be kept even if it is overridden.
          visit(method, false, Step.ROOT);
          visit(method.isStatic() ? null : hierarchy.select(type.name, method), false, Step.ROOT);
        }
      }
    }
  }

  private boolean hasCallers(String packageName) {
    return application.classes().stream()
        .filter(type -> !application.isDependency(type))
        .filter(type -> JsonMembers.packageOf(type).equals(packageName))
        .anyMatch(JsonMembers::takesArguments);
  }

  private void construct(ClassNode type) {
    instantiate(type, Step.ROOT);
    methodsOf(List.of(type)).stream()
        .filter(method -> method.isConstructor() && canBeUsed(type))
        .forEach(method -> visit(method, false, Step.ROOT));
  }

  /**
   * These are the user's enums and effects, and those of the user's classes that fit a field of an
   * entity, a migration's parameter, or the declared values of an index.
   */
  private void addStoredEarlier(List<ClassNode> own) {
    // An earlier version may have used an index, and its nodes must stay readable for a later one.
    instantiate(application.find(Substitutes.INDEX_NODE), Step.ROOT);
    Set<String> seen = new HashSet<>();
    Deque<TypeUse> types = new ArrayDeque<>();
    types.add(new TypeUse(Hierarchy.ENTITY, List.of()));
    types.add(new TypeUse(OptIns.EFFECT, List.of()));
    own.stream()
        .flatMap(type -> MigrationMarks.allOf(type).stream())
        .forEach(migration -> types.addAll(TypeUse.parametersOf(migration)));
    own.stream()
        .flatMap(type -> type.fields.stream().map(node -> new Field(type, node)))
        .filter(field -> field.node().desc.equals(Type.getDescriptor(Index.class)))
        .flatMap(field -> TypeUse.of(field).arguments().stream())
        .filter(value -> application.contains(value.name()))
        .forEach(types::add);
    FindIndexUses.of(application).stream()
        .map(use -> use.className().replace('.', '/'))
        .filter(application::contains)
        .forEach(name -> types.add(new TypeUse(name, List.of())));
    while (!types.isEmpty()) {
      TypeUse use = types.remove();
      types.addAll(use.arguments());
      if (!seen.add(use.name())) {
        continue;
      }
      if (application.find(use.name()) instanceof ClassNode declared && isEnum(declared)) {
        initialise(declared, Step.ROOT);
      }
      for (ClassNode type : hierarchy.subtypes(use.name())) {
        if (!application.isDependency(type) && (type.access & ACC_ABSTRACT) == 0 && !isEnum(type)) {
          construct(type);
          TypeUse.instanceFields(application, type.name)
              .forEach(field -> types.add(TypeUse.of(field)));
          // These fill in the types of inherited fields, and of a collection's elements.
          hierarchy.superclasses(type.name).stream()
              .filter(each -> application.contains(each.name))
              .forEach(each -> types.addAll(TypeUse.argumentsOfSuperclass(each)));
        }
      }
    }
    // Such a field may hold an index, a range or a page, whose classes its author cannot keep.
    if (seen.contains(Hierarchy.OBJECT)) {
      Substitutes.COPIED.forEach(name -> construct(application.find(name)));
    }
    own.stream().filter(Reachability::isEnum).forEach(type -> initialise(type, Step.ROOT));
  }

  private static boolean isEnum(ClassNode type) {
    return (type.access & ACC_ENUM) != 0;
  }

  private static List<Method> methodsOf(List<ClassNode> types) {
    return types.stream()
        .flatMap(type -> type.methods.stream().map(node -> new Method(type, node)))
        .toList();
  }
}
