package baton.compiler.values;

import static org.objectweb.asm.Opcodes.*;

import baton.compiler.application.Application;
import baton.compiler.application.CacheFields;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.check.reach.CallTarget;
import baton.compiler.check.sharing.JdkEffect;
import baton.compiler.check.sharing.JdkEffect.Returns;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Finds where code assigns each field, and where it reads or changes the <em>contents</em> of the
 * collection, array or library object that the field refers to. Whatever such an object holds or
 * hands out counts as a part of it. Fields that may refer to one object share their changes.
 */
final class FieldChanges {
  /** {@code isOnNewObject} says that the same method has made the object that it assigns to. */
  record Change(
      Method method,
      AbstractInsnNode at,
      Field field,
      boolean isAssignment,
      boolean isOnNewObject) {}

  /** The JDK's methods that do not look at what their operands hold. */
  private static final Pattern MAKES_A_VIEW =
      Pattern.compile(
          "(unmodifiable|synchronized|descending|sequenced|navigable|head|tail)\\w+|comparator"
              + "|keySet|values|entrySet|reversed|subMap|subSet|asList|requireNonNull|getClass");

  /** The calls that fill a collection which a lambda supplies. It need not be a new one. */
  private static final Set<String> COLLECTS =
      Set.of("collect", "toCollection", "toMap", "groupingBy");

  /**
   * Where a value may come from: a {@link Field}, a parameter's number, or the instruction that
   * made it.
   */
  private static final class Origins extends HashSet<Object> {}

  /** One method, and what is known so far of what it does to values. */
  private static final class Flow {
    final Method method;
    final OperandSources sources;
    final Origins changed = new Origins();
    final Origins read = new Origins();
    final Origins returned = new Origins();

    /** The fields in which each parameter may end up. */
    final Map<Integer, Set<Object>> keptIn = new HashMap<>();

    Flow(Method method) {
      this.method = method;
      sources = new OperandSources(method);
    }

    int size() {
      return changed.size()
          + read.size()
          + returned.size()
          + keptIn.values().stream().mapToInt(Set::size).sum();
    }
  }

  /** What is known of a call without looking at its operands. */
  private record Callees(JdkEffect effect, List<Flow> flows, boolean isTheJdks) {}

  private final Application application;
  private final Hierarchy hierarchy;
  private final Map<Method, Flow> flows = new HashMap<>();
  private final Map<CallTarget, Callees> callees = new HashMap<>();
  private final Map<FieldNode, Boolean> isLazy = new HashMap<>();
  private final Map<Field, List<Change>> changes = new HashMap<>();

  /** The origins that may be the same object as each one, or a part of it. */
  private final Map<Object, Set<Object>> aliases = new HashMap<>();

  FieldChanges(Application application) {
    this.application = application;
    hierarchy = application.hierarchy();
    application.methods().forEach(method -> flows.put(method, new Flow(method)));
    int known;
    do {
      known = countKnown();
      flows.values().forEach(this::follow);
    } while (countKnown() > known);
    flows.values().forEach(this::noteChanges);
  }

  List<Change> to(Field field) {
    List<Change> all = new ArrayList<>(changes.getOrDefault(field, List.of()));
    for (Object alias : aliases.getOrDefault(field, Set.of())) {
      if (alias instanceof Field other
          && !other.equals(field)
          && !application.isDependency(other.owner())) {
        changes.getOrDefault(other, List.of()).stream()
            .filter(change -> !change.isAssignment)
            .forEach(all::add);
      }
    }
    return all;
  }

  /** The bodies of the user's lambdas that the field may hold. */
  List<Method> lambdasIn(Field field) {
    return aliases.getOrDefault(field, Set.of()).stream()
        .map(alias -> alias instanceof InvokeDynamicInsnNode lambda ? CallTarget.of(lambda) : null)
        .filter(Objects::nonNull)
        .flatMap(body -> body.targets(hierarchy).stream())
        .toList();
  }

