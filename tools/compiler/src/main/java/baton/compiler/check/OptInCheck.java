package baton.compiler.check;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Locations;
import baton.compiler.application.Method;
import baton.compiler.application.OptIns;
import baton.compiler.check.reach.TypeUse;
import baton.compiler.code.Names;
import baton.compiler.diagnostics.Diagnostic;
import baton.compiler.diagnostics.Diagnostics;
import baton.compiler.diagnostics.Location;
import baton.compiler.diagnostics.Rule;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Checks the use of {@code Timed}, {@code Sender}, {@code Deletable} and {@code Effect}, before the
 * compiler adds its own members for them.
 */
final class OptInCheck {
  private static final Map<String, String> INTERFACE_OF_DEFAULT =
      Map.of(
          "wakeAt(Ljava/time/Instant;)V", OptIns.TIMED,
          "cancelWake()V", OptIns.TIMED,
          "send(Lbaton/Effect;)V", OptIns.SENDER,
          "delete()V", OptIns.DELETABLE);

  private final Application application;
  private final Hierarchy hierarchy;
  private final OptIns optIns;
  private final Locations locations;
  private final Diagnostics diagnostics;

  private OptInCheck(Application application, Diagnostics diagnostics) {
    this.application = application;
    this.diagnostics = diagnostics;
    hierarchy = application.hierarchy();
    optIns = new OptIns(application);
    locations = new Locations(application);
  }

  static void run(Application application, Diagnostics diagnostics) {
    OptInCheck check = new OptInCheck(application, diagnostics);
    Stream.of(OptIns.TIMED, OptIns.SENDER, OptIns.DELETABLE).forEach(check::checkEntities);
    check.checkEffects();
    check.checkRuns();
    application.methods().forEach(check::checkCalls);
    if (!check.optIns.implementing(OptIns.DELETABLE).isEmpty()) {
      application
          .hierarchy()
          .entityClasses()
          .forEach(entity -> check.checkFields(entity, entity, new HashSet<>()));
    }
  }

  private void checkEntities(String optIn) {
    for (ClassNode type : optIns.implementing(optIn)) {
      if (!hierarchy.isEntity(type.name)) {
        refuse(
            Rule.OPT_IN,
            locations.of(type),
            "%s implements %s, but is not an entity"
                .formatted(Names.simple(type.name), Names.simple(optIn)));
      }
      hierarchy.supertypes(type.name).stream()
          .sorted()
          .map(application::find)
          .filter(Objects::nonNull)
          .flatMap(owner -> owner.methods.stream().map(node -> new Method(owner, node)))
          .filter(
              method ->
                  optIn.equals(INTERFACE_OF_DEFAULT.get(method.node().name + method.node().desc)))
          .forEach(
              method ->
                  refuse(
                      Rule.OPT_IN,
                      locations.of(method),
                      "%s overrides a method of %s".formatted(method, Names.simple(optIn))));
    }
  }

  private void checkRuns() {
    for (ClassNode run : optIns.implementing(OptIns.RUN)) {
      if (hierarchy.isSubtype(run.name, OptIns.TIMED)) {
        String what = Names.simple(run.name) + " is a run, whose timer is Baton's, and is Timed";
        diagnostics.add(
            new Diagnostic(Rule.WAIT, locations.of(run), what)
                .withFix("Use sleep, or await with a deadline."));
      }
      TypeUse result = TypeUse.of(optIns.resultSignature(run));
      checkType(
          run,
          result,
          new HashSet<>(),
          name ->
              refuse(
                  Rule.DELETABLE_REFERENCE,
                  locations.of(run),
                  "%s keeps its result, which refers to the Deletable %s"
                      .formatted(Names.simple(run.name), name)));
      for (Field variable : WaitVariables.declaredBy(run, application)) {
        checkType(
            run,
            TypeUse.of(variable),
            new HashSet<>(),
            name ->
                WaitVariables.refuse(
                    variable,
                    "it refers to the Deletable " + name,
                    Rule.DELETABLE_REFERENCE,
                    locations,
                    diagnostics::add));
      }
    }
  }

