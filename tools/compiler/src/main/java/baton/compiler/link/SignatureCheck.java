package baton.compiler.link;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_ENUM;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_INTERFACE;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_PROTECTED;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.IAND;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.PUTSTATIC;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.KotlinSignatures;
import baton.compiler.application.KotlinSignatures.Parameter;
import baton.compiler.application.Method;
import baton.compiler.application.MigrationMarks;
import baton.compiler.application.OptIns;
import baton.compiler.check.reach.CallTarget;
import baton.compiler.code.Instructions;
import baton.compiler.code.Names;
import baton.compiler.runs.Mentions;
import baton.compiler.runs.WaitingCode;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.objectweb.asm.ConstantDynamic;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;

/**
 * Finds what kept code uses, and the next version no longer declares as it did. The JVM would miss
 * much of that, such as another type argument or two parameters that have changed places, and the
 * code would then run on with wrong values.
 */
final class SignatureCheck {
  private final Hierarchy old;
  private final Application next;
  private final Hierarchy hierarchy;
  private final KeptHistory history;
  private final Set<String> broken = new TreeSet<>();

  private SignatureCheck(KeptVersion kept, Application next) {
    old = kept.old().hierarchy();
    history = kept.history();
    this.next = next;
    hierarchy = next.hierarchy();
  }

  /**
   * Each result is a name and what has become of it.
   *
   * @param code as it is in the next version once it is lowered, so without what no run can reach
   */
  static Set<String> run(WaitingCode code, KeptVersion kept, Application next) {
    SignatureCheck check = new SignatureCheck(kept, next);
    Set<String> classes = new Mentions(code.allMethods(), next.hierarchy()).classes();
    code.classes().forEach(type -> classes.addAll(type.interfaces));
    classes.forEach(name -> check.checkClass(name, classes, code.run().owner()));
    code.classes().forEach(check::checkImplements);
    for (Method method : code.allMethods()) {
      method.node().instructions.forEach(each -> check.checkUse(each, method.owner()));
    }
    caughtBy(code).forEach(check::checkCaught);
    check.checkAnswers(kept.old());
    return check.broken;
  }

  private void checkClass(String name, Set<String> used, ClassNode user) {
    if (!(old.find(name) instanceof ClassNode was)) {
      return;
    } else if (!(hierarchy.find(name) instanceof ClassNode now && hierarchy.isLoadable(name))) {
      broken.add("the class %s is gone".formatted(Names.simple(name)));
    } else if (((was.access ^ now.access) & ACC_INTERFACE) != 0
        || !canAccess(user, now, now.access & ACC_PUBLIC)
        || old.supertypes(name).stream()
            .anyMatch(each -> used.contains(each) && !hierarchy.isSubtype(name, each))) {
      broken.add(
          "the class %s has another kind, access or supertype".formatted(Names.simple(name)));
    }
  }

  /** The classes that the code's handlers name. */
  static Stream<String> caughtBy(WaitingCode code) {
    return code.allMethods().stream()
        .flatMap(method -> method.node().tryCatchBlocks.stream())
        .map(handler -> handler.type)
        .filter(Objects::nonNull);
  }

  /** Newer code throws the exception, and so the kept code need not name it. */
  private void checkCaught(String caught) {
    old.subtypes(caught).stream()
        .filter(type -> next.contains(type.name) && !hierarchy.isSubtype(type.name, caught))
        .forEach(
            type ->
                broken.add(
                    "it catches %s, which %s no longer extends"
                        .formatted(Names.simple(caught), Names.simple(type.name))));
  }

  private void checkImplements(ClassNode kept) {
    for (String supertype : hierarchy.supertypes(kept.name)) {
      if (next.find(supertype) instanceof ClassNode type) {
        type.methods.stream()
            .map(node -> new Method(type, node))
            .filter(method -> method.is(ACC_ABSTRACT))
            .filter(
                method ->
                    !(hierarchy.select(kept.name, method) instanceof Method body)
                        || body.is(ACC_ABSTRACT))
            .forEach(method -> broken.add("%s is new, and abstract".formatted(method)));
      }
    }
  }

