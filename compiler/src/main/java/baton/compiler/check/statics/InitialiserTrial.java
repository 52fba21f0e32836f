package baton.compiler.check.statics;

import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.RETURN;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.check.reach.Findings;
import baton.compiler.check.reach.Reach;
import baton.compiler.check.reach.Site;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.code.Names;
import baton.compiler.code.Types;
import baton.compiler.diagnostics.CompileFailed;
import baton.compiler.diagnostics.Diagnostics;
import baton.compiler.diagnostics.Rule;
import baton.steps.run.InitialiserWatch;
import baton.steps.run.InitialiserWatch.Change;
import java.util.List;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Finds the changes that {@link InitialiserWrites} cannot trace, by running the compiled
 * initialisers once. They take no input, so that one run shows all that they will ever do.
 */
public final class InitialiserTrial {
  private InitialiserTrial() {}

  /** Makes the initialisers report to {@link InitialiserWatch}. */
  public static void prepare(Application application) {
    application.methods().forEach(method -> reportUses(method, application));
    for (ClassNode type : application.classes()) {
      if (Initialisers.of(type) instanceof Method initialiser) {
        reportRun(type, initialiser.node());
      } else if (hasStatics(type)) {
        reportRun(type, new Code().op(RETURN).define(type, ACC_STATIC, "<clinit>", "()V"));
      }
    }
  }

  /**
   * Throws {@code CompileFailed} if an initialiser fails, if the initialisers depend on their
   * order, or if they leave something in a static that requests could change.
   */
  public static void run(Application compiled, byte[] jar) {
    if (compiled.classes().stream().allMatch(type -> Initialisers.of(type) == null)) {
      return;
    }
    InitialiserWatch.Report report;
    try {
      report = InitialiserWatch.watch(jar);
    } catch (IllegalArgumentException cannotBeLoaded) {
      throw new CompileFailed(cannotBeLoaded.getMessage());
    }
    if (report.changes().isEmpty() && report.mutables().isEmpty()) {
      return;
    }
    Application application = compiled.original();
    Hierarchy hierarchy = application.hierarchy();
    Reach reach = new Reach(application);
    Diagnostics diagnostics = new Diagnostics();
    Findings findings = new Findings(application, reach, diagnostics);
    InitialiserWrites writes =
        new InitialiserWrites(application, new Initialisers(hierarchy), reach, findings);
    report.mutables().forEach(mutable -> refuseReads(mutable, application, reach, findings));
    for (Change change : report.changes()) {
      ClassNode owner = application.find(change.owner().replace('.', '/'));
      ClassNode writer = application.find(change.writer().replace('.', '/'));
      owner.fields.stream()
          .filter(field -> field.name.equals(change.field()))
          .forEach(field -> writes.checkSeen(new Field(owner, field), writer));
    }
    diagnostics.throwIfAny();
  }

  /** Its own class's initialiser may use it. So may others, where {@link #reportUses} sees that. */
  private static void refuseReads(
      InitialiserWatch.Mutable mutable, Application application, Reach reach, Findings findings) {
    Hierarchy hierarchy = application.hierarchy();
    for (Method method : application.methods()) {
      for (FieldInsnNode access : Instructions.of(method.node(), FieldInsnNode.class)) {
        if (access.name.equals(mutable.field())
            && (access.getOpcode() == GETSTATIC || access.getOpcode() == GETFIELD)
            && hierarchy.resolve(access) instanceof Field field
            && Names.binary(field.owner().name).equals(mutable.owner())
            && (reach.duringRequests(method)
                || (method.owner() != field.owner()
                    && !StaticsCheck.changesAsItIsUsed(access.desc, hierarchy)))) {
          String what = "the constant %s (%s) holds a %s, which is not known to be immutable";
          findings.code(
              Rule.MUTABLE_STATIC,
              List.of(new Site(method, access)),
              what.formatted(field, findings.locations().of(field), mutable.className()),
              "Make one where it is needed.");
        }
      }
    }
  }

  private static boolean hasStatics(ClassNode type) {
    return type.fields.stream()
        .anyMatch(
            field ->
                (field.access & (ACC_STATIC | ACC_SYNTHETIC)) == ACC_STATIC && field.value == null);
  }

  private static void reportRun(ClassNode type, MethodNode initialiser) {
    for (AbstractInsnNode instruction : initialiser.instructions.toArray()) {
      if (instruction.getOpcode() == RETURN) {
        Code end = new Code().call(InitialiserWatch.class, "end");
        initialiser.instructions.insertBefore(instruction, end.instructions());
      }
    }
    Code begin = new Code().constant(Types.of(type)).call(InitialiserWatch.class, "begin");
    initialiser.instructions.insert(begin.instructions());
  }

  /** No request can reach such a read, so this costs none of them anything. */
  private static void reportUses(Method method, Application application) {
    List<FieldInsnNode> accesses = Instructions.of(method.node(), FieldInsnNode.class);
    for (FieldInsnNode access : accesses) {
      if (access.getOpcode() == GETSTATIC
          && StaticsCheck.changesAsItIsUsed(access.desc, application.hierarchy())
          && application.hierarchy().resolve(access) instanceof Field field
          && application.contains(field.owner().name)) {
        Code use = new Code().constant(Names.binary(field.owner().name)).constant(access.name);
        method
            .node()
            .instructions
            .insert(access, use.call(InitialiserWatch.class, "use").instructions());
      }
    }
  }
}