  boolean readsContents(Method method, Field field) {
    return flows.get(method).read.contains(field);
  }

  /**
   * The methods that a call may run, if all its changes are made by the user's own. Otherwise none.
   */
  List<Method> ownCalleesOf(Method caller, MethodInsnNode call) {
    Callees called = calleesOf(CallTarget.of(call));
    boolean areOwn =
        !called.isTheJdks
            && called.flows.stream().allMatch(this::isOwn)
            && IntStream.range(0, OperandSources.operandCount(call))
                .mapToObj(operand -> flows.get(caller).sources.of(call, operand))
                .noneMatch(sources -> sources.stream().anyMatch(this::changesItsArgument));
    return areOwn ? called.flows.stream().map(flow -> flow.method).toList() : List.of();
  }

  /** The instructions by which a method changes the contents of its parameters. */
  List<AbstractInsnNode> toParametersOf(Method method) {
    return Stream.of(method.node().instructions.toArray())
        .filter(at -> changedAt(flows.get(method), at).stream().anyMatch(Integer.class::isInstance))
        .toList();
  }

  private int countKnown() {
    return flows.values().stream().mapToInt(Flow::size).sum();
  }

  private void follow(Flow flow) {
    for (AbstractInsnNode at : flow.method.node().instructions) {
      if (at.getOpcode() == ARETURN) {
        flow.returned.addAll(originsOf(flow, at, 0, false));
      }
      flow.changed.addAll(changedAt(flow, at));
      for (int operand : readOperands(at)) {
        flow.read.addAll(originsOf(flow, at, operand, false));
      }
      forEachStore(flow, at, (operand, holders) -> keep(flow, at, operand, holders));
    }
  }

  /** Of a lambda or a method reference, the operands are what it captures. */
  private Origins changedAt(Flow flow, AbstractInsnNode at) {
    Origins changed = new Origins();
    if (CallTarget.of(at) instanceof CallTarget call) {
      int count = OperandSources.operandCount(at);
      for (int operand = 0; operand < count; operand++) {
        if (changes(call, operand)) {
          changed.addAll(originsOf(flow, at, operand, false));
        }
        // A lambda may be handed what the first operand holds.
        if (flow.sources.of(at, operand).stream().anyMatch(this::changesItsArgument)) {
          changed.addAll(originsOf(flow, at, 0, true));
        }
        if (COLLECTS.contains(call.name()) && call.owner().startsWith("java/util/stream/")) {
          traceLambda(flow, at, operand, "Supplier", changed, new HashSet<>());
        }
      }
    } else if ((at.getOpcode() >= IASTORE && at.getOpcode() <= SASTORE)
        || (at.getOpcode() == PUTFIELD && isStateOfLibrary(at))) {
      changed.addAll(originsOf(flow, at, 0, false));
    }
    return changed;
  }

  /** Where the result may come from, if the operand is a lambda of that type, written here. */
  private void traceLambda(
      Flow flow,
      AbstractInsnNode user,
      int operand,
      String type,
      Origins into,
      Set<List<Object>> seen) {
    for (AbstractInsnNode source : flow.sources.of(user, operand)) {
      if (isOwn(flow)
          && source instanceof InvokeDynamicInsnNode lambda
          && lambda.desc.endsWith(")Ljava/util/function/" + type + ";")
          && CallTarget.of(lambda) instanceof CallTarget body) {
        for (Flow callee : calleesOf(body).flows) {
          for (Object origin : List.copyOf(callee.returned)) {
            if (origin instanceof Integer captured
                && captured < OperandSources.operandCount(lambda)) {
              trace(flow, lambda, captured, false, into, seen);
            } else if (origin instanceof Field && isOwn(callee)) {
              into.add(origin);
            }
          }
        }
      }
    }
  }

  private boolean changes(CallTarget call, int operand) {
    Callees called = calleesOf(call);
    return called.effect.changedOperand() == operand
        || (operand == 1 && called.isTheJdks && call.name().equals("toArray"))
        || (!(call.name().equals("<init>") && operand == 0)
            && called.flows.stream().anyMatch(callee -> callee.changed.contains(operand)));
  }