  private void checkUse(AbstractInsnNode instruction, ClassNode user) {
    if (CallTarget.of(instruction) instanceof CallTarget call) {
      checkCall(call, user);
      checkOrdinals(call);
      if (instruction instanceof InvokeDynamicInsnNode lambda) {
        String implemented = Type.getReturnType(lambda.desc).getInternalName();
        checkCall(
            new CallTarget(INVOKEINTERFACE, implemented, lambda.name, lambda.bsmArgs[0].toString()),
            user);
      }
    } else if (instruction instanceof InvokeDynamicInsnNode choice
        && choice.bsm.getOwner().equals("java/lang/runtime/SwitchBootstraps")) {
      checkLabels(choice);
    } else if (instruction instanceof FieldInsnNode access
        && old.resolve(access) instanceof Field was) {
      boolean isWrite = access.getOpcode() == PUTFIELD || access.getOpcode() == PUTSTATIC;
      if (!(hierarchy.resolve(access) instanceof Field now
          && now.is(ACC_STATIC) == was.is(ACC_STATIC)
          && !(isWrite && now.is(ACC_FINAL))
          && Objects.equals(was.node().signature, now.node().signature)
          && keepsKotlinType(was.owner(), now.owner(), access.name, access.desc)
          && canAccess(user, now.owner(), now.node().access))) {
        broken.add("the field %s is gone, or is declared otherwise".formatted(was));
      }
    }
  }

  private void checkCall(CallTarget call, ClassNode user) {
    if (call.resolve(old) instanceof Method was
        && !(call.resolve(hierarchy) instanceof Method now && fits(was, now, call, user))) {
      String parameters =
          Stream.of(Type.getArgumentTypes(was.node().desc))
              .map(Names::simple)
              .collect(Collectors.joining(", "));
      broken.add("%s(%s) is gone, or has another signature".formatted(was, parameters));
    }
  }

  private boolean fits(Method was, Method now, CallTarget call, ClassNode user) {
    if (!next.contains(now.owner().name) || next.isDependency(now.owner())) {
      return true;
    }
    boolean isAbstract =
        now.isConstructor()
            ? !hierarchy.isSubtype(user.name, call.owner())
                && (now.owner().access & ACC_ABSTRACT) != 0
            : call.opcode() == INVOKESPECIAL && now.is(ACC_ABSTRACT);
    return now.isStatic() == was.isStatic()
        && !isAbstract
        && !isOnlyAMigration(now, was)
        && takesNullAsBefore(was, now)
        && !(now.isConstructor() && !now.owner().name.equals(call.owner()))
        && Objects.equals(was.node().signature, now.node().signature)
        && keepsPlaces(placesIn(was), placesIn(now))
        && history.keepsPlaces(was, now)
        && keepsKotlinType(was.owner(), now.owner(), call.name(), call.descriptor())
        && keepsDefaults(was, now)
        && canAccess(user, now.owner(), now.node().access);
  }

  /**
   * It often has the old constructor's signature, but takes fields. Only in a record or a data
   * class are those sure to be what the old constructor took.
   */
  private static boolean isOnlyAMigration(Method now, Method was) {
    List<String> fields =
        was.owner().fields.stream()
            .filter(field -> (field.access & ACC_STATIC) == 0)
            .map(field -> field.name)
            .toList();
    boolean isOfValue =
        was.owner().recordComponents != null
            || was.owner().methods.stream().anyMatch(each -> each.name.equals("copy$default"));
    return MigrationMarks.isOn(now.node())
        && !MigrationMarks.isOn(was.node())
        && !(isOfValue && placesIn(now).equals(fields));
  }

  private static boolean takesNullAsBefore(Method was, Method now) {
    List<Parameter> before = KotlinSignatures.parametersOf(was);
    List<Parameter> after = KotlinSignatures.parametersOf(now);
    return IntStream.range(0, Math.min(before.size(), after.size()))
        .noneMatch(i -> before.get(i).isNullable() && !after.get(i).isNullable());
  }

  /** A switch with patterns has the names of enum constants as text, which nothing renames. */
  private void checkLabels(InvokeDynamicInsnNode choice) {
    for (Object label : choice.bsmArgs) {
      if (choice.name.equals("enumSwitch") && label instanceof String name) {
        checkConstant(Type.getArgumentTypes(choice.desc)[0].getInternalName(), name);
      } else if (label instanceof ConstantDynamic constant
          && constant.getBootstrapMethodArgumentCount() == 3
          && constant.getBootstrapMethodArgument(1) instanceof ConstantDynamic type) {
        checkConstant(
            type.getBootstrapMethodArgument(1).toString().replace('.', '/'),
            constant.getBootstrapMethodArgument(2).toString());
      }
    }
  }

