package baton.compiler.state;

import static org.objectweb.asm.Opcodes.ACC_ENUM;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.IAND;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.ISTORE;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import baton.abi.codec.Constructed;
import baton.abi.codec.FromLibrary;
import baton.abi.codec.HasInitialiser;
import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.application.Substitutes;
import baton.compiler.code.Code;
import baton.compiler.code.CodeText;
import baton.compiler.code.Instructions;
import baton.compiler.state.Constructor.Assignment;
import baton.review.upgrade.StoredCode.Body;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Says of each instance field whether a deploy may add it without a migration. That is so if the
 * construction of its class assigns it nothing, or nothing but one simple initialiser: an
 * expression with no branch or variable, or a Kotlin default that is one. If its value can change,
 * that code may not read it either. A simple initialiser is copied into a static method, which the
 * deploy calls. Every other field is marked {@link Constructed}.
 *
 * <p>A class's construction is all that its constructors reach, and those of its subclasses. It
 * also has the code that makes such an object for another constructor, which may go on to set it
 * up.
 */
public final class FieldInitialisers {
  private static final String METHOD_PREFIX = "baton$initial$";

  /** The last parameter of each constructor that Kotlin adds. */
  private static final String MARKER = "Lkotlin/jvm/internal/DefaultConstructorMarker;";

  private final Hierarchy hierarchy;
  private final CodeText text;
  private final Application application;
  private final HandedCallbacks callbacks;

  /** Of all classes together. Where that is harmless, so is each class's own. */
  private final CodeReach anyConstruction;

  /**
   * By the name of a class, the methods in that which make one, and the constructors that assign
   * its fields.
   */
  private final Map<String, Set<Method>> makers = new HashMap<>();

  private final Map<ClassNode, CodeReach> constructions = new HashMap<>();
  private final Map<ClassNode, List<Constructor>> constructors = new HashMap<>();

  private FieldInitialisers(Application application, Map<String, Body> bodies) {
    hierarchy = application.hierarchy();
    text = new CodeText(bodies);
    this.application = application;
    List<Method> all = application.methods().stream().filter(Method::isConstructor).toList();
    callbacks = new HandedCallbacks(application);
    anyConstruction = reachOf(all);
    Stream.concat(all.stream(), anyConstruction.methods())
        .forEach(
            method ->
                Instructions.of(method.node(), TypeInsnNode.class).stream()
                    .filter(each -> each.getOpcode() == NEW)
                    .forEach(
                        made ->
                            makers.computeIfAbsent(made.desc, _ -> new HashSet<>()).add(method)));
    for (Method constructor : all) {
      Instructions.of(constructor.node(), FieldInsnNode.class).stream()
          .filter(each -> each.getOpcode() == PUTFIELD)
          .forEach(
              write -> makers.computeIfAbsent(write.owner, _ -> new HashSet<>()).add(constructor));
    }
  }

  private CodeReach constructionOf(ClassNode type) {
    return constructions.computeIfAbsent(
        type,
        _ ->
            reachOf(
                hierarchy.subtypes(type.name).stream()
                    .flatMap(
                        each ->
                            Stream.concat(
                                constructorsOf(each).stream()
                                    .map(constructor -> constructor.method),
                                makers.getOrDefault(each.name, Set.of()).stream()))
                    .toList()));
  }

  private CodeReach reachOf(List<Method> methods) {
    CodeReach called = CodeReach.of(application, methods.stream());
    List<Method> handed =
        callbacks
            .thatChangeAfter(Stream.concat(methods.stream(), called.methods()).toList())
            .toList();
    return handed.isEmpty()
        ? called
        : CodeReach.of(application, Stream.concat(methods.stream(), handed.stream()));
  }

  public static void extract(Application application, Map<String, Body> bodies) {
    FieldInitialisers pass = new FieldInitialisers(application, bodies);
    for (ClassNode type : application.classes()) {
      if (application.isDependency(type)) {
        type.visitAnnotation(Type.getDescriptor(FromLibrary.class), true);
      }
      if ((type.access & ACC_ENUM) == 0) {
        type.fields.stream()
            .filter(FieldInitialisers::mayHaveOne)
            .forEach(node -> pass.mark(new Field(type, node)));
      }
    }
    application.hierarchy().forgetAnswers();
  }

  /** Kotlin keeps what follows {@code by}, in a list of supertypes, in a synthetic field. */
  private static boolean mayHaveOne(FieldNode field) {
    return (field.access & ACC_STATIC) == 0
        && ((field.access & ACC_SYNTHETIC) == 0 || field.name.startsWith("$$delegate_"));
  }

  private List<Constructor> constructorsOf(ClassNode type) {
    return constructors.computeIfAbsent(type, _ -> Constructor.allOf(type, hierarchy));
  }