  private boolean changesItsArgument(AbstractInsnNode source) {
    if (source instanceof InvokeDynamicInsnNode
        && CallTarget.of(source) instanceof CallTarget body) {
      int count = Type.getArgumentCount(body.descriptor()) + 1;
      for (int operand = OperandSources.operandCount(source); operand < count; operand++) {
        if (changes(body, operand)) {
          return true;
        }
      }
    }
    return false;
  }

  private List<Integer> readOperands(AbstractInsnNode at) {
    if ((at.getOpcode() >= IALOAD && at.getOpcode() <= SALOAD)
        || (at.getOpcode() == GETFIELD && isStateOfLibrary(at))) {
      return List.of(0);
    }
    List<Integer> read = new ArrayList<>();
    if (at instanceof MethodInsnNode || at instanceof InvokeDynamicInsnNode) {
      CallTarget call = CallTarget.of(at);
      boolean readsAll =
          call == null
              || (calleesOf(call).isTheJdks && !MAKES_A_VIEW.matcher(call.name()).matches());
      for (int i = 0; i < OperandSources.operandCount(at); i++) {
        int operand = i;
        if (readsAll || calleesOf(call).flows.stream().anyMatch(f -> f.read.contains(operand))) {
          read.add(operand);
        }
      }
    }
    return read;
  }

  /** Shows each operand that the instruction may keep, with the origins of what would hold it. */
  private void forEachStore(Flow flow, AbstractInsnNode at, BiConsumer<Integer, Set<Object>> show) {
    if (at instanceof FieldInsnNode write && at.getOpcode() == PUTFIELD) {
      if (hasContents(Type.getType(write.desc))
          && hierarchy.resolve(write) instanceof Field field
          && (isOwn(flow) || !(field.is(ACC_SYNTHETIC) || field.node().desc.contains("Object;")))) {
        show.accept(1, Set.of(field));
      }
    } else if (at instanceof MethodInsnNode call) {
      Callees called = calleesOf(CallTarget.of(call));
      // What an object hands out is a part of it already.
      int first = call.getOpcode() == INVOKESTATIC ? 0 : 1;
      for (Flow callee : called.flows) {
        Map.copyOf(callee.keptIn)
            .forEach(
                (operand, holders) -> {
                  if (operand >= first) {
                    show.accept(operand, holders);
                  }
                });
      }
      if (called.effect.changedOperand() == 0 && isOwn(flow)) {
        for (int operand = 1; operand < OperandSources.operandCount(at); operand++) {
          if (call.name.matches("(add|put|set|offer|push)(First|Last|IfAbsent)?")
              && flow.sources.of(at, operand).stream().anyMatch(this::givesContents)) {
            show.accept(operand, originsOf(flow, at, 0, false));
          }
        }
      }
    }
  }

  /**
   * A library's generic code would make all fields one. So of a library it notes only where a
   * parameter itself is kept, and only the user's code joins fields.
   */
  private void keep(Flow flow, AbstractInsnNode at, int operand, Set<Object> holders) {
    Origins origins = isOwn(flow) ? originsOf(flow, at, operand, false) : new Origins();
    for (AbstractInsnNode source : flow.sources.of(at, operand)) {
      if (source instanceof VarInsnNode parameter) {
        origins.add(parameter.var);
      } else if (isOwn(flow)
          && source instanceof InvokeDynamicInsnNode
          && CallTarget.of(source) != null) {
        // What a stored lambda has captured counts as its contents.
        origins.add(source);
        for (int i = 0; i < OperandSources.operandCount(source); i++) {
          origins.addAll(originsOf(flow, source, i, false));
        }
      }
    }
    for (Object holder : List.copyOf(holders)) {
      for (Object origin : origins) {
        if (origin instanceof Integer parameter) {
          if (holder instanceof Field) {
            flow.keptIn.computeIfAbsent(parameter, _ -> new HashSet<>()).add(holder);
          }
        } else if (!(holder instanceof Integer)) {
          join(origin, holder);
        }
      }
    }
  }

