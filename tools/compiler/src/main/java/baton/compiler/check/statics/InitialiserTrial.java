package baton.compiler.check.statics;

import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.RETURN;

import baton.Abort;
import baton.abi.jar.JarLoader;
import baton.abi.jar.Loading;
import baton.abi.run.InitialiserWatch;
import baton.abi.run.InitialiserWatch.Failure;
import baton.compiler.application.Application;
import baton.compiler.application.ClassPath;
import baton.compiler.application.Field;
import baton.compiler.application.Method;
import baton.compiler.check.reach.InitialiserFeedback;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.code.Names;
import baton.compiler.code.Types;
import baton.compiler.diagnostics.CompileFailed;
import baton.compiler.diagnostics.Diagnostics;
import baton.compiler.diagnostics.Location;
import baton.compiler.diagnostics.Rule;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Runs the compiled static initialisers once, to find the changes to other classes' statics that
 * {@link InitialiserWrites} cannot trace. Initialisers take no input, so one run shows all that
 * they will ever do.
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
   * Adds what it sees to the feedback, and returns the jar with the resources that were read.
   *
   * @throws CompileFailed if one of the user's initialisers fails, and no discovery may cure that
   */
  public static byte[] run(
      Application compiled, byte[] jar, Set<String> checkedClasses, InitialiserFeedback feedback) {
    if (compiled.classes().stream().allMatch(type -> Initialisers.of(type) == null)) {
      return jar;
    }
    int before = feedback.count();
    Reads reads = new Reads(compiled.classPath(), feedback, new TreeMap<>());
    InitialiserWatch.Report report = Loading.observed(reads, () -> InitialiserWatch.watch(jar));
    if (feedback.count() > before) {
      return jar; // A class that is loaded by name had been pruned, so the other results of this
      // run are not to be trusted.
    }
    for (Failure failure : report.failures()) {
      String name = failure.className().replace('.', '/');
      // One that fails only because another has failed is judged once that one is left out.
      if (!checkedClasses.contains(name)
          && !(failure.thrown() instanceof NoClassDefFoundError && feedback.count() > before)) {
        feedback.addFailure(name, reasonOf(failure.thrown()));
      }
    }
    if (!report.failures().isEmpty() && feedback.count() == before) {
      refuse(report.failures().getFirst(), compiled);
    }
    report.changes().forEach(feedback::addChange);
    report
        .mutables()
        .forEach(
            each ->
                feedback.addMutable(
                    each.owner().replace('.', '/'), each.field(), each.className()));
    byte[] whole = reads.entries.isEmpty() ? jar : new JarLoader(jar).with(reads.entries);
    if (feedback.count() == before) {
      DependencyCycles.check(compiled, whole, feedback);
    }
    return whole;
  }

  /** Initialisers take no input, so a worker's will ask for exactly what they ask for here. */
  private record Reads(
      ClassPath classPath, InitialiserFeedback feedback, Map<String, byte[]> entries)
      implements Loading.Observer {
    @Override
    public List<byte[]> resources(String name) {
      List<byte[]> files = classPath.resources().apply(name);
      for (int i = 0; i < files.size(); i++) {
        entries.put(Loading.entryName(name, i), files.get(i));
      }
      return files;
    }

    @Override
    public void reflects(String className) {
      if (classPath.classFiles().containsKey(className.replace('.', '/'))) {
        feedback.addReflected(className.replace('.', '/'));
      }
    }
  }

  /** Where one failure has led to another, only the first is told. */
  private static String reasonOf(Throwable thrown) {
    String whole = thrown instanceof Abort ? thrown.getMessage() : thrown.toString();
    return whole.replaceFirst("^.* cannot be initialised: (.*?(, in [^,]*)?)(, in [^,]*)*$", "$1");
  }

  /** The error is at the innermost of the user's lines. */
  private static void refuse(Failure failure, Application compiled) {
    String what = failure.className() + " cannot be initialised: " + reasonOf(failure.thrown());
    for (StackTraceElement line : failure.thrown().getStackTrace()) {
      if (compiled.find(line.getClassName().replace('.', '/')) instanceof ClassNode type
          && !compiled.isDependency(type)
          && line.getLineNumber() > 0) {
        String path = Application.sourcePath(type);
        Location location =
            new Location(
                path,
                line.getLineNumber(),
                compiled.sourceLine(path, line.getLineNumber()).orElse(""),
                Names.simple(type.name));
        Diagnostics diagnostics = new Diagnostics();
        diagnostics.error(Rule.STATIC_INITIALISER, location, what);
        diagnostics.throwIfAny();
      }
    }
    throw new CompileFailed(what);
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

  /**
   * Makes each read of a mutable static report itself to the trial. The checks let only
   * initialisers do such a read, so this adds nothing to a request.
   */
  private static void reportUses(Method method, Application application) {
    List<FieldInsnNode> accesses = Instructions.of(method.node(), FieldInsnNode.class);
    for (FieldInsnNode access : accesses) {
      if (access.getOpcode() == GETSTATIC
          && access.desc.startsWith("Ljava")
          && !application.isDependency(method.owner())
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
