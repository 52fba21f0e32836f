package baton.compiler.runs;

import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.INSTANCEOF;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.KotlinSignatures;
import baton.compiler.application.KotlinSignatures.Parameter;
import baton.compiler.application.Locations;
import baton.compiler.application.Method;
import baton.compiler.application.OptIns;
import baton.compiler.code.Code;
import baton.compiler.code.Types;
import baton.compiler.diagnostics.Diagnostic;
import baton.compiler.diagnostics.Diagnostics;
import baton.compiler.diagnostics.Rule;
import baton.compiler.runs.WaitingMethod.Variable;
import baton.steps.calls.RunVersions;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LocalVariableNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/** Checks the migrations of one {@code run()}, and writes the code that applies them. */
final class Moves {
  private static final int OLD_SLOT = 1;
  private static final int RESULT_SLOT = 2;

  private final Hierarchy hierarchy;
  private final OptIns optIns;
  private final Locations locations;
  private final Diagnostics diagnostics;
  private final ClassNode owner;
  private final List<RunMigration> migrations;
  private final Map<String, WaitLayout> waits = new TreeMap<>();
  private final Code code = new Code();

  /** The waits are those of the {@code run()} that the class declares, if any. */
  Moves(ClassNode owner, List<WaitLayout> waits, Application application, Diagnostics diagnostics) {
    this.owner = owner;
    this.diagnostics = diagnostics;
    hierarchy = application.hierarchy();
    optIns = new OptIns(application);
    locations = new Locations(application);
    migrations = RunMigration.in(owner);
    waits.forEach(wait -> this.waits.put(wait.point().name(), wait));
    migrations.forEach(this::check);
  }

  private void check(RunMigration migration) {
    if (migration.method().isStatic()
        || migration.number() < 1
        || !waits.containsKey(migration.to())) {
      refuse(
          migration,
          "%s is a migration of waiting runs, but has no wait \"%s\" to move them to, is static, or has a number below 1"
              .formatted(migration.method(), migration.to()),
          "Make it an instance method of the class that declares run(), with the name of an earlier wait in from, and of a present one in to.");
    } else {
      Map<String, Variable> needed = waits.get(migration.to()).variablesByName();
      needed.values().removeIf(Variable::isAnswer);
      if (needed.entrySet().stream()
          .anyMatch(
              each ->
                  migration.getterOf(each.getKey(), each.getValue().node(), hierarchy) == null)) {
        refuse(
            migration,
            "%s does not return the variables that live across the wait \"%s\""
                .formatted(migration.method(), migration.to()),
            "Return a record, or a data class, of (%s)."
                .formatted(RunMigration.declarationOf(needed)));
      }
      needed.forEach(
          (name, variable) -> {
            if (variable.mayBeFolded()) {
              refuse(
                  migration,
                  "%s sets %s, which is a constant at the wait \"%s\", so kotlinc may have left out tests of it"
                      .formatted(migration.method(), name, migration.to()),
                  "Take its value from a method that is not inline, or make it a property of the run.");
            }
          });
      WaitLayout next = waits.get(migration.to());
      next.variablesByName()
          .forEach(
              (name, variable) -> {
                if (!variable.isAnswer()
                    && migration.getterOf(name, variable.node(), hierarchy)
                        instanceof Method getter) {
                  MoveTypes.ofSetting(name, variable, next, getter, hierarchy)
                      .ifPresent(problem -> refuse(migration, problem));
                }
              });
      for (String part : migration.partsOfResult(hierarchy)) {
        if (!next.variablesByName().containsKey(part)
            && !(part.equals(RunMigration.DEADLINE) && next.point().kind().hasDeadline())) {
          refuse(
              migration,
              "%s returns %s, which would be lost, since the code after the wait \"%s\" reads no such variable"
                  .formatted(migration.method(), part, migration.to()),
              "Leave it out. If it is a constant there, take its value from a method.");
        }
      }
    }
  }

  /**
   * Those that may move the runs at a kept wait: the first ones for it that came after its code.
   * Several have one number if the variables of several versions differ.
   */
  List<RunMigration> candidatesFor(String wait, KeptRun kept) {
    List<RunMigration> later =
        migrations.stream()
            .filter(each -> each.from().equals(wait) && each.number() > kept.newestMigration())
            .toList();
    return later.stream().filter(each -> each.number() == later.getFirst().number()).toList();
  }

  /** Kept code has one move for each wait, so all of its runs must go to the same {@code run()}. */
  void refuseForDividedClasses(KeptRun kept) {
    kept.waits().stream()
        .flatMap(wait -> candidatesFor(wait.name(), kept).stream())
        .distinct()
        .forEach(
            migration ->
                refuse(
                    migration,
                    "%s would move runs of classes that shared one run(), and no longer do"
                        .formatted(migration.method()),
                    "Move the runs in one deploy, and override run() in a later one."));
  }

