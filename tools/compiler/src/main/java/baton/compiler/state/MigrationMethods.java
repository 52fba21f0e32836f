package baton.compiler.state;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.IFNE;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.POP;

import baton.abi.codec.CompiledMigration;
import baton.abi.run.Migrations;
import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.application.MigrationMarks;
import baton.compiler.check.reach.TypeUse;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.state.Constructor.Assignment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.AnnotationNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;

/**
 * Makes a {@link CompiledMigration} of each class's latest migration: a copy of that constructor,
 * and of those that it calls, as methods. An object must exist before its migration runs, since
 * others refer to it.
 */
public final class MigrationMethods {
  private final Application application;
  private final Hierarchy hierarchy;
  private final ClassNode type;
  private final List<Field> fields;

  /** The migration, and then each constructor of the application's that the last one calls. */
  private final List<Constructor> chain = new ArrayList<>();

  /** The first instruction of the migration's body. */
  private final AbstractInsnNode body;

  private MigrationMethods(Application application, Method migration) {
    this.application = application;
    hierarchy = application.hierarchy();
    type = migration.owner();
    fields = TypeUse.instanceFields(application, type.name);
    for (Method next = migration; next != null && application.contains(next.owner().name); ) {
      chain.add(new Constructor(next, hierarchy));
      MethodInsnNode call = chain.getLast().firstCall;
      next = call == null ? null : hierarchy.resolve(call);
    }
    body = startOfBody(chain.getFirst());
  }

  public static void define(Application application) {
    for (ClassNode type : application.classes()) {
      MigrationMarks.latestOf(type)
          .ifPresent(
              migration -> {
                declareVersion(type, MigrationMarks.numberOf(migration));
                if ((type.access & ACC_ABSTRACT) == 0) {
                  new MigrationMethods(application, migration).define();
                }
              });
    }
    application.hierarchy().forgetAnswers();
  }

  /** Whether it is such a copy, whose writes to its own object are a constructor's. */
  static boolean isCopy(Method method) {
    return method.node().name.startsWith(CompiledMigration.METHOD);
  }

  private static void declareVersion(ClassNode type, int number) {
    if (type.visibleAnnotations != null) {
      type.visibleAnnotations.removeIf(each -> each.desc.equals(MigrationMarks.DESCRIPTOR));
    }
    type.visitAnnotation(MigrationMarks.DESCRIPTOR, true).visit("value", number);
  }

  /**
   * A compiler copies the initialisers into each constructor that calls the superclass's. So they
   * end where this one first differs from another such, in its code or its lines.
   */
  private AbstractInsnNode startOfBody(Constructor migration) {
    List<AbstractInsnNode> own = codeAfterFirstCall(migration);
    int shared = migration.isRoot() ? own.size() - 1 : 0;
    for (Constructor other : otherRoots(migration, hierarchy)) {
      List<AbstractInsnNode> others = codeAfterFirstCall(other);
      int same = 0;
      while (same < Math.min(shared, others.size()) && areAlike(own.get(same), others.get(same))) {
        same++;
      }
      shared = same;
    }
    while (shared > 0
        && !(migration.stackBefore(own.get(shared)) == 0
            && migration.alwaysPasses(own.get(shared)))) {
      shared--;
    }
    return own.get(shared);
  }

  private static List<AbstractInsnNode> codeAfterFirstCall(Constructor constructor) {
    return constructor.flow.instructions().stream()
        .skip(
            constructor.firstCall == null ? 0 : constructor.flow.indexOf(constructor.firstCall) + 1)
        .filter(each -> each.getOpcode() >= 0)
        .toList();
  }

  /** Each copy of an initialiser has its own variables, and its own classes for lambdas. */
  private static boolean areAlike(AbstractInsnNode one, AbstractInsnNode other) {
    return one.getOpcode() == other.getOpcode()
        && Instructions.lineOf(one) == Instructions.lineOf(other)
        && Instructions.literalOf(one).equals(Instructions.literalOf(other))
        && (!(one instanceof FieldInsnNode field)
            || field.name.equals(((FieldInsnNode) other).name))
        && (!(one instanceof MethodInsnNode call)
            || call.name.equals(((MethodInsnNode) other).name));
  }

