package baton.compiler.state;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.DCONST_0;
import static org.objectweb.asm.Opcodes.FCONST_0;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.LCONST_0;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import baton.abi.codec.CompiledMigration;
import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.MigrationMarks;
import baton.compiler.check.reach.TypeUse;
import baton.compiler.code.Instructions;
import baton.compiler.code.OldNames;
import baton.compiler.state.Constructor.Assignment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * What the shared part of a migration does to each field, for its {@link CompiledMigration}.
 *
 * <p>What that part does by itself is what a new object would get, and gives way to the stored
 * value. What it makes of the migration's arguments is the author's choice, and never gives way. It
 * stands if it is plainly meant for the field. Otherwise it is unclear, and a deploy refuses it.
 */
final class SharedPart {
  private static final Set<Integer> ZEROS =
      Set.of(ACONST_NULL, ICONST_0, LCONST_0, FCONST_0, DCONST_0);

  private final Application application;
  private final Hierarchy hierarchy;
  private final List<Constructor> chain;
  private final AbstractInsnNode body;
  private final List<Field> fields;
  private final List<String> parameters;
  private final ArgumentFlow flow;
  private final List<AbstractInsnNode> code = new ArrayList<>();
  private final CodeReach reach;

  /** Those that take old fields, by the field's name. */
  private final Map<String, AbstractInsnNode> taken = new HashMap<>();

  /** For each field, the instructions that may give it a value or change what it holds. */
  private final Map<Field, Set<AbstractInsnNode>> changes = new HashMap<>();

  /** The chain begins with the migration, whose body begins with that instruction. */
  SharedPart(Application application, List<Constructor> chain, AbstractInsnNode body) {
    this.application = application;
    this.chain = chain;
    this.body = body;
    hierarchy = application.hierarchy();
    fields = TypeUse.instanceFields(application, chain.getFirst().method.owner().name);
    parameters = MigrationMarks.fieldsTakenBy(chain.getFirst().method, hierarchy);
    flow = new ArgumentFlow(chain);
    IntStream.range(0, parameters.size())
        .filter(i -> !parameters.get(i).isEmpty())
        .forEach(i -> taken.put(parameters.get(i), flow.parameters.getFirst().get(i)));
    for (Constructor each : chain) {
      each.flow.instructions().stream()
          .filter(instruction -> instruction != each.firstCall && includes(each, instruction))
          .forEach(instruction -> note(each, instruction));
    }
    reach = new CodeReach(application, code);
  }

  boolean includes(Constructor constructor, AbstractInsnNode instruction) {
    return constructor != chain.getFirst()
        || constructor.flow.indexOf(instruction) < constructor.flow.indexOf(body);
  }

  private void note(Constructor constructor, AbstractInsnNode instruction) {
    code.add(instruction);
    boolean isOwn =
        instruction instanceof FieldInsnNode access
            ? (access.getOpcode() == GETFIELD || access.getOpcode() == PUTFIELD)
                && constructor.flow.operand(access, access.getOpcode() == PUTFIELD ? 1 : 0).isThis()
            : instruction instanceof MethodInsnNode call && !call.name.equals("<init>");
    if (isOwn) {
      CodeReach used = new CodeReach(application, List.of(instruction));
      fields.stream()
          .filter(
              field ->
                  used.writes.containsKey(field) || (used.read.contains(field) && isMutable(field)))
          .forEach(field -> changes.computeIfAbsent(field, _ -> new HashSet<>()).add(instruction));
    }
  }

  /** The elements of the annotation. */
  List<Object> describe() {
    Predicate<Field> isWithheld =
        field -> isMutable(field) && reach.read.contains(field) && !isPassed(field);
    List<String> derived = new ArrayList<>();
    for (Field field : fields.stream().filter(each -> !isInBody(PUTFIELD, each)).toList()) {
      namesOf(source -> !source.equals(field) && !isPassed(source) && dependsOn(field, source))
          .forEach(source -> derived.add(field.node().name + " " + source));
    }
    return List.of(
        "parameters", parameters,
        "passed", namesOf(this::isPassed),
        "withheld", namesOf(isWithheld),
        "unclear", namesOf(field -> !isPassed(field) && isChosen(field)),
        "derived", derived,
        "readInBody",
            namesOf(
                field ->
                    parameterOf(field) != null
                        && isMutable(field)
                        && !isPassed(field)
                        && isInBody(GETFIELD, field)
                        && !isInBody(PUTFIELD, field)),
        "problems", problems());
  }

  /** Whether anything that the migration's author wrote may have a say in its value. */
  private boolean isChosen(Field field) {
    for (AbstractInsnNode change : changes.getOrDefault(field, Set.of())) {
      Set<AbstractInsnNode> sources = flow.sourcesOf(change);
      boolean allowsPlaceholder =
          parameterOf(field) == null && flow.argumentsStoredBy(change).isEmpty();
      if (isInPrologue(change)
          || usesAnOldField(change)
          || flow.arguments().stream()
              .filter(argument -> sources.contains(argument) && !isKeyOrMarker(argument))
              .anyMatch(argument -> !(allowsPlaceholder && isPlaceholder(argument)))) {
        return true;
      }
    }
    return false;
  }

  /** Java lets a constructor assign fields before its first call. */
  private boolean isInPrologue(AbstractInsnNode change) {
    Constructor migration = chain.getFirst();
    return migration.flow.instructions().stream()
        .takeWhile(each -> each != migration.firstCall)
        .anyMatch(each -> each == change);
  }

  private boolean usesAnOldField(AbstractInsnNode node) {
    return !Collections.disjoint(flow.sourcesOf(node), taken.values());
  }