  private void checkEffects() {
    Set<String> names = new HashSet<>();
    for (ClassNode effect : optIns.implementing(OptIns.EFFECT)) {
      String name = Application.simpleName(effect);
      Location where = locations.of(effect);
      if (!effect.superName.equals("java/lang/Record")) {
        refuse(
            Rule.OPT_IN,
            where,
            Names.simple(effect.name) + " implements Effect, but is not a record");
        continue;
      } else if (!names.add(name)) {
        refuse(Rule.DUPLICATE_NAME, where, "two effects have the simple name " + name);
      }
      JsonForms.toWrite(application)
          .obstacle(new TypeUse(effect.name, List.of()))
          .ifPresent(
              why ->
                  refuse(
                      Rule.JSON_FORM,
                      where,
                      "the effect %s has no JSON form: %s".formatted(name, why)));
      TypeUse answer = TypeUse.of(optIns.answerSignature(effect));
      if (!answer.name().equals("java/lang/Void")) {
        // Whether it can be made is checked later, as for any workflow's parameter.
        JsonForms.toWrite(application)
            .obstacle(answer)
            .ifPresent(
                why ->
                    refuse(
                        Rule.JSON_FORM,
                        where,
                        "the answer to %s has no JSON form: %s".formatted(name, why)));
      }
    }
  }

  /**
   * These would get past the methods that the compiler adds, or make an instance without a class.
   */
  private void checkCalls(Method method) {
    for (AbstractInsnNode instruction : method.node().instructions) {
      if (instruction instanceof MethodInsnNode call
          && call.itf
          && call.getOpcode() == Opcodes.INVOKESPECIAL
          && INTERFACE_OF_DEFAULT.get(call.name + call.desc) instanceof String optIn
          && hierarchy.isSubtype(call.owner, optIn)) {
        refuse(
            Rule.OPT_IN,
            locations.of(method),
            "%s calls %s through super".formatted(method, call.name));
      } else if (instruction instanceof InvokeDynamicInsnNode lambda
          && lambda.bsm.getOwner().equals("java/lang/invoke/LambdaMetafactory")) {
        String made = Type.getReturnType(lambda.desc).getInternalName();
        if (OptIns.INTERFACES.stream().anyMatch(optIn -> hierarchy.isSubtype(made, optIn))) {
          refuse(
              Rule.OPT_IN,
              locations.of(method),
              "%s makes a lambda of %s".formatted(method, Names.simple(made)));
        }
      }
    }
  }

  /** {@code holder} is the entity class, or a class that its state is declared to contain. */
  private void checkFields(ClassNode entity, ClassNode holder, Set<String> seen) {
    if (seen.add(holder.name)) {
      TypeUse.instanceFields(application, holder.name)
          .forEach(
              field ->
                  checkType(
                      entity,
                      TypeUse.of(field),
                      seen,
                      name ->
                          refuse(
                              Rule.DELETABLE_REFERENCE,
                              locations.of(field),
                              "%s is part of the entity %s, and refers to the Deletable %s"
                                  .formatted(field, Names.simple(entity.name), name))));
    }
  }

  /** {@code refusal} is given the name of each Deletable that the type itself mentions. */
  private void checkType(
      ClassNode entity, TypeUse type, Set<String> seen, Consumer<String> refusal) {
    String name = type.name();
    if (!name.contains("/") && !application.contains(name)) {
      type.arguments().forEach(element -> checkType(entity, element, seen, refusal));
    } else if (hierarchy.isSubtype(name, OptIns.DELETABLE)) {
      // An entity may refer to itself, so a field of its own class is left to the run.
      if (!hierarchy.isSubtype(entity.name, name)) {
        refusal.accept(Names.simple(name));
      }
    } else if (application.find(name) instanceof ClassNode own) {
      if (!hierarchy.isEntity(name) && !application.isDependency(own)) {
        checkFields(entity, own, seen);
      }
    } else if (name.startsWith("java/util/")
        && !name.startsWith("java/util/function/")
        && !name.equals("java/util/Comparator")) {
      type.arguments().forEach(element -> checkType(entity, element, seen, refusal));
    }
  }

  private void refuse(Rule rule, Location where, String what) {
    diagnostics.error(rule, where, what);
  }
}