  private void checkConstant(String type, String name) {
    if (!(hierarchy.find(type) instanceof ClassNode now && constantsOf(now).contains(name))) {
      broken.add(
          "a switch names %s.%s, which is gone or renamed".formatted(Names.simple(type), name));
    }
  }

  /** A value class is passed as its bare value, so only the metadata shows it, or a null. */
  private static boolean keepsKotlinType(
      ClassNode was, ClassNode now, String name, String descriptor) {
    return !(KotlinSignatures.resultOf(was, name, descriptor).orElse(null)
                instanceof Parameter before
            && KotlinSignatures.resultOf(now, name, descriptor).orElse(null)
                instanceof Parameter after)
        || ((before.className().equals(after.className())
                || descriptor.endsWith(after.className() + ";"))
            && (before.isNullable() || !after.isNullable()));
  }

  /**
   * Kotlin fills in defaults in a synthetic twin, which tests a bit for each and calls the method.
   */
  private boolean keepsDefaults(Method was, Method now) {
    String name = was.node().name.replace("$default", "");
    if (!was.is(ACC_SYNTHETIC) || !(was.isConstructor() || !name.equals(was.node().name))) {
      return true;
    }
    Instructions.calls(was.node()).stream()
        .filter(call -> call.name.equals(name) && call.owner.equals(was.owner().name))
        .forEach(call -> checkCall(CallTarget.of(call), now.owner()));
    return bitsTestedBy(now).containsAll(bitsTestedBy(was));
  }

  private static List<Object> bitsTestedBy(Method method) {
    return Stream.of(method.node().instructions.toArray())
        .filter(instruction -> instruction.getOpcode() == IAND)
        .flatMap(and -> Instructions.literalOf(and.getPrevious()).stream())
        .toList();
  }

  /**
   * The names that a caller knows only by their places: parameters, or what Kotlin destructures.
   */
  static List<String> placesIn(Method method) {
    if (method.node().name.matches("component[0-9]+.*")) {
      return method.owner().fields.stream()
          .filter(field -> (field.access & ACC_STATIC) == 0)
          .map(field -> field.name)
          .toList();
    }
    return method.node().parameters != null
        ? method.node().parameters.stream().map(each -> String.valueOf(each.name)).toList()
        : method.parameters().stream().map(each -> each.name).toList();
  }

  /** A parameter may be renamed, but not to the name that another had. */
  private static boolean keepsPlaces(List<String> was, List<String> now) {
    return was.stream()
        .allMatch(name -> !now.contains(name) || now.indexOf(name) == was.indexOf(name));
  }

  /** javac may compile a switch on an enum to its constants' numbers. */
  private void checkOrdinals(CallTarget call) {
    if (call.name().equals("ordinal")
        && old.find(call.owner()) instanceof ClassNode was
        && hierarchy.find(call.owner()) instanceof ClassNode now
        && Collections.indexOfSubList(constantsOf(now), constantsOf(was)) != 0) {
      broken.add("the constants of %s have other numbers".formatted(Names.simple(was.name)));
    }
  }

  private static List<String> constantsOf(ClassNode type) {
    return type.fields.stream()
        .filter(field -> (field.access & ACC_ENUM) != 0)
        .map(field -> field.name)
        .toList();
  }

  /** Any effect may be pending, and the code that asked for it need not be among what is kept. */
  private void checkAnswers(Application earlier) {
    OptIns optIns = new OptIns(earlier);
    for (ClassNode was : optIns.implementing(OptIns.EFFECT)) {
      if (next.find(was.name) instanceof ClassNode now
          && hierarchy.isSubtype(now.name, OptIns.EFFECT)
          && !optIns.answerSignature(was).equals(new OptIns(next).answerSignature(now))) {
        broken.add("the effect %s has another type of answer".formatted(Names.simple(was.name)));
      }
    }
  }

  private boolean canAccess(ClassNode user, ClassNode owner, int access) {
    if ((access & ACC_PRIVATE) != 0) {
      return nestOf(user).equals(nestOf(owner));
    }
    return (access & ACC_PUBLIC) != 0
        || packageOf(user).equals(packageOf(owner))
        || ((access & ACC_PROTECTED) != 0 && hierarchy.isSubtype(user.name, owner.name));
  }

  private static String nestOf(ClassNode type) {
    return Objects.requireNonNullElse(type.nestHostClass, type.name);
  }

  private static String packageOf(ClassNode type) {
    return type.name.substring(0, type.name.lastIndexOf('/') + 1);
  }
}
