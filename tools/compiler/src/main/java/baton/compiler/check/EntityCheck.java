package baton.compiler.check;

import static org.objectweb.asm.Opcodes.ACC_ENUM;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.MemberTable;
import baton.compiler.application.Method;
import baton.compiler.check.reach.CodeLocation;
import baton.compiler.check.reach.TypeUse;
import baton.compiler.check.reach.ViolationReporter;
import baton.compiler.code.Names;
import baton.compiler.diagnostics.Rule;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Checks how entities get their keys, and that everything in their fields can be stored. */
final class EntityCheck {
  private static final MemberTable<Boolean> STORABLE =
      new MemberTable<>(EntityCheck.class, "storable.txt", "yes"::equals);

  private final Application application;
  private final Hierarchy hierarchy;
  private final ViolationReporter findings;
  private final Set<String> stored = new HashSet<>();

  EntityCheck(Application application, ViolationReporter findings) {
    this.application = application;
    this.hierarchy = application.hierarchy();
    this.findings = findings;
  }

  void run() {
    for (ClassNode type : hierarchy.subtypes(Hierarchy.ENTITY)) {
      checkFields(type);
      WaitVariables.declaredBy(type, application)
          .forEach(each -> checkType(each, TypeUse.of(each)));
      if (Application.simpleName(type).isEmpty()) {
        String what = "an anonymous class cannot be an entity, which is named by class and key";
        findings.declaration(Rule.ENTITY_KEY, findings.locations().of(type), what);
      } else {
        type.methods.stream()
            .map(node -> new Method(type, node))
            .filter(Method::isConstructor)
            .forEach(this::checkConstructor);
      }
    }
  }

  private void checkConstructor(Method constructor) {
    boolean takesKey = constructor.node().desc.startsWith("(Ljava/lang/String;");
    Operands operands = new Operands(constructor, hierarchy);
    for (AbstractInsnNode instruction : constructor.node().instructions) {
      if (instruction instanceof MethodInsnNode call && call.name.equals("<init>")) {
        int arguments = Type.getArgumentCount(call.desc);
        boolean delegates = operands.at(call, arguments).slot() == 0;
        if (delegates && !takesKey) {
          String what = "the first parameter of %s is not its key, a String (see %s)";
          findings.declaration(
              Rule.ENTITY_KEY,
              findings.locations().of(constructor),
              what.formatted(constructor, findings.locate(new CodeLocation(constructor, call))));
        } else if (delegates && (arguments == 0 || operands.at(call, arguments - 1).slot() != 1)) {
          findings.declaration(
              Rule.ENTITY_KEY,
              findings.locate(new CodeLocation(constructor, call)),
              constructor + " does not hand on its key unchanged");
        }
      }
    }
  }

  private void checkFields(ClassNode type) {
    if ((type.access & ACC_ENUM) == 0 && stored.add(type.name)) {
      for (Field field : TypeUse.instanceFields(application, type.name)) {
        if (!field.is(ACC_SYNTHETIC) && !application.isDependency(field.owner())) {
          checkType(field, TypeUse.of(field));
        }
      }
    }
  }

  private void checkType(Field field, TypeUse type) {
    String name = type.name();
    ClassNode own = application.find(name);
    if (own != null) {
      // A library declares fields for all its uses, so what they really hold is left to the run.
      if (!application.isDependency(own)) {
        checkFields(own);
      }
    } else if (name.contains("/") && !isStorable(name) && WaitVariables.isOne(field)) {
      String why = "a %s cannot be stored".formatted(Names.simple(name));
      WaitVariables.refuse(field, why, Rule.ENTITY_FIELD, findings.locations(), findings::add);
    } else if (name.contains("/") && !isStorable(name)) {
      findings.declaration(
          Rule.ENTITY_FIELD,
          findings.locations().of(field),
          "%s is part of an entity, and a %s cannot be stored"
              .formatted(field, Names.simple(name)));
    }
    // A function's type arguments say what it takes and gives, not what it holds.
    if (!name.startsWith("java/util/function/")
        && !hierarchy.isInterface(own == null ? "" : name)) {
      type.arguments().forEach(argument -> checkType(field, argument));
    }
  }

  private boolean isStorable(String name) {
    return hierarchy.isSubtype(name, "java/lang/Enum")
        || hierarchy.isSubtype(name, "java/lang/Throwable")
        || STORABLE.find(List.of(name), "", "").orElse(false);
  }
}
