package baton.compiler.values;

import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.application.Substitutes;
import baton.compiler.code.Instructions;
import baton.compiler.code.MethodFlow;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Turns an {@code AtomicReference}'s {@code compareAndSet} into a {@code set} where it cannot fail:
 * it expects what {@code get} gave, and nothing in between sets any such reference. That is the
 * usual loop, whose {@code ==} would abort on a value such as a {@code BigDecimal}.
 */
public final class SureCompareAndSets {
  private static final String ATOMIC = Substitutes.PACKAGE + "AtomicReference";

  private final Application application;
  private final Hierarchy hierarchy;

  /** The methods that may set an atomic reference. Null until that is needed. */
  private Set<Method> setters;

  private boolean jdkMayCallASetter;

  private SureCompareAndSets(Application application) {
    this.application = application;
    hierarchy = application.hierarchy();
  }

  /** Lambdas must have been lowered. */
  public static void run(Application application) {
    SureCompareAndSets pass = new SureCompareAndSets(application);
    application.methods().stream()
        .filter(method -> !method.owner().name.equals(ATOMIC))
        // These may assign the field that holds the reference, between the two calls.
        .filter(method -> !method.isConstructor() && !method.isStaticInitialiser())
        .forEach(pass::rewrite);
  }

  private void rewrite(Method method) {
    List<MethodInsnNode> calls =
        Instructions.calls(method.node()).stream()
            .filter(call -> is(call, "compareAndSet"))
            .toList();
    if (calls.isEmpty()) {
      return;
    }
    OperandSources sources = new OperandSources(method);
    MethodFlow flow = new MethodFlow(method, hierarchy);
    calls.stream()
        .filter(call -> isSure(call, sources, flow))
        .toList()
        .forEach(call -> call.name = "compareAndSet$sure");
  }

  private boolean isSure(MethodInsnNode call, OperandSources sources, MethodFlow flow) {
    Set<AbstractInsnNode> gets = sources.of(call, 1);
    return !gets.isEmpty()
        && gets.stream().allMatch(get -> is(get, "get") && haveOneReceiver(get, call, sources))
        && (gets.size() == 1 || alwaysGivesTheLatest(gets, sources, flow))
        && !maySetBetween(gets, call, flow);
  }

  /** Whether they all go straight to one variable, and no other keeps an earlier result. */
  private static boolean alwaysGivesTheLatest(
      Set<AbstractInsnNode> gets, OperandSources sources, MethodFlow flow) {
    List<VarInsnNode> stores =
        flow.instructions().stream()
            .filter(store -> store.getOpcode() == ASTORE)
            .filter(store -> !Collections.disjoint(sources.of(store, 0), gets))
            .map(VarInsnNode.class::cast)
            .toList();
    return stores.size() == gets.size()
        && stores.stream().allMatch(s -> s.var == stores.getFirst().var);
  }

  private boolean haveOneReceiver(
      AbstractInsnNode first, AbstractInsnNode second, OperandSources sources) {
    if (sources.of(first, 0).size() != 1 || sources.of(second, 0).size() != 1) {
      return false;
    }
    AbstractInsnNode left = sources.of(first, 0).iterator().next();
    AbstractInsnNode right = sources.of(second, 0).iterator().next();
    return left == right
        || (left instanceof FieldInsnNode one
            && right instanceof FieldInsnNode other
            && hierarchy.resolve(one) instanceof Field field
            && field.equals(hierarchy.resolve(other))
            && (one.getOpcode() == GETSTATIC
                || (one.getOpcode() == GETFIELD
                    && isAssignedOnlyByConstructors(field)
                    && haveOneReceiver(one, other, sources))));
  }

  private boolean isAssignedOnlyByConstructors(Field field) {
    return application.methods().stream()
        .filter(method -> !method.isConstructor())
        .flatMap(method -> Instructions.of(method.node(), FieldInsnNode.class).stream())
        .filter(write -> write.getOpcode() == PUTFIELD && write.name.equals(field.node().name))
        .noneMatch(write -> field.equals(hierarchy.resolve(write)));
  }

  private boolean maySetBetween(Set<AbstractInsnNode> gets, MethodInsnNode call, MethodFlow flow) {
    Set<AbstractInsnNode> seen = new HashSet<>(gets);
    ArrayDeque<AbstractInsnNode> pending = new ArrayDeque<>(predecessorsOf(call, flow));
    while (!pending.isEmpty()) {
      AbstractInsnNode at = pending.pop();
      if (seen.add(at)) {
        if (maySet(at)) {
          return true;
        }
        pending.addAll(predecessorsOf(at, flow));
      }
    }
    return false;
  }

  private static List<AbstractInsnNode> predecessorsOf(AbstractInsnNode at, MethodFlow flow) {
    int index = flow.indexOf(at);
    return flow.instructions().stream()
        .filter(
            each ->
                flow.successors(flow.indexOf(each)).contains(index)
                    || flow.handlers(flow.indexOf(each)).contains(index))
        .toList();
  }

  private boolean maySet(AbstractInsnNode instruction) {
    if (setters == null) {
      findSetters();
    }
    if (!(instruction instanceof MethodInsnNode call)) {
      // A record's generated methods call those of its components.
      return jdkMayCallASetter && instruction instanceof InvokeDynamicInsnNode;
    }
    return hierarchy.targets(call).stream().anyMatch(setters::contains)
        || (jdkMayCallASetter
            && !(hierarchy.resolve(call) instanceof Method own
                && application.contains(own.owner().name))
            && !call.owner.matches("java/math/.*|java/lang/Math"));
  }

  private void findSetters() {
    setters = new HashSet<>();
    for (Method method : application.methods()) {
      if (method.owner().name.equals(ATOMIC)
          && !method.node().name.matches("<init>|get|toString")) {
        setters.add(method);
      }
    }
    for (int known = 0; known < setters.size(); ) {
      known = setters.size();
      jdkMayCallASetter = setters.stream().anyMatch(hierarchy::isCallback);
      application.methods().stream()
          .filter(method -> Stream.of(method.node().instructions.toArray()).anyMatch(this::maySet))
          .toList()
          .forEach(setters::add);
    }
  }

  private boolean is(AbstractInsnNode instruction, String name) {
    return instruction instanceof MethodInsnNode call
        && call.name.equals(name)
        && hierarchy.resolve(call) instanceof Method method
        && method.owner().name.equals(ATOMIC);
  }
}
