package baton.compiler.check;

import static org.objectweb.asm.Opcodes.ACC_PUBLIC;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.application.ValueClasses;
import baton.compiler.check.reach.ArgumentTypes;
import baton.compiler.check.reach.TypeUse;
import baton.compiler.check.reach.ViolationReporter;
import baton.compiler.code.Names;
import baton.compiler.diagnostics.Location;
import baton.compiler.diagnostics.Rule;
import baton.steps.calls.HiddenMembers;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.objectweb.asm.tree.ClassNode;

/** Checks that a client can name each workflow and entity class, and write the arguments. */
final class WorkflowCheck {
  private final Application application;
  private final Hierarchy hierarchy;
  private final ViolationReporter findings;
  private final List<Method> workflows;
  private final Map<String, List<Method>> workflowsByName;

  WorkflowCheck(Application application, ViolationReporter findings) {
    this.application = application;
    this.hierarchy = application.hierarchy();
    this.findings = findings;
    this.workflows = application.workflows();
    this.workflowsByName =
        workflows.stream()
            .collect(Collectors.groupingBy(each -> each.owner().name + "." + each.node().name));
  }

  void run() {
    workflows.forEach(this::checkDeclaration);
    // An answer is read as the type that its effect declares.
    workflows.stream()
        .filter(workflow -> !workflow.node().name.equals(HiddenMembers.TAKE_ANSWER))
        .forEach(this::checkParameters);
    workflows.forEach(this::checkOverloads);
    checkClassNames();
  }

  private void checkDeclaration(Method workflow) {
    String owner = workflow.owner().name;
    if (!workflow.is(ACC_PUBLIC)) {
      refuse(Rule.WORKFLOW, workflow, "the workflow " + workflow + " is not public");
    } else if (!workflow.isStatic() && !hierarchy.mayBeEntity(owner)) {
      String what = "the workflow %s is not static, and %s is not an entity";
      refuse(Rule.WORKFLOW, workflow, what.formatted(workflow, Names.simple(owner)));
    } else if (Application.simpleName(workflow.owner()).isEmpty()) {
      refuse(Rule.WORKFLOW, workflow, "the workflow " + workflow + " is in a class with no name");
    }
  }

  private void checkParameters(Method workflow) {
    ArgumentTypes.parametersOf(application, workflow)
        .forEach(each -> checkParameters(workflow, each));
    ValueClasses.markedOn(workflow.node()).stream()
        .map(Names::simple)
        .map(
            name ->
                "%s takes the value class %s, whose checks a client could pass by. Put it in a data class"
                    .formatted(workflow, name))
        .forEach(what -> refuse(Rule.JSON_FORM, workflow, what));
  }

  private void checkParameters(Method workflow, List<TypeUse> parameters) {
    for (int index = 0; index < parameters.size(); index++) {
      var names = workflow.node().parameters;
      String name = names == null ? String.valueOf(index + 1) : names.get(index).name;
      JsonForms.toRead(application)
          .obstacle(parameters.get(index))
          .map(why -> "parameter %s of %s has no JSON form: %s".formatted(name, workflow, why))
          .ifPresent(what -> refuse(Rule.JSON_FORM, workflow, what));
    }
  }

  /** An override is the same workflow, but an overload would need a second name. */
  private void checkOverloads(Method workflow) {
    for (Method other : namesakesAbove(workflow)) {
      if (!other.equals(workflow) && !overrides(workflow, other)) {
        String what = "two workflows are named %s; the other is at %s";
        Location where = findings.locations().of(other);
        refuse(Rule.DUPLICATE_NAME, workflow, what.formatted(workflow, where));
      }
    }
  }

  /** The workflows of that one's name in its class and all supertypes. */
  private List<Method> namesakesAbove(Method workflow) {
    return hierarchy.supertypes(workflow.owner().name).stream()
        .map(owner -> workflowsByName.getOrDefault(owner + "." + workflow.node().name, List.of()))
        .flatMap(List::stream)
        .toList();
  }

  /** A generic override has other parameter types, and a bridge with the inherited ones. */
  private static boolean overrides(Method method, Method inherited) {
    return method.owner() != inherited.owner()
        && method.owner().methods.stream()
            .anyMatch(
                each ->
                    each.name.equals(inherited.node().name)
                        && parametersOf(each.desc).equals(parametersOf(inherited.node().desc)));
  }

  private static String parametersOf(String descriptor) {
    return descriptor.substring(0, descriptor.indexOf(')'));
  }

  private void checkClassNames() {
    Map<String, List<ClassNode>> byName = new LinkedHashMap<>();
    for (ClassNode type : application.classes()) {
      String name = Application.simpleName(type);
      boolean hasWorkflow =
          type.methods.stream()
              .anyMatch(
                  each ->
                      new Method(type, each).isWorkflow() && !HiddenMembers.isWorkflow(each.name));
      if (!name.isEmpty() && (hasWorkflow || hierarchy.isEntity(type.name))) {
        byName.computeIfAbsent(name, _ -> new ArrayList<>()).add(type);
      }
    }
    for (List<ClassNode> namesakes : byName.values()) {
      if (namesakes.size() > 1) {
        List<String> names = namesakes.stream().map(type -> Names.qualified(type.name)).toList();
        String what = String.join(" and ", names) + " have the same simple name";
        namesakes.forEach(
            type -> findings.declaration(Rule.DUPLICATE_NAME, findings.locations().of(type), what));
      }
    }
  }

  private void refuse(Rule rule, Method workflow, String what) {
    findings.declaration(rule, findings.locations().of(workflow), what);
  }
}
