package baton.compiler.runs;

import baton.abi.CompiledWait;
import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.application.OptIns;
import baton.compiler.application.ValueClasses;
import baton.compiler.code.Names;
import baton.compiler.code.ReachingDefinitions;
import baton.compiler.runs.WaitingMethod.Call;
import baton.compiler.runs.WaitingMethod.Site;
import baton.compiler.runs.WaitingMethod.Variable;
import baton.compiler.runs.WaitingMethod.Wait;
import baton.review.upgrade.InferredType;
import java.lang.classfile.Signature;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.LocalVariableNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * The types that one concrete class of runs stores at its waits, where the class files do not give
 * them. Java's may be type variables. Kotlin writes neither type arguments nor value classes.
 */
final class VariableTypes {
  private static final Map<Type, String> UNSIGNED =
      Map.of(
          Type.BYTE_TYPE,
          "kotlin.UByte",
          Type.SHORT_TYPE,
          "kotlin.UShort",
          Type.INT_TYPE,
          "kotlin.UInt",
          Type.LONG_TYPE,
          "kotlin.ULong");

  private final Hierarchy hierarchy;
  private final ValueClasses valueClasses;
  private final Map<Wait, Map<LocalVariableNode, InferredType>> variables = new IdentityHashMap<>();
  private final Map<Wait, InferredType> answers = new IdentityHashMap<>();
  private final Map<Wait, List<String>> effects = new IdentityHashMap<>();

  /** Knows of no wait. */
  VariableTypes(Application application) {
    hierarchy = application.hierarchy();
    valueClasses = new ValueClasses(application::find);
  }

  /** The methods must not have been rewritten yet. */
  VariableTypes(Application application, WaitingMethod run, String concrete) {
    this(application);
    add(run, TypeInference.of(run.method(), concrete, hierarchy), Map.of());
  }

  /** By the names of the wait's fields. */
  Map<String, InferredType> at(WaitLayout layout) {
    Map<String, InferredType> types = new HashMap<>();
    for (Variable variable : layout.variables()) {
      InferredType type =
          variable.fieldName().equals(CompiledWait.ANSWER_FIELD)
              ? answers.get(layout.point())
              : variables.get(layout.point()).get(variable.node());
      if (type != null) {
        types.put(variable.fieldName(), type);
      }
    }
    if (!effects.get(layout.point()).isEmpty()) {
      types.put(
          InferredType.EFFECTS, new InferredType(effects.get(layout.point()), true, List.of()));
    }
    return types;
  }

  /** The classes of the effects whose answers the waiting method holds there. */
  private List<String> effectsAskedAt(Wait wait, TypeInference inference) {
    MethodInsnNode call = wait.site().call();
    Set<AbstractInsnNode> held = new HashSet<>(inference.origins.ofOperand(call, 0));
    wait.site()
        .variables()
        .forEach(each -> held.addAll(inference.origins.ofLocal(call, each.node().index)));
    return inference.inOrder(held).stream()
        .filter(
            maker ->
                maker instanceof MethodInsnNode ask
                    && ask.name.equals("ask")
                    && hierarchy.resolve(ask) instanceof Method callee
                    && callee.owner().name.equals(OptIns.RUN))
        .map(ask -> Names.binary(inference.operand(ask, 0).name()))
        .distinct()
        .toList();
  }

  private void add(
      WaitingMethod method,
      TypeInference inference,
      Map<LocalVariableNode, InferredType> ofCallers) {
    for (Wait wait : method.waits()) {
      effects.put(wait, effectsAskedAt(wait, inference));
      variables.put(wait, with(ofCallers, method.method(), wait.site(), inference));
      if (wait.kind() == WaitKind.ANSWER) {
        answers.put(
            wait, describe(inference.operand(wait.site().call(), 0).as(OptIns.ANSWER, hierarchy)));
      }
    }
    for (Call call : method.calls()) {
      add(
          call.callee(),
          inference.into(call.site().call(), call.callee().method()),
          with(ofCallers, method.method(), call.site(), inference));
    }
  }

  private Map<LocalVariableNode, InferredType> with(
      Map<LocalVariableNode, InferredType> ofCallers,
      Method method,
      Site site,
      TypeInference inference) {
    Map<LocalVariableNode, InferredType> types = new HashMap<>(ofCallers);
    for (Variable each : site.variables()) {
      LocalVariableNode variable = each.node();
      if (variable.signature != null) {
        types.put(
            variable,
            describe(inference.resolve(AppliedType.of(Signature.parseFrom(variable.signature)))));
      } else if (ValueClasses.isKotlin(method.owner())) {
        InferredType type = inKotlin(variable, method, site.call(), inference);
        types.put(
            variable,
            Type.getType(variable.desc).getSort() < Type.ARRAY
                ? type
                : new VariableTraits(variable, method, site.call(), inference.origins, valueClasses)
                    .addedTo(type));
      }
    }
    return types;
  }

