package baton.compiler.values;

import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.DUP2;
import static org.objectweb.asm.Opcodes.DUP2_X1;
import static org.objectweb.asm.Opcodes.DUP_X2;
import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IFNE;
import static org.objectweb.asm.Opcodes.IFNONNULL;
import static org.objectweb.asm.Opcodes.IFNULL;
import static org.objectweb.asm.Opcodes.IF_ICMPEQ;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.POP2;

import baton.abi.run.FieldCaches;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.values.InputChanges.InputChange;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;

/**
 * A gap is the time between a change to a cache's input and the clearing of that cache. An
 * exception there leaves a stale value, which the original would not have if a copy had computed
 * it. Almost any code may throw and little does, so the transaction counts the gaps that it has
 * entered and not left, and does not commit if there are any.
 *
 * <p>A gap belongs to one call of the method that should clear, which keeps it in a local variable.
 * So the clearing of another cache, or of another object's, never leaves it. If the change is a
 * callee's, that only counts it, and the method enters the gap if the count has moved.
 */
public final class CacheGaps {
  /**
   * How a method gets out of a gap.
   *
   * @param leftBefore the instructions that clear before anything can throw
   * @param leftAfter the calls that have surely cleared only once they return
   * @param lostAt the handlers after which no clearing can be trusted to be the right one
   * @param excusedAt the returns that need no clearing, unless an exception was caught in the gap
   */
  record Gap(
      Method method,
      Set<AbstractInsnNode> leftBefore,
      Set<AbstractInsnNode> leftAfter,
      Set<AbstractInsnNode> lostAt,
      Set<AbstractInsnNode> excusedAt) {}

  private final Map<Gap, Set<InputChange>> enteredBy = new LinkedHashMap<>();

  /** The changes that a caller clears for. */
  private final Set<InputChange> counted = new LinkedHashSet<>();

  /** The code as it was analysed. A later pass may replace an instruction, as it does a lambda. */
  private final Map<Method, List<AbstractInsnNode>> originals = new HashMap<>();

  CacheGaps() {}

  void add(Gap gap, InputChange change) {
    enteredBy.computeIfAbsent(gap, _ -> new LinkedHashSet<>()).add(change);
    keepOriginal(gap.method);
  }

  void count(InputChange change) {
    counted.add(change);
    keepOriginal(change.method());
  }

  private void keepOriginal(Method method) {
    originals.computeIfAbsent(method, _ -> List.of(method.node().instructions.toArray()));
  }

  void addAll(CacheGaps other) {
    other.enteredBy.forEach((gap, changes) -> changes.forEach(change -> add(gap, change)));
    other.counted.forEach(this::count);
  }

  public void insertCounts() {
    enteredBy.forEach(this::track);
    Map<AbstractInsnNode, Integer> countsAfter = new HashMap<>();
    for (InputChange change : counted) {
      if (change.undoes() != null) {
        countsAfter.computeIfAbsent(change.undoes(), _ -> newLocal(change.method()));
      }
    }
    for (InputChange change : counted) {
      ifChanged(change, () -> count(change, countsAfter));
    }
  }

  /** A change is taken back only if the one that it undoes is the last that was counted. */
  private static Code count(InputChange change, Map<AbstractInsnNode, Integer> countsAfter) {
    Code code = new Code();
    if (countsAfter.get(change.undoes()) instanceof Integer first) {
      code.load(Type.INT_TYPE, first).call(FieldCaches.class, "countUndoing");
      return code.push(0).store(Type.INT_TYPE, first);
    }
    code.call(FieldCaches.class, "countChange");
    if (countsAfter.get(change.at()) instanceof Integer own) {
      code.call(FieldCaches.class, "changes").store(Type.INT_TYPE, own);
    }
    return code;
  }

  private void track(Gap gap, Set<InputChange> changes) {
    Method method = gap.method;
    int isOpen = newLocal(method);
    changes.forEach(change -> ifChanged(change, () -> switchTo(true, isOpen)));
    if (!gap.excusedAt.isEmpty()) {
      excuseReturns(gap, isOpen);
    }
    for (AbstractInsnNode at : originals.get(method)) {
      if (gap.leftBefore.contains(at)) {
        Code leave = switchTo(false, isOpen);
        method.node().instructions.insertBefore(inPlace(method, at), leave.instructions());
      } else if (gap.leftAfter.contains(at)) {
        insertAfter(method, at, switchTo(false, isOpen));
      } else if (gap.lostAt.contains(at)) {
        insertAfter(method, at, new Code().push(0).store(Type.INT_TYPE, isOpen));
      }
    }
  }

  private void excuseReturns(Gap gap, int isOpen) {
    Method method = gap.method;
    int hasCaught = newLocal(method);
    for (AbstractInsnNode at : originals.get(method)) {
      if (gap.excusedAt.contains(at)) {
        Code leave =
            unless(new Code().load(Type.INT_TYPE, hasCaught), IFNE, () -> switchTo(false, isOpen));
        method.node().instructions.insertBefore(inPlace(method, at), leave.instructions());
      } else if (method.node().tryCatchBlocks.stream().anyMatch(block -> block.handler == at)) {
        Code note = new Code().load(Type.INT_TYPE, isOpen).store(Type.INT_TYPE, hasCaught);
        insertAfter(method, at, note);
      }
    }
  }

