package baton.compiler.meter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.V17;

import baton.compiler.application.Application;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Modifier;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** A pattern in costs.txt matches overloads that nobody thought of, so this calls them all. */
class CostTableTest {
  static List<String> typesInTheTable() throws Exception {
    try (var table = Meters.class.getResourceAsStream("costs.txt")) {
      List<String> types =
          new ArrayList<>(
              List.of(
                  "java/util/stream/Stream", "java/util/stream/IntStream", "java/util/TreeMap"));
      new String(table.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith("["))
          .forEach(line -> types.addAll(List.of(line.replaceAll("[\\[\\]]", "").split(" "))));
      // Its lines are for methods that only its subtypes have, and those of Enum say "free".
      types.removeAll(List.of("java/util/stream/BaseStream", "java/lang/Enum"));
      return types.stream().filter(type -> !type.contains("*")).distinct().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("typesInTheTable")
  void everyMeteredCallVerifiesAndLinks(String type) throws Exception {
    Application application =
        new Application(List.of(callerOfAll(Class.forName(type.replace('/', '.')))), Map.of());
    Meters.insert(application);

    ClassNode metered = application.classes().getFirst();
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    metered.accept(writer);
    MethodHandles.lookup().defineHiddenClass(writer.toByteArray(), true);
    int charges = 0;
    for (MethodNode method : metered.methods) {
      for (AbstractInsnNode instruction : method.instructions) {
        if (instruction instanceof MethodInsnNode call && call.owner.startsWith(Charge.PACKAGE)) {
          MethodType signature = MethodType.fromMethodDescriptorString(call.desc, loader());
          Class<?> owner = Class.forName(call.owner.replace('/', '.'));
          MethodHandles.publicLookup().findStatic(owner, call.name, signature);
          charges++;
        }
      }
    }
    assertThat(charges).isPositive();
  }

  private static ClassLoader loader() {
    return CostTableTest.class.getClassLoader();
  }

  private static byte[] callerOfAll(Class<?> type) {
    ClassWriter caller = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    caller.visit(V17, ACC_PUBLIC, "baton/compiler/meter/Caller", null, "java/lang/Object", null);
    List<Executable> members = new ArrayList<>(List.of(type.getMethods()));
    members.addAll(List.of(type.getConstructors()));
    for (int index = 0; index < members.size(); index++) {
      addCall(caller, "call" + index, type, members.get(index));
    }
    return caller.toByteArray();
  }

  private static void addCall(ClassWriter caller, String name, Class<?> type, Executable member) {
    Type owner = Type.getType(type);
    Method callee =
        member instanceof Constructor<?> constructor
            ? Method.getMethod(constructor)
            : Method.getMethod((java.lang.reflect.Method) member);
    int opcode = opcodeFor(type, member);
    List<Type> parameters = new ArrayList<>(List.of(callee.getArgumentTypes()));
    if (opcode == Opcodes.INVOKEVIRTUAL || opcode == Opcodes.INVOKEINTERFACE) {
      parameters.addFirst(owner);
    }
    Method own = new Method(name, callee.getReturnType(), parameters.toArray(Type[]::new));
    GeneratorAdapter code = new GeneratorAdapter(ACC_STATIC, own, null, null, caller);
    if (opcode == Opcodes.INVOKESPECIAL) {
      code.newInstance(owner);
    }
    code.loadArgs();
    code.visitMethodInsn(
        opcode,
        owner.getInternalName(),
        callee.getName(),
        callee.getDescriptor(),
        type.isInterface());
    code.returnValue();
    code.endMethod();
  }

  private static int opcodeFor(Class<?> type, Executable member) {
    if (member instanceof Constructor) {
      return Opcodes.INVOKESPECIAL;
    }
    if (Modifier.isStatic(member.getModifiers())) {
      return Opcodes.INVOKESTATIC;
    }
    return type.isInterface() ? Opcodes.INVOKEINTERFACE : Opcodes.INVOKEVIRTUAL;
  }
}