  private void join(Object first, Object second) {
    Set<Object> all = aliases.computeIfAbsent(first, _ -> new HashSet<>(Set.of(first)));
    if (!all.contains(second)) {
      all.addAll(aliases.getOrDefault(second, Set.of(second)));
      all.forEach(each -> aliases.put(each, all));
    }
  }

  /**
   * {@code ofElement} asks for the origins of something inside the operand, which a copy or a
   * stream shares with the collection that it was made from.
   */
  private Origins originsOf(Flow flow, AbstractInsnNode user, int operand, boolean ofElement) {
    Origins origins = new Origins();
    trace(flow, user, operand, ofElement, origins, new HashSet<>());
    return origins;
  }

  private void trace(
      Flow flow,
      AbstractInsnNode user,
      int operand,
      boolean ofElement,
      Origins into,
      Set<List<Object>> seen) {
    for (AbstractInsnNode source : flow.sources.of(user, operand)) {
      if (!seen.add(List.of(source, ofElement))) {
        continue;
      }
      if (source instanceof VarInsnNode parameter) {
        into.add(parameter.var);
      } else if (source instanceof FieldInsnNode read && read.getOpcode() == GETFIELD) {
        if (hierarchy.resolve(read) instanceof Field field
            && hasContents(Type.getType(read.desc))) {
          into.add(field);
          if (application.isDependency(field.owner())) {
            trace(flow, source, 0, true, into, seen);
          }
        }
      } else if (source.getOpcode() == AALOAD) {
        trace(flow, source, 0, true, into, seen);
      } else if (source instanceof MethodInsnNode call) {
        traceResult(flow, call, ofElement, into, seen);
      } else if (isOwn(flow) && makesAnObject(source)) {
        into.add(source);
      }
    }
  }

  private void traceResult(
      Flow flow, MethodInsnNode call, boolean ofElement, Origins into, Set<List<Object>> seen) {
    Type result = Type.getReturnType(call.desc);
    if (!hasContents(result)) {
      return;
    }
    Callees called = calleesOf(CallTarget.of(call));
    Returns returns = called.effect.returns();
    boolean isOnObject = call.getOpcode() != INVOKESTATIC;
    if (returns == Returns.VIEW || call.name.startsWith("unmodifiable")) {
      trace(flow, call, 0, ofElement, into, seen);
    } else if (returns == Returns.ELEMENT
        || (called.isTheJdks && ofElement)
        || (isOnObject && mayHandOutAPart(flow, call, called))) {
      trace(flow, call, 0, true, into, seen);
    } else if (isOwn(flow) && returns != Returns.IMMUTABLE) {
      into.add(call);
    }
    String lambda = call.name.matches("map|flatMap|apply") ? "Function" : "Supplier";
    for (int i = 0; called.isTheJdks && i < OperandSources.operandCount(call); i++) {
      traceLambda(flow, call, i, lambda, into, seen);
    }
    // Filling a new object through its getters is a part of making it.
    boolean isMaking = isOnObject && flow.sources.worksOnNewObject(call);
    for (Flow callee : isMaking ? List.<Flow>of() : called.flows) {
      for (Object origin : List.copyOf(callee.returned)) {
        if (origin instanceof Integer parameter) {
          trace(flow, call, parameter, ofElement, into, seen);
        } else if (origin instanceof Field field
            && (isOwn(callee) || !isOwn(flow) || field.node().desc.matches("Ljava/util/.*|\\[."))) {
          into.add(origin);
        }
      }
    }
  }

  /** As {@code getOrDefault} and a multimap's {@code get} do. */
  private boolean mayHandOutAPart(Flow flow, MethodInsnNode call, Callees called) {
    return called.isTheJdks
        ? call.name.matches("getOrDefault|orElse\\w*|\\w+Entry|compute\\w*|merge")
        : isOwn(flow) && called.flows.stream().anyMatch(callee -> !isOwn(callee));
  }