  private static Code switchTo(boolean opens, int isOpen) {
    LabelNode next = new LabelNode();
    return new Code()
        .load(Type.INT_TYPE, isOpen)
        .jump(opens ? IFNE : IFEQ, next)
        .call(FieldCaches.class, opens ? "enterGap" : "leaveGap")
        .push(opens ? 1 : 0)
        .store(Type.INT_TYPE, isOpen)
        .add(next);
  }

  /** Runs that code after the instruction, unless it has surely changed nothing. */
  private void ifChanged(InputChange change, Supplier<Code> then) {
    Method method = change.method();
    AbstractInsnNode at = change.at();
    if (inPlace(method, at) != at) {
      insertAfter(method, at, then.get());
      return;
    }
    Supplier<Code> ifReturned = then;
    Supplier<Code> ifThrown = then;
    switch (change.sign()) {
      case NONE -> {}
      case TRUE -> ifReturned = () -> unless(new Code().op(DUP), IFEQ, then);
      case NULL -> ifReturned = () -> unless(new Code().op(DUP), IFNONNULL, then);
      case NOT_NULL -> {
        Code ask = new Code().op(DUP).call(FieldCaches.class, "mayPollNull");
        method.node().instructions.insertBefore(at, unless(ask, IFEQ, then).instructions());
        ifReturned = () -> unless(new Code().op(DUP), IFNULL, then);
      }
      case KEY_WAS_THERE -> {
        int wasThere = lookUpKey(method, (MethodInsnNode) at);
        ifReturned = () -> unless(new Code().load(Type.INT_TYPE, wasThere), IFEQ, then);
      }
      case COUNT -> {
        int before = newLocal(method);
        Code save = new Code().call(FieldCaches.class, "changes").store(Type.INT_TYPE, before);
        method.node().instructions.insertBefore(at, save.instructions());
        Supplier<Code> both =
            () -> new Code().call(FieldCaches.class, "changes").load(Type.INT_TYPE, before);
        ifReturned = () -> unless(both.get(), IF_ICMPEQ, then);
        ifThrown = ifReturned;
      }
    }
    insertAfter(method, at, ifReturned.get());
    if (change.mayThrowHalfway()) {
      onThrow(method.node(), at, ifThrown.get());
    }
  }

  private static Code unless(Code operands, int test, Supplier<Code> then) {
    LabelNode next = new LabelNode();
    operands.jump(test, next).instructions().add(then.get().instructions());
    return operands.add(next);
  }

  /** Returns a local that says whether the map may have had the key. */
  private static int lookUpKey(Method method, MethodInsnNode call) {
    int wasThere = newLocal(method);
    Code code = new Code().op(DUP2).call(FieldCaches.class, "mayHaveKey");
    code.store(Type.INT_TYPE, wasThere);
    if (Type.getArgumentCount(call.desc) == 2) {
      // The second argument waits beneath the map and the key.
      code.op(DUP2_X1, POP2).instructions().insert(new Code().op(DUP_X2, POP).instructions());
    }
    method.node().instructions.insertBefore(call, code.instructions());
    return wasThere;
  }

  private static void onThrow(MethodNode method, AbstractInsnNode call, Code code) {
    LabelNode start = new LabelNode();
    LabelNode end = new LabelNode();
    LabelNode handler = new LabelNode();
    LabelNode next = new LabelNode();
    method.instructions.insertBefore(call, start);
    method.instructions.insert(call, code.op(ATHROW).add(next).instructions());
    method.instructions.insert(
        call, new Code().add(end).jump(GOTO, next).add(handler).instructions());
    method.tryCatchBlocks.addFirst(new TryCatchBlockNode(start, end, handler, null));
  }

  private void insertAfter(Method method, AbstractInsnNode at, Code code) {
    AbstractInsnNode kept = inPlace(method, at);
    method.node().instructions.insertBefore(kept == at ? at.getNext() : kept, code.instructions());
  }

  /** The instruction itself, or if it has been replaced, the first after it that has not. */
  private AbstractInsnNode inPlace(Method method, AbstractInsnNode at) {
    List<AbstractInsnNode> original = originals.get(method);
    return original.subList(original.indexOf(at), original.size()).stream()
        .filter(method.node().instructions::contains)
        .findFirst()
        .orElseThrow();
  }

  /** An int that starts as 0. */
  private static int newLocal(Method method) {
    MethodNode node = method.node();
    int slot = Math.max(Instructions.freeSlot(node), node.maxLocals);
    node.maxLocals = slot + 1;
    node.maxStack += 2;
    node.instructions.insert(new Code().push(0).store(Type.INT_TYPE, slot).instructions());
    return slot;
  }
}