  /** The class's other constructors that call the superclass's, ordinary ones first. */
  static List<Constructor> otherRoots(Constructor migration, Hierarchy hierarchy) {
    return Constructor.allOf(migration.method.owner(), hierarchy).stream()
        .filter(other -> other.isRoot() && !other.method.equals(migration.method))
        .sorted(Comparator.comparing(other -> MigrationMarks.isOn(other.method.node())))
        .toList();
  }

  private void define() {
    SharedPart shared = new SharedPart(application, chain, body);
    AnnotationNode mark =
        (AnnotationNode) type.visitAnnotation(Type.getDescriptor(CompiledMigration.class), true);
    mark.values = new ArrayList<>(shared.describe());
    mark.values.addAll(MigrationReach.describe(application, chain, fields));
    for (int i = 0; i < chain.size(); i++) {
      copy(i, shared);
    }
  }

  /** What the initialisers store must not be the migration's own lambdas, or it could never go. */
  private void useOrdinaryLambdas(Map<AbstractInsnNode, AbstractInsnNode> copies) {
    List<AbstractInsnNode> own = codeAfterFirstCall(chain.getFirst());
    for (Constructor other : otherRoots(chain.getFirst(), hierarchy).stream().limit(1).toList()) {
      List<AbstractInsnNode> others = codeAfterFirstCall(other);
      for (int i = 0; own.get(i) != body; i++) {
        if (copies.get(own.get(i)) instanceof MethodInsnNode call
            && call.owner.contains("$$Lambda$")) {
          call.owner = ((MethodInsnNode) others.get(i)).owner;
          call.desc = ((MethodInsnNode) others.get(i)).desc;
        }
      }
    }
  }

  /** Those of a superclass are copied for each subclass, since what they skip differs. */
  private String nameOfCopy(int index) {
    return CompiledMigration.METHOD
        + (index == 0 ? "" : "$" + index + "$" + type.name.replace('/', '$'));
  }

  private void copy(int index, SharedPart shared) {
    Constructor original = chain.get(index);
    MethodNode from = original.method.node();
    MethodNode copy =
        new MethodNode(
            ACC_PUBLIC | ACC_SYNTHETIC, nameOfCopy(index), from.desc, from.signature, null);
    Map<LabelNode, LabelNode> labels = Instructions.newLabels(from);
    Map<AbstractInsnNode, AbstractInsnNode> copies = new IdentityHashMap<>();
    for (AbstractInsnNode instruction : from.instructions) {
      copies.put(instruction, instruction.clone(labels));
      copy.instructions.add(copies.get(instruction));
    }
    from.tryCatchBlocks.forEach(
        block ->
            copy.tryCatchBlocks.add(
                new TryCatchBlockNode(
                    labels.get(block.start),
                    labels.get(block.end),
                    labels.get(block.handler),
                    block.type)));
    copy.visitMaxs(from.maxStack + 1, from.maxLocals);
    for (Assignment each : original.assignments) {
      if (shared.includes(original, each.write()) && canBeSkipped(each)) {
        LabelNode end = new LabelNode();
        Code test =
            new Code().constant(each.field().node().name).call(Migrations.class, "isPreset");
        copy.instructions.insertBefore(
            copies.get(each.start()), test.jump(IFNE, end).instructions());
        copy.instructions.insert(copies.get(each.write()), end);
      }
    }
    if (index == 0) {
      useOrdinaryLambdas(copies);
      copy.instructions.insertBefore(
          copies.get(body), new Code().call(Migrations.class, "beginBody").instructions());
    }
    if (original.firstCall != null) {
      Instructions.replace(copy, copies.get(original.firstCall), callAfter(index));
    }
    original.method.owner().methods.add(copy);
  }

  /** One that assigns another of the object's fields on its way must run for that one's sake. */
  private boolean canBeSkipped(Assignment assignment) {
    return !assignment.variables().contains(0)
        || fields.stream()
            .noneMatch(new CodeReach(application, assignment.value()).writes::containsKey);
  }

  /** What the object has from a class of the JDK's, or as an entity, is there already. */
  private Code callAfter(int index) {
    String descriptor = chain.get(index).firstCall.desc;
    if (index + 1 < chain.size()) {
      return new Code()
          .invoke(
              INVOKEVIRTUAL,
              chain.get(index + 1).method.owner(),
              nameOfCopy(index + 1),
              descriptor);
    }
    Code code = new Code();
    Stream.of(Type.getArgumentTypes(descriptor)).toList().reversed().forEach(code::pop);
    return code.op(POP);
  }
}
