package baton.compiler.check;

import static org.objectweb.asm.Opcodes.ACC_NATIVE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.PUTSTATIC;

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
import baton.compiler.check.reach.References;
import baton.compiler.check.reach.RuntimeRefusals;
import baton.compiler.check.reach.ViolationReporter;
import baton.compiler.code.Names;
import baton.compiler.diagnostics.Rule;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/** Checks every use of the JDK against the allow-list in library.txt. */
final class LibraryCheck {
  /** The rule is null if the member is allowed. */
  private record Verdict(Rule rule, String fix) {
    static Verdict parse(String text) {
      String[] parts = text.split("\\s+", 2);
      if (parts[0].equals("yes")) {
        return new Verdict(null, "");
      }
      Rule rule = Rule.valueOf(parts[0]);
      return new Verdict(rule, parts.length > 1 ? parts[1] : rule.fix());
    }
  }

  private static final MemberTable<Verdict> LIBRARY =
      new MemberTable<>(LibraryCheck.class, "library.txt", Verdict::parse);
  private static final MemberTable<Boolean> WHILE_LOADING =
      new MemberTable<>(LibraryCheck.class, "loading.txt", "yes"::equals);
  private static final Set<String> BOOTSTRAPS_OF_JAVAC =
      Set.of(
          "java/lang/invoke/LambdaMetafactory",
          "java/lang/invoke/StringConcatFactory",
          "java/lang/runtime/ObjectMethods",
          "java/lang/runtime/SwitchBootstraps");

  /**
   * The classes that pass between entities unexamined, although the JDK has not made them final.
   */
  private static final Set<String> ALWAYS_VALUES =
      Set.of("java/math/BigDecimal", "java/math/BigInteger");

  /** Compiled code has interfaces in their place, and only {@code instanceof} knows better. */
  private static final Pattern SKELETONS =
      Pattern.compile("java/util/Abstract(Collection|Set|SequentialList)");

  private static final String MISSING =
      "Put its jar on the class path, in the version that this code was compiled against.";

  private final Application application;
  private final Hierarchy hierarchy;
  private final ViolationReporter findings;
  private final AccessRules accessRules;
  private final Map<CallTarget, Verdict> verdicts = new HashMap<>();

  private final Set<List<Object>> refusedToMake = new HashSet<>();

  /** Many classes of a library fail for one reason, which the user needs to hear once. */
  private final Set<String> toldFailures = new HashSet<>();

  private final Reachability reach;
  private final InitialiserFeedback feedback;

  LibraryCheck(
      Application application,
      Reachability reach,
      InitialiserFeedback feedback,
      ViolationReporter findings) {
    this.reach = reach;
    this.feedback = feedback;
    this.application = application;
    this.hierarchy = application.hierarchy();
    this.findings = findings;
    accessRules = new AccessRules(application);
  }

  void run() {
    UnsetStatics unset = new UnsetStatics(application, this::ruleBrokenWhileLoading);
    for (Method method : application.methods()) {
      checkDeclaration(method);
      for (AbstractInsnNode instruction : method.node().instructions) {
        check(new CodeLocation(method, instruction));
        if (instruction instanceof FieldInsnNode read
            && hierarchy.resolve(read) instanceof Field field
            && unset.ruleOf(field) instanceof Rule rule) {
          findings.code(
              rule, new CodeLocation(method, read), field + " would differ between workers");
        }
      }
    }
  }

  private Rule ruleBrokenWhileLoading(MethodInsnNode call) {
    return WHILE_LOADING.find(List.of(call.owner), call.name, call.desc).isPresent()
        ? null
        : verdicts.computeIfAbsent(CallTarget.of(call), this::verdictOn).rule();
  }

  private void checkDeclaration(Method method) {
    CodeLocation site = new CodeLocation(method, null);
    if (method.is(ACC_NATIVE)) {
      findings.code(Rule.UNSUPPORTED_LIBRARY, site, method + " is native");
    } else if (!method.is(ACC_STATIC)
        && (method.node().name + method.node().desc).equals("finalize()V")) {
      findings.code(Rule.THREADS, site, method + " would be run by the garbage collector");
    } else if (method.node().name.equals("<init>")
        && ALWAYS_VALUES.contains(method.owner().superName)) {
      String what =
          "Baton passes every BigDecimal and BigInteger as a plain number, but %s is more";
      String name = Names.simple(method.owner().name);
      findings.code(
          Rule.UNSUPPORTED_LIBRARY, List.of(site), what.formatted(name), "Hold one in a field.");
    }
  }

  private void check(CodeLocation site) {
    AbstractInsnNode instruction = site.instruction();
    CallTarget call = CallTarget.of(instruction);
    if (References.missingFrom(instruction, hierarchy) instanceof String missing) {
      findings.code(
          Rule.UNSUPPORTED_LIBRARY,
          List.of(site),
          Names.qualified(missing) + " cannot be found",
          MISSING);
    } else if (classUsedBy(instruction) instanceof String used
        && feedback.failureOf(used, hierarchy) instanceof String why) {
      if (reach.isChecked(site.method()) && !toldFailures.add(why)) {
        return;
      }
      findings.code(
          Rule.UNSUPPORTED_LIBRARY,
          List.of(site),
          Names.simple(used) + RuntimeRefusals.UNUSABLE + why,
          RuntimeRefusals.DO_WITHOUT);
    } else if (accessRules.obstacleAt(site) instanceof String obstacle) {
      findings.code(Rule.UNSUPPORTED_LIBRARY, List.of(site), obstacle, MISSING);
    } else if (call != null) {
      checkCall(site, call);
    } else if (instruction instanceof FieldInsnNode access) {
      Field field = hierarchy.resolve(access);
      String owner = field == null ? access.owner : field.owner().name;
      if (field == null) {
        findings.code(
            Rule.UNSUPPORTED_LIBRARY,
            List.of(site),
            Names.simple(owner) + "." + access.name + " cannot be found",
            MISSING);
      } else if (!application.contains(owner)) {
        report(site, verdictOn(List.of(owner), access.name, ""), owner, access.name);
      }
    } else if (instruction instanceof InvokeDynamicInsnNode dynamic
        && !BOOTSTRAPS_OF_JAVAC.contains(dynamic.bsm.getOwner())) {
      findings.code(Rule.REFLECTION, site, "this call is linked at run time");
    } else if (instruction instanceof InvokeDynamicInsnNode dynamic) {
      Arrays.stream(dynamic.bsmArgs).forEach(label -> checkClassLiteral(site, label));
    } else if (instruction instanceof LdcInsnNode constant) {
      checkClassLiteral(site, constant.cst);
    }
  }