  /** Of the value that the variable has at that instruction. */
  InferredType inKotlin(
      LocalVariableNode variable, Method method, AbstractInsnNode site, TypeInference inference) {
    Type erased = Type.getType(variable.desc);
    Set<AbstractInsnNode> makers = makersOf(variable, method, site, inference);
    String name = erased.getSort() == Type.ARRAY ? AppliedType.ARRAY : erased.getInternalName();
    boolean isUnsigned =
        makers.stream()
            .map(valueClasses::unboxedBy)
            .filter(Objects::nonNull)
            .map(Names::binary)
            .anyMatch(UNSIGNED::containsValue);
    List<String> unboxed =
        makers.stream()
            .filter(maker -> maker.getOpcode() != Opcodes.ACONST_NULL)
            .filter(maker -> !(isUnsigned && isLiteral(maker)))
            .map(
                maker ->
                    inference.slotOfParameter(maker) instanceof Integer slot
                        ? valueClasses.unboxedIn(method, slot)
                        : valueClasses.unboxedBy(maker))
            .distinct()
            .toList();
    if (unboxed.size() == 1
        && unboxed.getFirst() instanceof String valueClass
        && !valueClass.equals(name)) {
      // Reading a value class's property compiles to nothing, so only a use can show that the
      // variable holds more than the bare value. The standard library's have no public one.
      return valueClass.startsWith("kotlin/")
              || inference.origins.parameters().containsKey(variable.index)
              || isUsedAs(valueClass, variable, method)
          ? new InferredType(List.of(Names.binary(valueClass)), true, List.of())
          : plainOr(Names.binary(valueClass));
    } else if (name.equals(Hierarchy.OBJECT) && inference.hasVariables()) {
      return describe(inference.madeBy(makers).ofAValue());
    } else if (name.equals(AppliedType.ARRAY)
        || AppliedType.inside(name, hierarchy).hasVariables()) {
      return describe(
          inference.inOrder(makers).stream()
              .map(maker -> inference.madeAs(name, maker))
              .reduce(AppliedType.OPEN, AppliedType::or));
    }
    return unboxed.size() == 1 ? plain(erased, makers) : describe(AppliedType.OPEN);
  }

  /** Whether the variable, or one that it is copied to, may be passed as that value class. */
  private boolean isUsedAs(String valueClass, LocalVariableNode variable, Method method) {
    ReachingDefinitions loads = ReachingDefinitions.throughTheStack(method);
    Set<Integer> slots = new HashSet<>(Set.of(variable.index));
    Set<AbstractInsnNode> reads = new HashSet<>();
    boolean isInScope = true;
    for (AbstractInsnNode each = variable.start; each != null; each = each.getNext()) {
      isInScope &= each != variable.end;
      AbstractInsnNode use = each;
      IntPredicate isRead = depth -> !Collections.disjoint(reads, loads.ofOperand(use, depth));
      if (use instanceof VarInsnNode access) {
        if (access.getOpcode() < Opcodes.ISTORE && slots.contains(access.var)) {
          reads.add(access);
        } else if (access.getOpcode() >= Opcodes.ISTORE && isRead.test(0)) {
          slots.add(access.var);
        } else if (access.var != variable.index || !isInScope) {
          slots.remove(access.var);
        }
      } else if (valueClasses.operandsOfClass(valueClass, use, method).anyMatch(isRead)) {
        return true;
      }
    }
    return false;
  }

  private static InferredType plainOr(String valueClass) {
    return new InferredType(List.of(InferredType.PLAIN, valueClass), false, List.of());
  }

  /** The JVM's type says the rest. A literal looks the same whether or not it is unsigned. */
  private InferredType plain(Type erased, Set<AbstractInsnNode> makers) {
    if (UNSIGNED.containsKey(erased) && makers.stream().allMatch(VariableTypes::isLiteral)) {
      return plainOr(UNSIGNED.get(erased));
    }
    return new InferredType(
        Stream.concat(Stream.of(InferredType.PLAIN), namesOf(erased.getInternalName()))
            .distinct()
            .toList(),
        true,
        List.of());
  }

  private static boolean isLiteral(AbstractInsnNode maker) {
    return maker.getOpcode() > Opcodes.ACONST_NULL && maker.getOpcode() <= Opcodes.LDC;
  }

  /**
   * A number is not followed through variables, so its makers are found at the variable's stores.
   */
  private static Set<AbstractInsnNode> makersOf(
      LocalVariableNode variable, Method method, AbstractInsnNode site, TypeInference inference) {
    if (Type.getType(variable.desc).getSort() >= Type.ARRAY) {
      return inference.origins.ofLocal(site, variable.index);
    }
    List<AbstractInsnNode> makers =
        new ArrayList<>(inference.origins.ofLocal(site, variable.index));
    boolean isInScope = false;
    for (AbstractInsnNode each = method.node().instructions.getFirst();
        each != variable.end;
        each = each.getNext()) {
      isInScope |= each == variable.start;
      if (each instanceof VarInsnNode store
          && store.var == variable.index
          && store.getOpcode() >= Opcodes.ISTORE) {
        if (!isInScope) {
          makers.clear();
        }
        makers.addAll(inference.origins.ofOperand(store, 0));
      }
    }
    return Set.copyOf(makers);
  }

  private Stream<String> namesOf(String name) {
    boolean isArray = name.equals(AppliedType.ARRAY);
    if (!isArray && hierarchy.find(name) == null) {
      return Stream.empty();
    }
    return Stream.concat(
            Stream.of(name, InferredType.PLAIN, Hierarchy.OBJECT),
            isArray ? Stream.empty() : hierarchy.supertypes(name).stream().sorted())
        .distinct()
        .map(Names::binary);
  }

  private InferredType describe(AppliedType type) {
    return new InferredType(
        namesOf(type.name()).toList(),
        type.isDeclared(),
        type.arguments().stream().map(this::describe).toList());
  }
}
