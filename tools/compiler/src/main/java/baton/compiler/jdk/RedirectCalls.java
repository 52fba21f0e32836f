package baton.compiler.jdk;

import static org.objectweb.asm.Opcodes.*;
import static org.objectweb.asm.Opcodes.AASTORE;
import static org.objectweb.asm.Opcodes.ANEWARRAY;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.DUP2;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.POP;

import baton.abi.Replaces;
import baton.abi.jar.Loading;
import baton.abi.jdk.Buffers;
import baton.abi.jdk.Collecting;
import baton.abi.jdk.Composing;
import baton.abi.jdk.Defaults;
import baton.abi.jdk.Exceptions;
import baton.abi.jdk.Factories;
import baton.abi.jdk.IdentityMethods;
import baton.abi.jdk.RawBits;
import baton.abi.jdk.Repeatable;
import baton.abi.util.Equality;
import baton.abi.util.Hashes;
import baton.abi.util.Identity;
import baton.abi.util.Views;
import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.code.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/** Sends calls of single JDK methods to their replacements, which {@link Replaces} marks. */
public final class RedirectCalls {
  private record Replacement(String jdkOwner, String owner, String name, String descriptor) {}

  private static final Map<String, List<Replacement>> BY_JDK_NAME = findReplacements();

  private final Application application;
  private final Hierarchy hierarchy;

  private RedirectCalls(Application application) {
    this.application = application;
    hierarchy = application.hierarchy();
  }

  public static void run(Application application) {
    RedirectCalls pass = new RedirectCalls(application);
    for (Method method : application.methods()) {
      int firstSlot = Instructions.freeSlot(method.node());
      Instructions.calls(method.node())
          .forEach(call -> pass.redirect(method.node(), call, firstSlot));
      for (FieldInsnNode read : Instructions.of(method.node(), FieldInsnNode.class)) {
        if (read.name.equals("SHORT_IDS") && read.owner.startsWith("java/time/")) {
          Code sort = new Code().call(Repeatable.class, "sortedByKey");
          method.node().instructions.insert(read, sort.instructions());
        }
      }
    }
  }

  private void redirect(MethodNode method, MethodInsnNode call, int firstSlot) {
    if (call.owner.equals("java/lang/Math")) {
      boolean isStrictToo =
          hierarchy.resolveMethod("java/lang/StrictMath", call.name, call.desc) != null;
      // Only these may vary, and the rest are faster left as they are.
      boolean mayVary = call.desc.endsWith("D") || call.name.equals("copySign");
      call.owner = isStrictToo && mayVary ? "java/lang/StrictMath" : call.owner;
    } else if (call.name.equals("of") && call.owner.matches("java/util/(Set|Map)")) {
      Instructions.replace(method, call, gather(call, firstSlot));
    } else if (call.getOpcode() == INVOKESPECIAL && !isFinalHashOfTheJdk(call)) {
      redirectSuperCall(method, call);
    } else if (call.name.equals("onClose") && call.owner.startsWith("java/util/stream/")) {
      Code wrap = new Code().call(Exceptions.class, "closeHandler");
      method.instructions.insertBefore(call, wrap.instructions());
    } else {
      BY_JDK_NAME.getOrDefault(call.name, List.of()).stream()
          .filter(replacement -> fits(call, replacement))
          .findFirst()
          .ifPresent(each -> method.instructions.set(call, callOf(each)));
    }
  }

  /** An enum's is. Nothing overrides it, so a call with {@code super} is like any other. */
  private boolean isFinalHashOfTheJdk(MethodInsnNode call) {
    return call.name.equals("hashCode")
        && hierarchy.resolve(call) instanceof Method declared
        && declared.is(ACC_FINAL)
        && declared.owner().name.startsWith("java/");
  }

  private void redirectSuperCall(MethodNode method, MethodInsnNode call) {
    Method declared = hierarchy.resolve(call);
    if (declared != null && changesAnException(declared)) {
      Code check = new Code().op(DUP2, POP).call(Exceptions.class, "requireOwn").op(POP);
      method.instructions.insertBefore(call, check.instructions());
    } else if (declared == null || !Hierarchy.hasMethodsOfObject(declared.owner().name)) {
      return;
    } else if (call.name.equals("equals")) {
      Instructions.replace(method, call, new Code().call(Identity.class, "same"));
    } else if (call.name.equals("hashCode")) {
      Instructions.replace(method, call, new Code().op(POP, ICONST_0));
    }
  }

  private static boolean changesAnException(Method method) {
    return method.owner().name.equals("java/lang/Throwable")
        && method.node().name.matches("initCause|addSuppressed");
  }

  private boolean fits(MethodInsnNode call, Replacement replacement) {
    Type[] given = Type.getArgumentTypes(call.desc);
    Type[] wanted = Type.getArgumentTypes(replacement.descriptor);
    if (call.getOpcode() == INVOKESTATIC) {
      return call.owner.equals(replacement.jdkOwner) && Arrays.equals(given, wanted);
    }
    Type receiver = Type.getObjectType(replacement.jdkOwner);
    if (!Arrays.equals(Types.prepend(receiver, given), wanted)
        || !hierarchy.isSubtype(call.owner, replacement.jdkOwner)) {
      return false;
    } else if (replacement.jdkOwner.equals(Hierarchy.OBJECT)) {
      // These replacements call the receiver's own method wherever that is safe.
      return !call.owner.equals("java/lang/String");
    }
    return Type.getReturnType(call.desc).equals(Type.getReturnType(replacement.descriptor))
        && hierarchy.targets(call).isEmpty();
  }

  /** Puts the arguments of {@code Set.of} or {@code Map.of} in one array. */
  private static Code gather(MethodInsnNode call, int firstSlot) {
    Type[] parameters = Type.getArgumentTypes(call.desc);
    Code code = new Code();
    if (!call.desc.startsWith("([")) {
      code.storeAll(parameters, firstSlot).push(parameters.length);
      code.add(new TypeInsnNode(ANEWARRAY, Hierarchy.OBJECT));
      for (int i = 0; i < parameters.length; i++) {
        code.op(DUP).push(i).load(Code.OBJECT, firstSlot + i).op(AASTORE);
      }
    }
    return code.call(Factories.class, call.owner.endsWith("Set") ? "setOf" : "mapOf");
  }

  private static MethodInsnNode callOf(Replacement replacement) {
    return new MethodInsnNode(
        INVOKESTATIC, replacement.owner, replacement.name, replacement.descriptor);
  }

  private static Map<String, List<Replacement>> findReplacements() {
    Map<String, List<Replacement>> found = new HashMap<>();
    Stream.of(
            Hashes.class,
            Buffers.class,
            IdentityMethods.class,
            Equality.class,
            Factories.class,
            Collecting.class,
            Composing.class,
            Defaults.class,
            RawBits.class,
            Repeatable.class,
            Exceptions.class,
            Views.class,
            Loading.class)
        .flatMap(type -> Arrays.stream(type.getMethods()))
        .filter(method -> method.isAnnotationPresent(Replaces.class))
        .sorted(Comparator.comparing(Object::toString))
        .forEach(
            method -> {
              Replaces replaces = method.getAnnotation(Replaces.class);
              String jdkName = replaces.name().isEmpty() ? method.getName() : replaces.name();
              found
                  .computeIfAbsent(jdkName, _ -> new ArrayList<>())
                  .add(
                      new Replacement(
                          Type.getInternalName(replaces.value()),
                          Type.getInternalName(method.getDeclaringClass()),
                          method.getName(),
                          Type.getMethodDescriptor(method)));
            });
    return found;
  }
}
