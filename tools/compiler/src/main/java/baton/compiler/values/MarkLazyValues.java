package baton.compiler.values;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.DUP2;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import baton.abi.FillsCache;
import baton.abi.Memoising;
import baton.abi.run.FieldCaches;
import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.LazyFill;
import baton.compiler.application.Method;
import baton.compiler.check.reach.CallTarget;
import baton.compiler.check.reach.CodeLocation;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.code.ReachingDefinitions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Finds the classes of dependencies that may be lazy values, such as Kotlin's {@code lazy} and a
 * memoising supplier, and marks their getters as {@link Memoising}. Statics may not change during
 * requests, so a lazy value in one is evaluated while the application loads. Any other method that
 * reads what the getter assigns could see that this happened early, and so is made to abort.
 */
public final class MarkLazyValues {
  private final Application application;
  private final Map<ClassNode, List<CodeLocation>> writes = new LinkedHashMap<>();
  private final Map<Field, List<CodeLocation>> reads = new HashMap<>();

  private MarkLazyValues(Application application) {
    this.application = application;
  }

  public static void run(Application application) {
    MarkLazyValues pass = new MarkLazyValues(application);
    application.methods().forEach(pass::noteAccesses);
    pass.writes.forEach(pass::markIfLazy);
  }

  private void noteAccesses(Method method) {
    for (FieldInsnNode access : Instructions.of(method.node(), FieldInsnNode.class)) {
      if (!(application.hierarchy().resolve(access) instanceof Field field)
          || !application.contains(field.owner().name)
          || !application.isDependency(field.owner())
          || field.is(ACC_SYNTHETIC)) {
        continue;
      }
      if (access.getOpcode() == GETFIELD) {
        reads.computeIfAbsent(field, _ -> new ArrayList<>()).add(new CodeLocation(method, access));
      } else if (access.getOpcode() == PUTFIELD && !method.isConstructor()) {
        writes
            .computeIfAbsent(field.owner(), _ -> new ArrayList<>())
            .add(new CodeLocation(method, access));
      }
    }
  }

  private void markIfLazy(ClassNode type, List<CodeLocation> assignments) {
    if (!type.superName.equals(Hierarchy.OBJECT)
        || application.hierarchy().isSubtype(type.name, "java/lang/Cloneable")
        || type.fields.stream().noneMatch(this::isSupplier)) {
      return;
    }
    Method writer = assignments.getFirst().method();
    Method getter = writer.is(ACC_PRIVATE) ? onlyCallerOf(writer) : writer;
    if (getter == null
        || !assignments.stream().allMatch(site -> site.method().equals(writer))
        || !isGetterOf(type, writer)
        || !isGetterOf(type, getter)) {
      return;
    }
    getter.node().visitAnnotation(Type.getDescriptor(Memoising.class), true);
    assignments.stream()
        .map(site -> application.hierarchy().resolve((FieldInsnNode) site.instruction()))
        .distinct()
        .flatMap(field -> reads.getOrDefault(field, List.of()).stream())
        .filter(
            read ->
                !(read.method().equals(writer) || read.method().equals(getter))
                    || !isThis(read.method(), read.instruction(), 0))
        .forEach(MarkLazyValues::guard);
    if (getter.equals(writer)
        && LazyFill.of(type) instanceof LazyFill fill
        && fill.writes().size() == assignments.size()
        && isThis(getter, fill.writes().getFirst(), 1)) {
      treatAsCache(type, fill);
    }
  }

  /**
   * Lets the getter run on a borrowed object and in a read. Its shape does not prove that it fills
   * only once, so it then calls itself again, which must change nothing and give the same value.
   */
  private static void treatAsCache(ClassNode type, LazyFill fill) {
    MethodNode getter = fill.getter();
    int number = type.name.hashCode();
    getter.visitAnnotation(Type.getDescriptor(FillsCache.class), true).visit("value", number);
    int inputs = Math.max(Instructions.freeSlot(getter), getter.maxLocals);
    int needsCheck = inputs + 2;
    Code start = new Code().call(FieldCaches.class, "inputs").store(Type.LONG_TYPE, inputs);
    getter.instructions.insert(start.push(0).store(Type.INT_TYPE, needsCheck).instructions());

    Code open = new Code().op(DUP2).push(number).load(Type.LONG_TYPE, inputs);
    open.call(FieldCaches.class, "beforeMemoising").store(Type.INT_TYPE, needsCheck);
    open.call(FieldCaches.class, "inputs").store(Type.LONG_TYPE, inputs);
    getter.instructions.insertBefore(fill.writes().getFirst(), open.instructions());
    getter.instructions.insert(
        fill.writes().getLast(), new Code().call(FieldCaches.class, "afterFilling").instructions());

    LabelNode done = new LabelNode();
    Code check = new Code().load(Type.INT_TYPE, needsCheck).jump(IFEQ, done);
    check.op(DUP).self().invoke(INVOKESPECIAL, type, getter.name, getter.desc);
    check.load(Type.LONG_TYPE, inputs).call(FieldCaches.class, "requireMemoised").add(done);
    getter.instructions.insertBefore(fill.exit(), check.instructions());
    getter.maxLocals = needsCheck + 1;
    getter.maxStack += 5;
  }

  /** Whether its type is an interface whose one abstract method takes nothing. */
  private boolean isSupplier(FieldNode field) {
    Hierarchy hierarchy = application.hierarchy();
    String name = Type.getType(field.desc).getInternalName();
    if ((field.access & ACC_STATIC) != 0
        || !field.desc.startsWith("L")
        || !hierarchy.isInterface(name)) {
      return false;
    }
    List<String> abstracts =
        hierarchy.supertypes(name).stream()
            .flatMap(each -> hierarchy.find(each).methods.stream())
            .filter(
                method ->
                    (method.access & ACC_ABSTRACT) != 0 && !method.name.matches("equals|toString"))
            .map(method -> method.name + method.desc)
            .distinct()
            .toList();
    return abstracts.size() == 1 && abstracts.getFirst().contains("()L");
  }

  private static boolean isGetterOf(ClassNode type, Method method) {
    return method.owner() == type
        && !method.isStatic()
        && method.node().desc.startsWith("()L")
        && Arrays.stream(method.node().instructions.toArray())
            .anyMatch(each -> !Instructions.jumpTargets(each).isEmpty());
  }

  private Method onlyCallerOf(Method callee) {
    List<Method> callers =
        application.methods().stream()
            .filter(
                method ->
                    Arrays.stream(method.node().instructions.toArray())
                        .anyMatch(
                            each ->
                                CallTarget.of(each) instanceof CallTarget call
                                    && call.owner().equals(callee.owner().name)
                                    && call.name().equals(callee.node().name)))
            .toList();
    return callers.size() == 1 ? callers.getFirst() : null;
  }

  private static boolean isThis(Method method, AbstractInsnNode access, int depth) {
    Set<AbstractInsnNode> loads = new ReachingDefinitions(method, false).ofOperand(access, depth);
    return loads.stream().allMatch(load -> load instanceof VarInsnNode local && local.var == 0);
  }

  private static void guard(CodeLocation read) {
    Code check = new Code().op(DUP).call(FieldCaches.class, "beforeReadingLazyState");
    read.method().node().instructions.insertBefore(read.instruction(), check.instructions());
    read.method().node().maxStack++;
  }
}
