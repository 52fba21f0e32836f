package baton.compiler.state;

import static org.objectweb.asm.Opcodes.AASTORE;
import static org.objectweb.asm.Opcodes.IASTORE;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.SASTORE;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.application.OriginInterpreter;
import baton.compiler.check.reach.CallTarget;
import baton.compiler.check.sharing.JdkEffect;
import baton.compiler.code.Instructions;
import baton.compiler.code.MethodFlow;
import baton.compiler.code.Types;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * The user's methods that the JDK or a library may call on an object that it is handed, such as its
 * {@code toString} or a stored lambda's body. Nearly any code leads to some, so only those count
 * that may change an object which they have not made.
 */
final class HandedCallbacks {
  /**
   * What one method does itself.
   *
   * @param callbacks of the objects that it hands over
   */
  private record Deeds(boolean changes, Set<Method> callees, Set<Method> callbacks) {}

  private static final Set<Integer> ALLOCATIONS =
      Set.of(Opcodes.NEW, Opcodes.NEWARRAY, Opcodes.ANEWARRAY);

  private final Application application;
  private final Hierarchy hierarchy;
  private final Map<Method, Deeds> deeds = new HashMap<>();
  private final Map<Method, Boolean> mayChange = new HashMap<>();
  private final Map<List<String>, List<Method>> callbacksByTypes = new HashMap<>();

  HandedCallbacks(Application application) {
    this.application = application;
    hierarchy = application.hierarchy();
  }

  /** Those that the methods may lead to, even by way of others that change nothing. */
  Stream<Method> thatChangeAfter(Collection<Method> methods) {
    return closure(methods, each -> Stream.concat(each.callees.stream(), each.callbacks.stream()))
        .stream()
        .flatMap(method -> deedsOf(method).callbacks.stream())
        .distinct()
        .filter(this::mayChange);
  }

  private boolean mayChange(Method callback) {
    return mayChange.computeIfAbsent(
        callback,
        _ ->
            closure(List.of(callback), each -> each.callees.stream()).stream()
                .anyMatch(method -> deedsOf(method).changes));
  }

  private Set<Method> closure(Collection<Method> start, Function<Deeds, Stream<Method>> edges) {
    Set<Method> reached = start.stream().filter(this::isOwn).collect(Collectors.toSet());
    for (Deque<Method> open = new ArrayDeque<>(reached); !open.isEmpty(); ) {
      edges.apply(deedsOf(open.remove())).filter(reached::add).forEach(open::add);
    }
    return reached;
  }

  private boolean isOwn(Method method) {
    String owner = method.owner().name;
    return application.contains(owner)
        && !application.isDependency(method.owner())
        && !owner.startsWith("baton/");
  }

  private Deeds deedsOf(Method method) {
    return deeds.computeIfAbsent(method, this::read);
  }

  private Deeds read(Method method) {
    Set<Method> callees = new HashSet<>();
    Set<Method> callbacks = new HashSet<>();
    if (method.node().instructions.size() == 0) {
      return new Deeds(false, callees, callbacks);
    }
    MethodFlow flow = new MethodFlow(method, hierarchy);
    for (AbstractInsnNode instruction : flow.instructions()) {
      List<Type> handed = handedBy(instruction);
      for (int depth = 0; depth < handed.size(); depth++) {
        Type declared = handed.reversed().get(depth);
        Type actual = flow.operand(instruction, depth).type();
        if (declared.getSort() == Type.OBJECT && actual.getSort() == Type.OBJECT) {
          callbacks.addAll(callbacksOf(actual.getInternalName(), declared.getInternalName()));
        }
      }
      if (instruction instanceof MethodInsnNode call) {
        for (Method target : hierarchy.targets(call).stream().filter(this::isOwn).toList()) {
          (CodeReach.isOfObject(target) ? callbacks : callees).add(target);
        }
      }
    }
    // A lambda that it has just made is a part of its own work.
    callbacks.stream()
        .filter(each -> callees.stream().anyMatch(made -> isFactoryOf(made, each.owner())))
        .toList()
        .forEach(callees::add);
    return new Deeds(changesOthers(method, flow), callees, callbacks);
  }

