package baton.compiler.values;

import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.IALOAD;
import static org.objectweb.asm.Opcodes.IASTORE;
import static org.objectweb.asm.Opcodes.IDIV;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.LREM;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.SALOAD;
import static org.objectweb.asm.Opcodes.SASTORE;

import baton.abi.run.FieldCaches;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.check.reach.CallTarget;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.values.CacheClearing.Site;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;

/**
 * The code between a change to a cache's input and the clearing of that cache. An exception there
 * leaves a stale value, which the original would not have if a copy had computed it. Almost any
 * code may throw and little does, so the transaction counts the gaps that it has entered and not
 * left, and does not commit if there are any.
 */
public final class CacheGaps {
  private final Set<Method> methods = new LinkedHashSet<>();
  private final Set<AbstractInsnNode> instructions = new HashSet<>();

  private final List<Site> changes = new ArrayList<>();
  private final Set<Method> clearAfterwards = new HashSet<>();

  /** Where an exception has done no harm: handlers that go on to clear, and clearings after one. */
  private final Set<AbstractInsnNode> cleared = new HashSet<>();

  /** The calls that change an input when their method has cleared the cache already. */
  private final List<Site> clearedFirst = new ArrayList<>();

  CacheGaps() {}

  void add(Method method, AbstractInsnNode instruction, Predicate<AbstractInsnNode> goesOnToClear) {
    instructions.add(instruction);
    addHandlers(method, instruction, goesOnToClear);
  }

  void addHandlers(
      Method method, AbstractInsnNode instruction, Predicate<AbstractInsnNode> goesOnToClear) {
    methods.add(method);
    Catches.handlersOf(method, instruction).stream()
        .map(block -> block.handler)
        .filter(goesOnToClear)
        .forEach(cleared::add);
  }

  /** A change that its method clears for afterwards. */
  void addChange(Site change) {
    clearAfterwards.add(change.method());
    Stream.iterate(change, Objects::nonNull, Site::inCallee).forEach(changes::add);
  }

  void addClearing(AbstractInsnNode clearing) {
    cleared.add(clearing);
  }

  void addClearedFirst(Site change) {
    if (change.inCallee() != null) {
      clearedFirst.add(change);
    }
  }

  void addAll(CacheGaps other) {
    methods.addAll(other.methods);
    instructions.addAll(other.instructions);
    changes.addAll(other.changes);
    clearAfterwards.addAll(other.clearAfterwards);
    cleared.addAll(other.cleared);
    clearedFirst.addAll(other.clearedFirst);
  }

  /** Keeps the calls that may run no gap but that which they share with other callers. */
  void narrowClearedFirst(Hierarchy hierarchy) {
    clearedFirst.removeIf(call -> !sharesAGap(call) || mayRunAnotherGap(call, hierarchy));
  }

  public void insertCounts() {
    clearedFirst.stream().filter(CacheGaps::isInPlace).forEach(CacheGaps::restoreIfItThrows);
    for (Method method : methods) {
      List<AbstractInsnNode> throwsInGaps = throwsAfterChanges(method);
      restoreWhereCleared(method.node());
      InsnList code = method.node().instructions;
      int flag = flagChanges(method);
      countRuns(code, flag);
      throwsInGaps.forEach(at -> code.insertBefore(at, count("enterGap", flag)));
    }
  }

  private boolean sharesAGap(Site call) {
    return call.at() instanceof MethodInsnNode
        && !instructions.contains(call.at())
        && changes.stream().noneMatch(change -> change.at() == call.at())
        && methods.contains(call.inCallee().method());
  }

  private boolean mayRunAnotherGap(Site call, Hierarchy hierarchy) {
    Set<Method> seen = new HashSet<>();
    ArrayDeque<AbstractInsnNode> pending = new ArrayDeque<>(List.of(call.at()));
    while (pending.poll() instanceof AbstractInsnNode at) {
      if (CallTarget.of(at) instanceof CallTarget target) {
        target.targets(hierarchy).stream()
            .filter(seen::add)
            .forEach(callee -> callee.node().instructions.forEach(pending::add));
      }
    }
    return clearAfterwards.stream().anyMatch(seen::contains);
  }

  /** An earlier pass may have replaced the instruction. */
  private static boolean isInPlace(Site site) {
    return Stream.of(site.method().node().instructions.toArray()).anyMatch(site.at()::equals);
  }

  /**
   * The throws by which a callee leaves its change uncleared. A call whose result is used may have
   * made none, as in {@code if (!lines.remove(line)) throw ...}.
   */
  private List<AbstractInsnNode> throwsAfterChanges(Method method) {
    List<AbstractInsnNode> made =
        changes.stream()
            .filter(change -> change.method().equals(method) && isInPlace(change))
            .map(Site::at)
            .filter(at -> !isResultUsed(at))
            .toList();
    return Stream.of(method.node().instructions.toArray())
        .filter(at -> at.getOpcode() == ATHROW && instructions.contains(at))
        .filter(at -> made.stream().anyMatch(change -> leadsTo(change, at)))
        .filter(
            at -> made.stream().noneMatch(change -> leadsTo(change, at) && undoes(change, made)))
        .toList();
  }

