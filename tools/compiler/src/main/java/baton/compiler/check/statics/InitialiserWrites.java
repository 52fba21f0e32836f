package baton.compiler.check.statics;

import static org.objectweb.asm.Opcodes.*;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.PUTSTATIC;

import baton.abi.run.InitialiserWatch;
import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.check.reach.CallTarget;
import baton.compiler.check.reach.CodeLocation;
import baton.compiler.check.reach.InitialiserFeedback;
import baton.compiler.check.reach.Reachability;
import baton.compiler.check.reach.ViolationReporter;
import baton.compiler.code.Instructions;
import baton.compiler.diagnostics.Rule;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;

/**
 * Refuses a static initialiser that changes another class's static, as a class that registers
 * itself does. In plain Java that change happens at the first use of the class, but a worker
 * initialises every class at the start, so requests could see a difference. It is allowed if only
 * the class that makes the change can see the field.
 */
public final class InitialiserWrites {
  private static final String FIX = "Let the class that declares the field fill it in.";

  private final Application application;
  private final Hierarchy hierarchy;
  private final Initialisers initialisers;
  private final Reachability reach;
  private final ViolationReporter findings;

  /** Null until it is needed. */
  private Map<Method, Set<Method>> initialisersThatRun;

  public InitialiserWrites(
      Application application,
      Initialisers initialisers,
      Reachability reach,
      ViolationReporter findings) {
    this.application = application;
    this.hierarchy = application.hierarchy();
    this.initialisers = initialisers;
    this.reach = reach;
    this.findings = findings;
  }

  /** The path has the instruction that changes the field or what it holds, and then its callers. */
  public void check(Field field, List<CodeLocation> path) {
    if (initialisersThatRun == null) {
      initialisersThatRun = new HashMap<>();
      application.methods().stream()
          .filter(method -> method.isStaticInitialiser() && reach.isChecked(method))
          .forEach(this::noteMethodsRunBy);
    }
    for (Method initialiser : initialisersThatRun.getOrDefault(path.getLast().method(), Set.of())) {
      if (initialiser.owner() != field.owner()) {
        judge(field, initialiser, path);
      }
    }
  }

  private void noteMethodsRunBy(Method initialiser) {
    for (CodeLocation site : initialisers.sitesOf(initialiser.owner())) {
      initialisersThatRun
          .computeIfAbsent(site.method(), _ -> new LinkedHashSet<>())
          .add(initialiser);
    }
  }

  /**
   * Checks the changes that {@link InitialiserTrial} has seen. A dependency's class that makes one
   * is marked as unusable, unless its initialiser was started by that of the class that it changes.
   * In that case the change always comes before any use, in plain Java too.
   */
  public void checkSeen(InitialiserFeedback feedback) {
    for (InitialiserWatch.Change change : feedback.changes()) {
      ClassNode owner = application.find(change.owner().replace('.', '/'));
      ClassNode writer = application.find(change.writer().replace('.', '/'));
      Method initialiser = writer == null ? null : Initialisers.of(writer);
      for (FieldNode node :
          owner == null || initialiser == null ? List.<FieldNode>of() : owner.fields) {
        Field field = new Field(owner, node);
        if (!node.name.equals(change.field())) {
          continue;
        } else if (reach.isChecked(initialiser)) {
          judge(field, initialiser, List.of(new CodeLocation(initialiser, null)));
        } else if (!change.isDuringOwners() && !isSeenOnlyThrough(writer, field)) {
          feedback.addFailure(
              writer.name, "it changes " + field + ", so the order of first uses matters");
        }
      }
    }
  }

  private void judge(Field field, Method initialiser, List<CodeLocation> path) {
    if (!isSeenOnlyThrough(initialiser.owner(), field)) {
      String what = "%s is changed by %s, which plain Java runs only once that class is used";
      findings.code(Rule.INITIALISER_ORDER, path, what.formatted(field, initialiser), FIX);
    }
  }

  private boolean isSeenOnlyThrough(ClassNode writer, Field field) {
    return application.methods().stream()
        .filter(method -> reach.contains(method) && uses(method, field))
        .allMatch(method -> runsOnlyBehind(writer, method, new HashSet<>()));
  }

  /** Giving the field its first value does not count. */
  private boolean uses(Method method, Field field) {
    boolean declaresIt = method.isStaticInitialiser() && method.owner() == field.owner();
    return Instructions.of(method.node(), FieldInsnNode.class).stream()
        .filter(access -> !declaresIt || access.getOpcode() != PUTSTATIC)
        .anyMatch(access -> field.equals(hierarchy.resolve(access)));
  }

  /** Whether the class's initialiser has started by the time that the method runs. */
  private boolean runsOnlyBehind(ClassNode type, Method method, Set<Method> assumed) {
    boolean isOwn =
        method.owner() == type
            || (!hierarchy.isInterface(type.name)
                && hierarchy.isSubtype(method.owner().name, type.name));
    if (isOwn || !assumed.add(method)) {
      return true;
    }
    List<Method> callers = callersOf(method);
    return method.is(ACC_STATIC | ACC_PRIVATE)
        && !method.isWorkflow()
        && !callers.isEmpty()
        && callers.stream().allMatch(caller -> runsOnlyBehind(type, caller, assumed));
  }

  private List<Method> callersOf(Method callee) {
    return application.methods().stream()
        .filter(reach::contains)
        .filter(
            caller ->
                Initialisers.sitesIn(caller).stream()
                    .map(site -> CallTarget.of(site.instruction()))
                    .anyMatch(call -> call != null && call.targets(hierarchy).contains(callee)))
        .toList();
  }
}
