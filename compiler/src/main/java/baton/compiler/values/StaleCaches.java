package baton.compiler.values;

import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.IALOAD;
import static org.objectweb.asm.Opcodes.IASTORE;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.SALOAD;
import static org.objectweb.asm.Opcodes.SASTORE;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.check.reach.CallTarget;
import baton.compiler.check.sharing.JdkEffect;
import baton.compiler.code.Instructions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Finds the user's caches that may go stale: something that the cache is computed from is changed
 * by code that does not clear it. Such a field remembers when it was first used, so computing it
 * again is not as good as storing it.
 *
 * <p>It sees assignments, and changes to a collection or an array that has just been read from its
 * field. It trusts a dependency's caches.
 */
final class StaleCaches {
  /** The JDK's methods whose result follows its collection, and so cannot go stale. */
  private static final Pattern MAKES_A_VIEW =
      Pattern.compile(
          "(unmodifiable|synchronized|descending|sequenced|navigable|head|tail)\\w+"
              + "|keySet|values|entrySet|reversed|subMap|subSet|asList|requireNonNull|check\\w*Null\\w*");

  /** A method assigns that field, or else changes the collection or array that it refers to. */
  private record Change(Method method, Field field, boolean isAssignment) {}

  private final Application application;
  private final Hierarchy hierarchy;
  private Map<FieldNode, List<Change>> changes;

  StaleCaches(Application application) {
    this.application = application;
    hierarchy = application.hierarchy();
  }

  boolean mayGoStale(Method filler, FieldNode cache) {
    if (application.isDependency(filler.owner())) {
      return false;
    }
    List<Method> computation = reachedFrom(filler);
    boolean isView =
        computation.stream()
            .flatMap(method -> Arrays.stream(method.node().instructions.toArray()))
            .noneMatch(this::mayReadContents);
    boolean isEverCleared = changesTo(cache).stream().anyMatch(c -> !c.method.equals(filler));
    return computation.stream()
        .flatMap(method -> fields(method, GETFIELD).stream())
        .filter(input -> !input.is(ACC_SYNTHETIC))
        .flatMap(input -> changesTo(input.node()).stream())
        .filter(change -> change.isAssignment || !isView)
        .filter(change -> !clears(change.method, cache))
        // Where the class does clear its cache, it may be the caller of these that does so.
        .anyMatch(
            change ->
                !isEverCleared
                    || (change.field.owner() == filler.owner() && !change.method.is(ACC_PRIVATE)));
  }

  private boolean clears(Method method, FieldNode cache) {
    return reachedFrom(method).stream()
        .filter(each -> fields(each, GETFIELD).stream().noneMatch(read -> read.node() == cache))
        .anyMatch(each -> fields(each, PUTFIELD).stream().anyMatch(set -> set.node() == cache));
  }

  private boolean mayReadContents(AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      return !isOwn(call.owner)
          && !(call.name + call.desc).equals("<init>()V")
          && !MAKES_A_VIEW.matcher(call.name).matches();
    }
    return instruction.getOpcode() >= IALOAD && instruction.getOpcode() <= SALOAD;
  }

  /** The method, and those of the user's methods and lambdas that it may run. */
  private List<Method> reachedFrom(Method start) {
    List<Method> reached = new ArrayList<>(List.of(start));
    Set<Method> seen = new HashSet<>(reached);
    for (int i = 0; i < reached.size(); i++) {
      for (AbstractInsnNode instruction : reached.get(i).node().instructions) {
        if (CallTarget.of(instruction) instanceof CallTarget call && isOwn(call.owner())) {
          call.targets(hierarchy).stream().filter(seen::add).forEach(reached::add);
        }
      }
    }
    return reached;
  }

  private boolean isOwn(String name) {
    return application.contains(name) && !application.isDependency(application.find(name));
  }

  private List<Field> fields(Method method, int opcode) {
    return Instructions.of(method.node(), FieldInsnNode.class).stream()
        .filter(access -> access.getOpcode() == opcode && isOwn(access.owner))
        .map(hierarchy::resolve)
        .filter(Objects::nonNull)
        .toList();
  }

  private List<Change> changesTo(FieldNode field) {
    if (changes == null) {
      changes = new HashMap<>();
      application.methods().stream()
          .filter(method -> !application.isDependency(method.owner()))
          .forEach(this::noteChanges);
    }
    return changes.getOrDefault(field, List.of());
  }

  private void noteChanges(Method method) {
    Frame<SourceValue>[] frames;
    try {
      frames = new Analyzer<>(new Sources()).analyze(method.owner().name, method.node());
    } catch (AnalyzerException e) {
      throw new IllegalStateException("the code of " + method + " is not valid", e);
    }
    for (int i = 0; i < frames.length; i++) {
      AbstractInsnNode instruction = method.node().instructions.get(i);
      int depth = depthOfChangedOperand(instruction);
      if (instruction.getOpcode() == PUTFIELD) {
        note(method, instruction, true);
      } else if (depth >= 0 && frames[i] != null) {
        frames[i].getStack(frames[i].getStackSize() - 1 - depth).insns.stream()
            .filter(source -> source.getOpcode() == GETFIELD)
            .forEach(source -> note(method, source, false));
      }
    }
  }

  /** Negative if the instruction changes no array and no object of the JDK's. */
  private int depthOfChangedOperand(AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      int changed = JdkEffect.of(CallTarget.of(call), hierarchy).changedOperand();
      return changed < 0 ? -1 : Instructions.operandCount(call) - 1 - changed;
    }
    return instruction.getOpcode() >= IASTORE && instruction.getOpcode() <= SASTORE ? 2 : -1;
  }

  private void note(Method method, AbstractInsnNode access, boolean isAssignment) {
    if (hierarchy.resolve((FieldInsnNode) access) instanceof Field field
        && !(method.isConstructor()
            && hierarchy.isSubtype(method.owner().name, field.owner().name))) {
      changes
          .computeIfAbsent(field.node(), _ -> new ArrayList<>())
          .add(new Change(method, field, isAssignment));
    }
  }

  /** Follows each value through copies and casts, to the instructions that made it. */
  private static final class Sources extends SourceInterpreter {
    Sources() {
      super(ASM9);
    }

    @Override
    public SourceValue copyOperation(AbstractInsnNode instruction, SourceValue value) {
      return value;
    }

    @Override
    public SourceValue unaryOperation(AbstractInsnNode instruction, SourceValue value) {
      return instruction.getOpcode() == CHECKCAST
          ? value
          : super.unaryOperation(instruction, value);
    }
  }
}