  private void mark(Field field) {
    if (!anyConstruction.writes.containsKey(field)) {
      return;
    }
    List<Constructor> roots =
        constructorsOf(field.owner()).stream().filter(Constructor::isRoot).toList();
    List<List<AbstractInsnNode>> values =
        roots.stream().flatMap(root -> initialiserIn(root, field).stream()).toList();
    long assignmentCount =
        roots.stream()
            .flatMap(root -> root.assignments.stream())
            .filter(each -> each.field().equals(field))
            .count();
    boolean mayBeSimple =
        assignmentCount == values.size()
            && (values.isEmpty()
                || (values.size() == roots.size()
                    && values.stream().map(text::of).distinct().count() == 1));
    Predicate<CodeReach> leavesItAlone =
        code ->
            code.writes.getOrDefault(field, Set.of()).size() == values.size()
                && (values.isEmpty()
                    || !code.read.contains(field)
                    || !Constructor.isMutable(field, hierarchy));
    // A library has too many classes to follow each one's construction.
    if (mayBeSimple
        && (leavesItAlone.test(anyConstruction)
            || (!application.isDependency(field.owner())
                && leavesItAlone.test(constructionOf(field.owner()))))) {
      values.stream().findFirst().ifPresent(value -> copyOut(value, field));
      return;
    }
    field.node().visitAnnotation(Type.getDescriptor(Constructed.class), true);
    if (!values.isEmpty()) {
      field.node().visitAnnotation(Type.getDescriptor(HasInitialiser.class), true);
    }
  }

  private Optional<List<AbstractInsnNode>> initialiserIn(Constructor root, Field field) {
    return root.assignments.stream()
        .filter(each -> each.field().equals(field) && root.alwaysPasses(each.start()))
        .findFirst()
        .flatMap(
            each ->
                each.variables().isEmpty() ? Optional.of(each.value()) : kotlinDefault(root, each))
        .filter(value -> value.stream().allMatch(this::isSimple));
  }

  /** What the methods that it calls need, the deploy finds out as it runs them. */
  private boolean isSimple(AbstractInsnNode instruction) {
    return Instructions.jumpTargets(instruction).isEmpty()
        && !(instruction instanceof MethodInsnNode call && Substitutes.isRequest(call.owner));
  }

  /**
   * Kotlin fills in defaults in another constructor, which has masks after the parameters. For each
   * bit that is set, it stores a default in that bit's parameter. The default counts only if every
   * other constructor of the class and its subclasses leaves it to that one.
   */
  private Optional<List<AbstractInsnNode>> kotlinDefault(Constructor primary, Assignment copy) {
    String descriptor = primary.method.node().desc;
    String pattern = Pattern.quote(descriptor.replace(")V", "")) + "I+" + MARKER + "\\)V";
    Constructor defaults =
        constructorsOf(primary.method.owner()).stream()
            .filter(each -> each.method.node().desc.matches(pattern))
            .findFirst()
            .orElse(null);
    if (defaults == null
        || copy.value().size() != 1
        || !(copy.value().getFirst() instanceof VarInsnNode parameter)) {
      return Optional.empty();
    }
    for (JumpInsnNode test : Instructions.of(defaults.method.node(), JumpInsnNode.class)) {
      if (test.getOpcode() == IFEQ
          && test.getPrevious().getOpcode() == IAND
          && defaults.alwaysPasses(test)
          && Instructions.literalOf(test.getPrevious().getPrevious()).orElse(null)
              instanceof Integer bit) {
        List<AbstractInsnNode> guarded = new ArrayList<>();
        for (AbstractInsnNode each = test.getNext(); each != test.label; each = each.getNext()) {
          if (each.getOpcode() >= 0) {
            guarded.add(each);
          }
        }
        if (guarded.removeLast() instanceof VarInsnNode store
            && store.getOpcode() >= ISTORE
            && store.var == parameter.var) {
          return Optional.of(guarded)
              .filter(value -> Constructor.variablesOf(value).isEmpty())
              .filter(_ -> isLeftToDefault(primary, defaults, bit));
        }
      }
    }
    return Optional.empty();
  }

  private boolean isLeftToDefault(Constructor primary, Constructor defaults, int bit) {
    String owner = primary.method.owner().name;
    return hierarchy.subtypes(owner).stream()
        .flatMap(type -> constructorsOf(type).stream())
        .filter(each -> !each.method.is(ACC_SYNTHETIC) && each.firstCall != null)
        .map(each -> each.firstCall)
        .filter(call -> call.owner.equals(owner))
        .allMatch(
            call ->
                call.desc.equals(defaults.method.node().desc)
                    ? Instructions.literalOf(call.getPrevious().getPrevious()).orElse(null)
                            instanceof Integer mask
                        && (mask & bit) != 0
                    : !call.desc.replace(MARKER, "").equals(primary.method.node().desc));
  }

  private static void copyOut(List<AbstractInsnNode> value, Field field) {
    Code code = new Code();
    value.forEach(instruction -> code.add(instruction.clone(Map.of())));
    String name = METHOD_PREFIX + field.node().name;
    var copy =
        code.returnValue(Type.getType(field.node().desc))
            .define(
                field.owner(),
                ACC_PUBLIC | ACC_STATIC | ACC_SYNTHETIC,
                name,
                "()" + field.node().desc);
    copy.visitMaxs(2 * value.size(), Instructions.freeSlot(copy));
    field
        .node()
        .visitAnnotation(Type.getDescriptor(HasInitialiser.class), true)
        .visit("method", name);
  }
}