  private static boolean isFactoryOf(Method method, ClassNode lambda) {
    return method.owner() == lambda && method.isStatic() && lambda.name.contains("$$Lambda$");
  }

  /** The declared types of the last operands, if they leave the user's code. */
  private List<Type> handedBy(AbstractInsnNode instruction) {
    return switch (instruction) {
      case InvokeDynamicInsnNode site -> List.of(Type.getArgumentTypes(site.desc));
      case MethodInsnNode call
          when !(hierarchy.resolve(call) instanceof Method callee && isOwn(callee))
              && !call.owner.startsWith("baton/")
              && !call.name.matches("requireNonNull|checkNotNull.*") ->
          List.of(Type.getArgumentTypes(call.desc));
      default ->
          instruction.getOpcode() == AASTORE ? List.of(Type.getType(Object.class)) : List.of();
    };
  }

  /** Whoever takes an object as that type can call only what the type declares, or Object does. */
  private List<Method> callbacksOf(String actual, String declared) {
    return callbacksByTypes.computeIfAbsent(
        List.of(actual, declared),
        _ ->
            hierarchy.concreteSubtypes(actual).stream()
                .flatMap(type -> hierarchy.superclasses(type.name).stream())
                .distinct()
                .flatMap(type -> type.methods.stream().map(node -> new Method(type, node)))
                .filter(method -> isOwn(method) && hierarchy.isCallback(method))
                .filter(
                    method ->
                        CodeReach.isOfObject(method)
                            || method.node().name.equals("compareTo")
                            || hierarchy.resolveMethod(
                                    declared, method.node().name, method.node().desc)
                                != null)
                .toList());
  }

  private boolean changesOthers(Method method, MethodFlow flow) {
    List<AbstractInsnNode> changes = new ArrayList<>(flow.instructions());
    changes.removeIf(each -> depthOfChanged(each) < 0 || flow.before(each) == null);
    Frame<SourceValue>[] frames = changes.isEmpty() ? null : originsIn(method);
    return changes.stream()
        .filter(
            each -> !(method.isConstructor() && flow.operand(each, depthOfChanged(each)).isThis()))
        .anyMatch(
            each -> {
              Frame<SourceValue> frame = frames[flow.indexOf(each)];
              return frame.getStack(frame.getStackSize() - 1 - depthOfChanged(each)).insns.stream()
                  .anyMatch(origin -> !ALLOCATIONS.contains(origin.getOpcode()));
            });
  }

  /** How many operands lie above the one that the instruction changes, or -1. */
  private int depthOfChanged(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    if (instruction instanceof MethodInsnNode call) {
      int changed = JdkEffect.of(CallTarget.of(call), hierarchy).changedOperand();
      return changed < 0 ? -1 : Math.max(-1, Instructions.operandCount(call) - 1 - changed);
    }
    return opcode == PUTFIELD ? 1 : opcode >= IASTORE && opcode <= SASTORE ? 2 : -1;
  }

  /** A builder's method gives its receiver back, and a parameter comes from no allocation. */
  private Frame<SourceValue>[] originsIn(Method method) {
    OriginInterpreter origins =
        new OriginInterpreter() {
          @Override
          public SourceValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
            return new SourceValue(type.getSize(), new InsnNode(NOP));
          }

          @Override
          public SourceValue naryOperation(
              AbstractInsnNode instruction, List<? extends SourceValue> values) {
            return instruction instanceof MethodInsnNode call
                    && JdkEffect.of(CallTarget.of(call), hierarchy).returns()
                        == JdkEffect.Returns.VIEW
                    && !values.isEmpty()
                    && Types.isReference(Type.getReturnType(call.desc))
                ? values.getFirst()
                : super.naryOperation(instruction, values);
          }
        };
    try {
      return new Analyzer<>(origins).analyze(method.owner().name, method.node());
    } catch (AnalyzerException e) {
      throw new IllegalStateException("the code of " + method + " is not valid", e);
    }
  }
}