  private boolean isKeyOrMarker(AbstractInsnNode argument) {
    return flow.parameters.getFirst().containsAll(flow.valuesOf(argument))
        && !usesAnOldField(argument);
  }

  /** Kotlin makes a migration call the primary constructor, even with nothing to tell it. */
  private boolean isPlaceholder(AbstractInsnNode argument) {
    return flow.valuesOf(argument).stream()
            .allMatch(
                each ->
                    ZEROS.contains(each.getOpcode())
                        || (each instanceof LdcInsnNode literal && literal.cst.equals("")))
        && !usesAnOldField(argument);
  }

  /** It is a parameter, and is always assigned what the migration passes for it. */
  private boolean isPassed(Field field) {
    return parameterOf(field) != null
        && (callsCanonicalConstructor()
            || chain.stream()
                .anyMatch(
                    constructor ->
                        constructor.assignments.stream()
                            .filter(each -> each.field().equals(field))
                            .filter(each -> includes(constructor, each.write()))
                            .filter(each -> constructor.alwaysPasses(each.start()))
                            .anyMatch(this::isPlain)));
  }

  /** That has one argument for each field. */
  private boolean callsCanonicalConstructor() {
    return chain.size() == 2 && "java/lang/Record".equals(chain.get(1).method.owner().superName);
  }

  /** It assigns something made of the field itself, or an argument that is for this field alone. */
  private boolean isPlain(Assignment assignment) {
    Field field = assignment.field();
    List<AbstractInsnNode> arguments = flow.argumentsStoredBy(assignment.write());
    if (!arguments.stream().allMatch(each -> usesAnOldField(each) || takesAConstant(field))) {
      return false;
    }
    return flow.dataOf(assignment.write()).contains(parameterOf(field))
        || (assignment.value().size() == 1
            && !arguments.isEmpty()
            && fields.stream()
                .filter(other -> !other.equals(field) && parameterOf(other) != null)
                .flatMap(other -> changes.getOrDefault(other, Set.of()).stream())
                .allMatch(write -> Collections.disjoint(flow.argumentsStoredBy(write), arguments)));
  }

  /**
   * A constant may be a mere placeholder, so it stands only where the body could not assign it.
   * Kotlin itself passes one for each argument that is left out, to a synthetic constructor.
   */
  private boolean takesAConstant(Field field) {
    return (field.node().access & ACC_FINAL) != 0
        && chain.stream().noneMatch(each -> each.method.is(ACC_SYNTHETIC));
  }

  private AbstractInsnNode parameterOf(Field field) {
    return OldNames.in(field.node().visibleAnnotations).stream()
        .filter(taken::containsKey)
        .findFirst()
        .map(taken::get)
        .orElse(taken.get(field.node().name));
  }

  /**
   * Whether the one is assigned what is made of a fresh value of the other, or of a constant that
   * the migration passes for the other.
   */
  private boolean dependsOn(Field field, Field source) {
    Set<AbstractInsnNode> standIns = new HashSet<>();
    for (Constructor constructor : chain.subList(1, chain.size())) {
      for (Assignment each : constructor.assignments) {
        if (each.field().equals(source)) {
          standIns.addAll(flow.sourcesOf(each.write()));
        }
      }
    }
    standIns.retainAll(flow.arguments());
    standIns.removeIf(
        argument -> !Collections.disjoint(flow.sourcesOf(argument), flow.parameters.getFirst()));
    for (AbstractInsnNode change : changes.getOrDefault(field, Set.of())) {
      Set<AbstractInsnNode> sources = flow.sourcesOf(change);
      if (!Collections.disjoint(sources, standIns)
          || (isMutable(source) && new CodeReach(application, sources).read.contains(source))) {
        return true;
      }
    }
    return false;
  }

  /** Each ends a sentence that begins with the migration. */
  private List<String> problems() {
    Constructor migration = chain.getFirst();
    List<String> problems = new ArrayList<>();
    if (chain.stream().skip(1).anyMatch(each -> MigrationMarks.isOn(each.method.node()))) {
      problems.add(
          "calls another migration. Call an ordinary constructor, and put what both do in a method.");
    }
    if (migration.isRoot() && MigrationMethods.otherRoots(migration, hierarchy).isEmpty()) {
      problems.add(
          "is the only constructor that calls super(), so nothing shows where its initialisers end. Keep an ordinary one that does too.");
    }
    if (hierarchy.jdkBase(migration.method.owner().name).matches("java/util/(?!Abstract).*")
        && chain.stream().anyMatch(this::callsItsObject)) {
      problems.add(
          "would run the code for new objects on the stored elements. Have it call super(), and not another of the class's constructors.");
    }
    return problems;
  }

  private boolean callsItsObject(Constructor constructor) {
    return Instructions.calls(constructor.method.node()).stream()
        .filter(call -> call != constructor.firstCall && call.getOpcode() != INVOKESTATIC)
        .anyMatch(call -> includes(constructor, call) && constructor.flow.receiver(call).isThis());
  }

  private boolean isMutable(Field field) {
    return Constructor.isMutable(field, hierarchy);
  }

  private List<String> namesOf(Predicate<Field> test) {
    return fields.stream().filter(test).map(field -> field.node().name).toList();
  }

  private boolean isInBody(int opcode, Field field) {
    Constructor migration = chain.getFirst();
    return Instructions.of(migration.method.node(), FieldInsnNode.class).stream()
        .filter(access -> access.getOpcode() == opcode && !includes(migration, access))
        .filter(access -> migration.flow.operand(access, opcode == PUTFIELD ? 1 : 0).isThis())
        .anyMatch(access -> field.equals(hierarchy.resolve(access)));
  }
}