  /** A second change, after which the method can only throw, is taken to undo the first. */
  private static boolean undoes(AbstractInsnNode change, List<AbstractInsnNode> all) {
    return !CacheClearing.reaches(change, Instructions::isReturn, _ -> false)
        && all.stream().anyMatch(first -> first != change && leadsTo(first, change));
  }

  private static boolean leadsTo(AbstractInsnNode from, AbstractInsnNode to) {
    return CacheClearing.reaches(from, to::equals, _ -> false);
  }

  private static boolean isResultUsed(AbstractInsnNode at) {
    return at instanceof MethodInsnNode call
        && !call.desc.endsWith(")V")
        && at.getNext().getOpcode() != POP;
  }

  private static void restoreIfItThrows(Site call) {
    MethodNode method = call.method().node();
    int slot = newSlot(method);
    LabelNode start = new LabelNode();
    LabelNode end = new LabelNode();
    LabelNode handler = new LabelNode();
    LabelNode next = new LabelNode();
    method.instructions.insertBefore(call.at(), save(slot).add(start).instructions());
    Code after = new Code().add(end).jump(GOTO, next).add(handler);
    method.instructions.insert(call.at(), restore(after, slot).op(ATHROW).add(next).instructions());
    method.tryCatchBlocks.addFirst(new TryCatchBlockNode(start, end, handler, null));
  }

  /**
   * Returns a local that says whether this call has made a change yet. The code of a gap also runs
   * before any, as in the first turn of a loop that checks each line and then adds it.
   */
  private int flagChanges(Method method) {
    InsnList code = method.node().instructions;
    int slot = newSlot(method.node());
    boolean isAnyLost = false;
    for (Site change : changes) {
      if (!change.method().equals(method)) {
        continue;
      } else if (!isInPlace(change)) {
        isAnyLost = true;
        continue;
      }
      code.insert(change.at(), setFlag(slot, true));
      // A callee may have made the change before it threw.
      Catches.handlersOf(method, change.at())
          .forEach(block -> code.insert(block.handler, setFlag(slot, true)));
    }
    code.insert(setFlag(slot, isAnyLost));
    return slot;
  }

  /** Counts each straight run of a gap's code, which only an exception can leave early. */
  private void countRuns(InsnList code, int flag) {
    List<AbstractInsnNode> run = new ArrayList<>();
    for (AbstractInsnNode each : code.toArray()) {
      if (instructions.contains(each) && isStraight(each)) {
        run.add(each);
        continue;
      } else if (run.stream().anyMatch(CacheGaps::mayThrow)) {
        code.insertBefore(run.getFirst(), count("enterGap", flag));
        code.insertBefore(each, count("leaveGap", flag));
      }
      run.clear();
    }
  }

  private void restoreWhereCleared(MethodNode method) {
    List<AbstractInsnNode> own =
        Stream.of(method.instructions.toArray()).filter(cleared::contains).toList();
    if (own.isEmpty()) {
      return;
    }
    int slot = newSlot(method);
    method.instructions.insert(save(slot).instructions());
    own.forEach(at -> method.instructions.insert(at, restore(new Code(), slot).instructions()));
  }

  private static int newSlot(MethodNode method) {
    int slot = Math.max(Instructions.freeSlot(method), method.maxLocals);
    method.maxLocals = slot + 1;
    method.maxStack++;
    return slot;
  }

  private static InsnList setFlag(int slot, boolean value) {
    return new Code().push(value ? 1 : 0).store(Type.INT_TYPE, slot).instructions();
  }

  private static InsnList count(String name, int flag) {
    LabelNode next = new LabelNode();
    Code ifChanged = new Code().load(Type.INT_TYPE, flag).jump(IFEQ, next);
    return ifChanged.call(FieldCaches.class, name).add(next).instructions();
  }

  private static Code save(int slot) {
    return new Code().call(FieldCaches.class, "openGaps").store(Type.INT_TYPE, slot);
  }

  private static Code restore(Code code, int slot) {
    return code.load(Type.INT_TYPE, slot).call(FieldCaches.class, "restoreGaps");
  }

  private static boolean isStraight(AbstractInsnNode instruction) {
    return instruction.getOpcode() >= 0
        && Instructions.fallsThrough(instruction)
        && Instructions.jumpTargets(instruction).isEmpty();
  }

  /** From GETFIELD on come the accesses to fields, the calls, the allocations and the casts. */
  private static boolean mayThrow(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    return opcode >= GETFIELD
        || (opcode >= IDIV && opcode <= LREM)
        || (opcode >= IALOAD && opcode <= SALOAD)
        || (opcode >= IASTORE && opcode <= SASTORE);
  }
}