  /** A library's override of one of the JDK's methods is taken to do what that method does. */
  private Callees calleesOf(CallTarget call) {
    return callees.computeIfAbsent(
        call,
        _ -> {
          Method resolved = call.resolve(hierarchy);
          boolean isTheJdks =
              resolved == null
                  || !application.contains(resolved.owner().name)
                  || (application.isDependency(resolved.owner())
                      && isCollection(call.owner())
                      && hierarchy.isCallback(resolved));
          return new Callees(
              isTheJdks ? JdkEffect.of(call, hierarchy) : new JdkEffect(-1, Returns.UNKNOWN),
              call.targets(hierarchy).stream()
                  .map(flows::get)
                  .filter(Objects::nonNull)
                  .filter(callee -> !isTheJdks || isOwn(callee))
                  .toList(),
              isTheJdks);
        });
  }

  boolean isCollection(String name) {
    return hierarchy.isSubtype(name, "java/lang/Iterable")
        || hierarchy.isSubtype(name, "java/util/Map")
        || hierarchy.isSubtype(name, "java/util/Iterator");
  }

  /** The user's plain objects have none: changes to them are changes to their own fields. */
  private boolean hasContents(Type type) {
    if (type.getSort() != Type.OBJECT) {
      return type.getSort() == Type.ARRAY;
    }
    String name = type.getInternalName();
    return !name.matches("java/lang/(String|Integer|Long|Double|Boolean)|java/(math|time)/.*")
        && (!application.contains(name)
            || application.isDependency(application.find(name))
            || isCollection(name));
  }

  /** False if the value's type says nothing, as for an element of a list. */
  private boolean givesContents(AbstractInsnNode source) {
    Type type =
        switch (source) {
          case FieldInsnNode read -> Type.getType(read.desc);
          case MethodInsnNode call -> Type.getReturnType(call.desc);
          default -> null;
        };
    return type == null
        ? makesAnObject(source)
        : hasContents(type) && !type.getInternalName().equals(Hierarchy.OBJECT);
  }

  private boolean makesAnObject(AbstractInsnNode source) {
    return source instanceof TypeInsnNode made && made.getOpcode() == NEW
        ? hasContents(Type.getObjectType(made.desc))
        : source.getOpcode() == NEWARRAY
            || source.getOpcode() == ANEWARRAY
            || source.getOpcode() == MULTIANEWARRAY;
  }

  /** Whether it is a library's field that can change, other than by being filled on first use. */
  private boolean isStateOfLibrary(AbstractInsnNode access) {
    return hierarchy.resolve((FieldInsnNode) access) instanceof Field field
        && application.isDependency(field.owner())
        && !field.is(ACC_FINAL)
        && !isLazy(field);
  }

  boolean isLazy(Field field) {
    return isLazy.computeIfAbsent(
        field.node(), node -> CacheFields.methodOf(field.owner(), node) != null);
  }

  private boolean isOwn(Flow flow) {
    return !application.isDependency(flow.method.owner());
  }

  private void noteChanges(Flow flow) {
    for (AbstractInsnNode at : flow.method.node().instructions) {
      for (Object origin : changedAt(flow, at)) {
        if (origin instanceof Field field) {
          note(new Change(flow.method, at, field, false, false));
        }
      }
      if (at.getOpcode() == PUTFIELD
          && hierarchy.resolve((FieldInsnNode) at) instanceof Field field
          && !(isOwn(flow) && flow.sources.worksOnUnseenObject(at))) {
        note(new Change(flow.method, at, field, true, flow.sources.worksOnNewObject(at)));
      }
    }
  }

  private void note(Change change) {
    if (!(change.method.isConstructor()
        && hierarchy.isSubtype(change.method.owner().name, change.field.owner().name))) {
      changes.computeIfAbsent(change.field, _ -> new ArrayList<>()).add(change);
    }
  }
}
