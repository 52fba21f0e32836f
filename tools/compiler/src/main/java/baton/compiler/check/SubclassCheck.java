package baton.compiler.check;

import static org.objectweb.asm.Opcodes.ACC_BRIDGE;
import static org.objectweb.asm.Opcodes.ACC_PROTECTED;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;

import baton.abi.util.Overrides;
import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.check.reach.CallTarget;
import baton.compiler.check.reach.CodeLocation;
import baton.compiler.check.reach.Reachability;
import baton.compiler.check.reach.ViolationReporter;
import baton.compiler.code.Instructions;
import baton.compiler.code.Names;
import baton.compiler.diagnostics.Rule;
import baton.compiler.jdk.ModificationCounts;
import baton.compiler.jdk.RenameLibrary;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Checks the application's subclasses of the JDK's collections. They will extend Baton's stand-ins
 * instead, so they may only override and use what the stand-ins are known to treat as the JDK does.
 */
final class SubclassCheck {
  private static final String DELEGATE = "Hold the collection in a field instead of extending it.";
  private static final Pattern PAIR_METHODS =
      Pattern.compile("remove\\(Object,Object\\)|replace\\(Object,Object,Object\\)");

  private final Application application;
  private final Hierarchy hierarchy;
  private final Reachability reach;
  private final ViolationReporter findings;

  SubclassCheck(Application application, Reachability reach, ViolationReporter findings) {
    this.application = application;
    this.hierarchy = application.hierarchy();
    this.reach = reach;
    this.findings = findings;
  }

  void run() {
    for (ClassNode type : application.classes()) {
      String base = hierarchy.jdkBase(type.name);
      if (base.equals("java/util/AbstractMap$SimpleEntry")) {
        String what = "%s extends SimpleEntry, which is not supported";
        refuse(type, null, what.formatted(Names.simple(type.name)), "Implement Map.Entry instead.");
      } else if (RenameLibrary.hasStandIn(base)) {
        inheritedFrom(base).forEach(inherited -> checkOverride(type, base, inherited));
      } else if (hierarchy.isSubtype(type.name, "java/util/Map")) {
        inheritedFrom("java/util/Map").forEach(inherited -> checkDefault(type, inherited));
      }
    }
    for (Method method : application.methods()) {
      Instructions.of(method.node(), FieldInsnNode.class)
          .forEach(access -> checkField(method, access));
    }
  }

  private List<Method> inheritedFrom(String base) {
    return hierarchy.supertypes(base).stream()
        .map(hierarchy::find)
        .flatMap(owner -> owner.methods.stream().map(node -> new Method(owner, node)))
        .filter(method -> method.is(ACC_PUBLIC | ACC_PROTECTED))
        .filter(method -> !method.isStatic() && !method.isConstructor())
        .toList();
  }

  private void checkOverride(ClassNode type, String base, Method inherited) {
    Method override = hierarchy.select(type.name, inherited);
    if (override == null || !application.contains(override.owner().name)) {
      return;
    }
    String collection = Names.simple(base);
    String signature = signatureOf(inherited);
    String what = "%s overrides %s.%s".formatted(Names.simple(type.name), collection, signature);
    if (Overrides.isAllowedWithoutViews(collection, signature)) {
      viewOf(type)
          .map(view -> ", which the JDK would call from the view at " + findings.locate(view))
          .ifPresent(why -> refuse(type, override, what + why, DELEGATE));
    } else if (!Overrides.isAllowed(collection, signature)) {
      refuse(type, override, what + ", which Baton does not call as the JDK does", DELEGATE);
    }
  }

  /** A call that may make a reversed or partial view of an instance of this class. */
  private Optional<CodeLocation> viewOf(ClassNode type) {
    for (Method method : application.methods()) {
      for (AbstractInsnNode instruction : method.node().instructions) {
        if (CallTarget.of(instruction) instanceof CallTarget call
            && Overrides.makesView(call.name())
            && reach.contains(method)
            && (call.owner().equals("java/util/Collections")
                || hierarchy.isSubtype(type.name, call.owner()))) {
          return Optional.of(new CodeLocation(method, instruction));
        }
      }
    }
    return Optional.empty();
  }

  /**
   * A map that leaves these two methods to the JDK is given its own, which would hide a default
   * that one of its subclasses has from an interface.
   */
  private void checkDefault(ClassNode type, Method inherited) {
    if (PAIR_METHODS.matcher(signatureOf(inherited)).matches()
        && !hierarchy.isInterface(type.name)
        && hierarchy.select(type.name, inherited) instanceof Method selected
        && application.contains(selected.owner().name)
        && hierarchy.isInterface(selected.owner().name)
        && hierarchy.superclasses(type.name).stream()
            .anyMatch(parent -> leavesToTheJdk(parent, inherited))) {
      String name = Names.simple(type.name);
      String what = "%s has Map.%s from an interface".formatted(name, signatureOf(inherited));
      refuse(type, selected, what, "Override the method in " + name + " itself.");
    }
  }

  private boolean leavesToTheJdk(ClassNode type, Method inherited) {
    return application.contains(type.name)
        && hierarchy.isSubtype(type.name, "java/util/Map")
        && inherited.equals(hierarchy.select(type.name, inherited));
  }

  /** The stand-ins have none of the JDK's protected fields, and nothing would undo a write. */
  private void checkField(Method method, FieldInsnNode access) {
    if (hierarchy.resolve(access) instanceof Field field
        && !field.is(ACC_STATIC)
        && !application.contains(field.owner().name)
        && !ModificationCounts.isSupported(method.owner(), field, hierarchy)) {
      findings.code(
          Rule.UNSUPPORTED_LIBRARY,
          List.of(new CodeLocation(method, access)),
          field + " is internal to the JDK's class",
          "Use its public methods, or keep a field of your own.");
    }
  }

  /** The class is refused only if it is instantiated, so the finding goes by its constructors. */
  private void refuse(ClassNode type, Method culprit, String what, String fix) {
    for (MethodNode node : type.methods) {
      if (node.name.equals("<init>")) {
        CodeLocation constructor = new CodeLocation(new Method(type, node), null);
        List<CodeLocation> path =
            culprit == null
                ? List.of(constructor)
                : List.of(new CodeLocation(behindBridge(culprit), null), constructor);
        findings.code(Rule.UNSUPPORTED_LIBRARY, path, what, fix);
      }
    }
  }

  /** A generic override is reached by way of a bridge, which has no line of its own. */
  private Method behindBridge(Method method) {
    return Instructions.calls(method.node()).stream()
        .filter(_ -> method.is(ACC_BRIDGE))
        .map(hierarchy::resolve)
        .filter(target -> target != null && application.contains(target.owner().name))
        .findFirst()
        .orElse(method);
  }

  private static String signatureOf(Method method) {
    return Overrides.signature(method.node().name, method.node().desc);
  }
}