  /** Adds the move from a kept wait that has {@link #candidatesFor candidates}. */
  void add(WaitLayout old, KeptRun kept, List<ClassNode> concrete) {
    List<RunMigration> candidates = candidatesFor(old.point().name(), kept);
    List<RunMigration> fitting =
        candidates.stream()
            .filter(each -> each.takes(old, waits.get(each.to()), hierarchy))
            .toList();
    if (fitting.size() != 1) {
      refuse(
          candidates.getFirst(),
          "the runs at the wait \"%s\" of version %s have the variables (%s), and %s migration with the number %d takes just those"
              .formatted(
                  old.point().name(),
                  RunVersions.display(old.version()),
                  RunMigration.declarationOf(old.variablesByName()),
                  fitting.isEmpty() ? "no" : "more than one",
                  candidates.getFirst().number()),
          "Give it those parameters, so that no value is lost unseen. If other runs need it as it is, add a second method with the same annotation.");
      return;
    }
    RunMigration first = fitting.getFirst();
    MoveTypes.ofTaking(first.method(), old, optIns, hierarchy)
        .forEach(problem -> refuse(first, problem));
    MoveTypes.ofGivingAnswer(first, old, waits.get(first.to()), optIns, hierarchy)
        .ifPresent(problem -> refuse(first, problem));
    for (RunMigration later : migrations) {
      if (later.number() > first.number()
          && List.of(first.from(), first.to()).contains(later.from())) {
        refuse(
            later,
            "runs of version %s may still need %s at the wait \"%s\", and would then miss this later migration"
                .formatted(RunVersions.display(old.version()), first.method(), first.from()),
            "Deploy it once `baton runs` shows none in that version. Or give the earlier method this number too, and have it do the work of both.");
      }
    }
    for (ClassNode each : concrete) {
      LabelNode other = new LabelNode();
      code.load(Code.OBJECT, OLD_SLOT)
          .add(new TypeInsnNode(INSTANCEOF, old.classNameFor(each)))
          .jump(IFEQ, other);
      write(fitting.getFirst(), old, waits.get(fitting.getFirst().to()));
      code.add(other);
    }
  }

  private void write(RunMigration migration, WaitLayout old, WaitLayout next) {
    MethodNode method = migration.method().node();
    Type result = Type.getReturnType(method.desc);
    code.self();
    List<LocalVariableNode> parameters = migration.method().parameters();
    List<Parameter> inKotlin = KotlinSignatures.parametersOf(migration.method());
    for (int i = 0; i < parameters.size(); i++) {
      Variable variable = old.variablesByName().get(parameters.get(i).name);
      read(old, variable);
      // Kotlin checks no argument of a private function.
      if (i < inKotlin.size()
          && !inKotlin.get(i).isNullable()
          && Types.isReference(variable.type())) {
        requireNonNull(parameters.get(i).name);
      }
    }
    code.invoke(
        migration.method().is(ACC_PRIVATE) ? INVOKESPECIAL : INVOKEVIRTUAL,
        owner,
        method.name,
        method.desc);
    code.box(result).store(Code.OBJECT, RESULT_SLOT);
    RunCalls runCalls = new RunCalls(hierarchy);
    Method deadline = migration.getterOf(RunMigration.DEADLINE, RunMigration.INSTANT, hierarchy);
    boolean isVariable = next.variablesByName().containsKey(RunMigration.DEADLINE);
    if (!next.point().kind().hasDeadline()) {
      runCalls.add(code.self(), "batonClearDeadline");
    } else if (!old.point().kind().hasDeadline() || (deadline != null && !isVariable)) {
      code.self();
      get(migration, deadline, "Instant deadline");
      runCalls.add(code, "batonBeginWait");
    }
    runCalls
        .add(code.self().push(next.number()), "batonNewWait")
        .cast(Type.getObjectType(next.className()));
    next.variablesByName()
        .forEach(
            (name, variable) -> {
              Method getter = migration.getterOf(name, variable.node(), hierarchy);
              code.op(DUP);
              if (getter == null && next.takesAnswerOf(old, hierarchy)) {
                read(old, old.variables().getLast());
              } else {
                get(migration, getter, RunMigration.declarationOf(Map.of(name, variable)));
                if (variable.isAnswer()) {
                  requireNonNull(name);
                }
              }
              code.field(PUTFIELD, next.className(), variable.fieldName(), variable.type());
            });
    code.op(ARETURN);
  }

  private void requireNonNull(String name) {
    code.op(DUP)
        .constant(name + " is null")
        .add(
            new MethodInsnNode(
                INVOKESTATIC,
                "java/util/Objects",
                "requireNonNull",
                "(Ljava/lang/Object;Ljava/lang/String;)Ljava/lang/Object;"))
        .op(POP);
  }

  private void read(WaitLayout old, Variable variable) {
    code.load(Code.OBJECT, OLD_SLOT).cast(Type.getObjectType(old.className()));
    code.field(GETFIELD, old.className(), variable.fieldName(), variable.type());
  }

  private void get(RunMigration migration, Method getter, String declaration) {
    if (getter == null) {
      refuse(
          migration,
          "the wait \"%s\" needs the %s, which the runs that %s moves do not have"
              .formatted(migration.to(), declaration, migration.method()),
          "Return a record, or a data class, that has (%s).".formatted(declaration));
      code.op(ACONST_NULL);
    } else {
      code.load(Code.OBJECT, RESULT_SLOT).cast(Type.getReturnType(migration.method().node().desc));
      code.invoke(INVOKEVIRTUAL, getter.owner(), getter.node().name, getter.node().desc);
    }
  }

  /** Call it once all moves have been added. */
  void define() {
    if (code.instructions().size() > 0) {
      new RunCalls(hierarchy).override(owner, "batonMovedWait", code);
    }
  }

  private void refuse(RunMigration migration, MoveTypes.Problem problem) {
    refuse(migration, migration.method() + " " + problem.what(), problem.fix());
  }

  private void refuse(RunMigration migration, String what, String fix) {
    diagnostics.add(
        new Diagnostic(
            Rule.WAIT, locations.of(migration.method()), what, RunMigration.RULE, fix, List.of()));
  }
}
