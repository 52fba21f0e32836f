package baton.compiler.check.statics;

import static org.objectweb.asm.Opcodes.ACC_ENUM;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.PUTSTATIC;

import baton.abi.codec.Immutables;
import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.MemberTable;
import baton.compiler.application.Method;
import baton.compiler.application.Substitutes;
import baton.compiler.check.reach.CallTarget;
import baton.compiler.check.reach.CodeLocation;
import baton.compiler.check.reach.InitialiserFeedback;
import baton.compiler.check.reach.Reachability;
import baton.compiler.check.reach.ViolationReporter;
import baton.compiler.code.Names;
import baton.compiler.diagnostics.Rule;
import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;

/**
 * Checks that statics are assigned only while their class is initialised, and that initialisers
 * need no request. Changes to what a static holds are the sharing check's to find.
 */
public final class StaticsCheck {
  private static final MemberTable<Boolean> CONSTANT_TYPES =
      new MemberTable<>(StaticsCheck.class, "constants.txt", "yes"::equals);

  private final Application application;
  private final Hierarchy hierarchy;
  private final Reachability reach;
  private final InitialiserFeedback feedback;
  private final InitialiserWrites writes;
  private final ViolationReporter findings;

  public StaticsCheck(
      Application application,
      Reachability reach,
      InitialiserFeedback feedback,
      InitialiserWrites writes,
      ViolationReporter findings) {
    this.feedback = feedback;
    this.application = application;
    this.hierarchy = application.hierarchy();
    this.reach = reach;
    this.writes = writes;
    this.findings = findings;
  }

  public void run() {
    List<CodeLocation> formats = new ArrayList<>();
    for (Method method : application.methods()) {
      for (AbstractInsnNode instruction : method.node().instructions) {
        CodeLocation site = new CodeLocation(method, instruction);
        if (SharedFormats.isOnlyUsedToFormat(site)) {
          formats.add(site);
        } else if (instruction instanceof FieldInsnNode access) {
          Field field = hierarchy.resolve(access);
          if (field != null && application.contains(field.owner().name)) {
            checkAccess(site, field);
          }
        } else if (instruction.getType() == AbstractInsnNode.METHOD_INSN
            && reach.duringInitialisation(method)) {
          checkInitialiser(site, CallTarget.of(instruction));
        }
      }
    }
    formats.forEach(SharedFormats::cloneAfter);
  }

  private void checkAccess(CodeLocation site, Field field) {
    int opcode = site.instruction().getOpcode();
    boolean inRequest = reach.duringRequests(site.method());
    boolean isChecked = reach.isChecked(site.method());
    boolean ofEnum = (field.owner().access & ACC_ENUM) != 0;
    // A lambda or method of an initialiser's may be kept in some way that the analysis cannot see.
    if (!inRequest
        && isChecked
        && !site.method().isStaticInitialiser()
        && usesMutableStatic(opcode, field)) {
      findings.guardAgainstRequests(
          Rule.MUTABLE_STATIC, site, "a request uses the mutable static field " + field);
    }
    if (opcode == PUTSTATIC && inRequest) {
      refuse(site, field, "the static field %s (%s) is assigned during a request");
    } else if (opcode == PUTSTATIC
        && isChecked
        && !nestOf(site.method().owner()).equals(nestOf(field.owner()))) {
      refuse(site, field, "the static field %s (%s) is assigned by another class");
    } else if (opcode == PUTSTATIC && isChecked) {
      writes.check(field, List.of(site));
    } else if (opcode == PUTFIELD && ofEnum && inRequest && isChecked && !field.is(ACC_SYNTHETIC)) {
      refuse(site, field, "%s (%s) belongs to an enum constant, and is assigned during a request");
    } else if (opcode == GETSTATIC || opcode == GETFIELD) {
      checkRead(site, field, inRequest, isChecked);
    }
  }

  private boolean usesMutableStatic(int opcode, Field field) {
    return opcode == PUTSTATIC
        || (opcode == GETSTATIC
            && (changesAsItIsUsed(field.node().desc, hierarchy)
                || feedback.mutableIn(field) != null));
  }

  /**
   * Checks a read of a static whose object is mutable. An initialiser may use those of its own
   * class. It may use another class's only if the field's declared type shows that it is mutable,
   * since only such reads are reported to the trial.
   */
  private void checkRead(CodeLocation site, Field field, boolean inRequest, boolean isChecked) {
    boolean isEvident = field.is(ACC_STATIC) && changesAsItIsUsed(field.node().desc, hierarchy);
    if (isEvident && inRequest && isChecked) {
      refuse(site, field, "the static field %s (%s) holds an object that changes as it is used");
    } else if (feedback.mutableIn(field) instanceof String held
        && (inRequest || (isChecked && !isEvident && site.method().owner() != field.owner()))) {
      String what = "the constant %s (%s) holds a %s, which is not known to be immutable";
      findings.unlessLoading(
          Rule.MUTABLE_STATIC,
          site,
          what.formatted(field, findings.locations().of(field), held),
          "Make one where it is needed.");
    }
  }

  /** Whether a field's type alone shows that what it holds can be neither frozen nor trusted. */
  static boolean changesAsItIsUsed(String descriptor, Hierarchy hierarchy) {
    String name = Type.getType(descriptor).getInternalName();
    return name.startsWith(Substitutes.PACKAGE + "Atomic")
        || descriptor.startsWith("Ljava")
            && !hierarchy.isSubtype(name, "java/lang/Enum")
            && !hierarchy.isSubtype(name, "java/lang/Throwable")
            && !Immutables.includes(Names.binary(name))
            && !CONSTANT_TYPES.find(List.of(name), "", "").orElse(false);
  }

  private void checkInitialiser(CodeLocation site, CallTarget call) {
    // What happens inside an entity is reported once, where the initialiser first touches it.
    if (hierarchy.isEntity(site.method().owner().name) && !site.method().isStatic()) {
      return;
    }
    Method target = call.resolve(hierarchy);
    String owner = target == null ? call.owner() : target.owner().name;
    boolean looksUp = owner.equals(Hierarchy.ENTITY) && target != null && target.isStatic();
    boolean creates = call.name().equals("<init>") && hierarchy.isEntity(owner);
    boolean usesIndex =
        owner.startsWith("baton/Index") && call.name().matches("find|add|put|remove|page|take");
    if ((looksUp || creates || usesIndex || Substitutes.isRequest(owner))
        && !isCalledBack(site.method())) {
      findings.code(Rule.STATIC_INITIALISER, site, call + " is called by a static initialiser");
    }
  }

  /**
   * Whether an initialiser reaches the application's method through a dependency. A library's loop
   * seems to reach every iterator, so that is left to {@link InitialiserTrial}, which sees what
   * runs.
   */
  private boolean isCalledBack(Method method) {
    if (method.isStaticInitialiser() || application.isDependency(method.owner())) {
      return false;
    }
    for (CodeLocation caller : reach.callersOf(method, /* fromInitialiser= */ true)) {
      if (application.isDependency(caller.method().owner())) {
        return true;
      } else if (caller.method().isStaticInitialiser()) {
        return false;
      }
    }
    return false;
  }

  private void refuse(CodeLocation site, Field field, String what) {
    findings.unlessLoading(
        Rule.MUTABLE_STATIC,
        site,
        what.formatted(field, findings.locations().of(field)),
        Rule.MUTABLE_STATIC.fix());
  }

  private static String nestOf(ClassNode type) {
    return type.nestHostClass != null ? type.nestHostClass : type.name;
  }
}