  /** The class that the instruction would initialise, or null. */
  private String classUsedBy(AbstractInsnNode instruction) {
    if (CallTarget.of(instruction) instanceof CallTarget call
        && (call.opcode() == INVOKESTATIC || call.name().equals("<init>"))) {
      return call.resolve(hierarchy) instanceof Method target ? target.owner().name : call.owner();
    }
    return switch (instruction) {
      case TypeInsnNode type when type.getOpcode() == NEW -> type.desc;
      case FieldInsnNode access when access.getOpcode() <= PUTSTATIC ->
          hierarchy.resolve(access) instanceof Field field ? field.owner().name : access.owner;
      case LdcInsnNode constant
          when constant.cst instanceof Type type
              && hierarchy.isSubtype(type.getInternalName(), "java/lang/Enum") ->
          type.getInternalName();
      default -> null;
    };
  }

  private void checkClassLiteral(CodeLocation site, Object constant) {
    if (constant instanceof Type type && SKELETONS.matcher(type.getInternalName()).matches()) {
      String what =
          Names.simple(type.getInternalName()) + " is not supported as a case or a class literal";
      findings.code(
          Rule.UNSUPPORTED_LIBRARY, List.of(site), what, "Use its interface, or instanceof.");
    }
  }

  private void checkCall(CodeLocation site, CallTarget call) {
    Verdict verdict = verdicts.computeIfAbsent(call, this::verdictOn);
    List<Object> use = List.of(site.method(), call.owner());
    // One error is enough for an object that the user makes and then calls.
    boolean isTold = call.opcode() == INVOKEVIRTUAL && refusedToMake.contains(use);
    if (!isTold) {
      report(site, verdict, call.owner(), call.name());
    }
    if (verdict.rule() == Rule.UNSUPPORTED_LIBRARY
        && call.name().equals("<init>")
        && reach.isChecked(site.method())) {
      refusedToMake.add(use);
    }
    if (call.owner().equals("java/util/stream/StreamSupport")
        && site.instruction().getPrevious().getOpcode() != ICONST_0) {
      findings.code(Rule.THREADS, site, call + " may make a parallel stream");
    } else if (call.name().equals("clone")
        && hierarchy.isEntity(site.method().owner().name)
        && !call.owner().startsWith("[")
        && call.resolve(hierarchy).owner().name.equals(Hierarchy.OBJECT)) {
      findings.code(Rule.ENTITY_KEY, site, "a clone would be a second entity with the same key");
    }
  }

  private Verdict verdictOn(CallTarget call) {
    Method target = call.resolve(hierarchy);
    if (target != null && application.contains(target.owner().name)) {
      return new Verdict(null, "");
    }
    if (target == null && !call.owner().startsWith("java/lang/invoke/")) {
      boolean isSubstitute = call.owner().startsWith(Substitutes.PACKAGE);
      return new Verdict(
          Rule.UNSUPPORTED_LIBRARY,
          isSubstitute ? "Use one of the class's more common methods." : MISSING);
    }
    String declaring = target == null ? call.owner() : target.owner().name;
    if (hierarchy.isSubtype(declaring, "java/lang/Throwable") && !declaring.startsWith("baton/")) {
      return verdictOn(List.of(declaring, "exceptions"), call.name(), call.descriptor());
    }
    boolean isOwn = application.contains(call.owner());
    List<String> types = isOwn ? List.of(declaring) : List.of(call.owner(), declaring);
    return verdictOn(types, call.name(), call.descriptor());
  }

  private static Verdict verdictOn(List<String> types, String name, String descriptor) {
    return LIBRARY.find(types, name, descriptor).orElseThrow();
  }

  private void report(CodeLocation site, Verdict verdict, String owner, String member) {
    if (verdict.rule() == null) {
      return;
    }
    String name = new CallTarget(0, owner, member, "").toString();
    String what =
        switch (verdict.rule()) {
          case THREADS -> " is for running or coordinating threads";
          case INPUT_OUTPUT -> " does input or output";
          case CLOCK -> " reads the machine's clock";
          case RANDOMNESS -> " is random, with no seed";
          case REFLECTION -> " is reflection";
          case IDENTITY -> " depends on an object's identity hash";
          case ENVIRONMENT -> " depends on the machine that it runs on";
          default -> verdict.fix().equals(MISSING) ? " cannot be found" : " is not supported";
        };
    if (site.instruction() instanceof MethodInsnNode call
        && WHILE_LOADING.find(List.of(owner), member, call.desc).isPresent()) {
      findings.unlessLoading(verdict.rule(), site, name + what, verdict.fix());
    } else {
      findings.code(verdict.rule(), List.of(site), name + what, verdict.fix());
    }
  }
}
