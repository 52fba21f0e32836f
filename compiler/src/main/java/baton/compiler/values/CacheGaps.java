package baton.compiler.values;

import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.IALOAD;
import static org.objectweb.asm.Opcodes.IASTORE;
import static org.objectweb.asm.Opcodes.IDIV;
import static org.objectweb.asm.Opcodes.LREM;
import static org.objectweb.asm.Opcodes.SALOAD;
import static org.objectweb.asm.Opcodes.SASTORE;

import baton.abi.run.FieldCaches;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.MethodNode;

/**
 * The code between a change to a cache's input and the clearing of that cache. An exception there
 * leaves a stale value, which the original would not have if a copy had computed it. Almost any
 * code may throw and little does, so the transaction counts the gaps that it has entered and not
 * left, and does not commit if there are any.
 */
public final class CacheGaps {
  private final Set<Method> methods = new LinkedHashSet<>();
  private final Set<AbstractInsnNode> instructions = new HashSet<>();

  /** The handlers from which the clearing still follows, so that their exceptions do no harm. */
  private final Set<AbstractInsnNode> handlers = new HashSet<>();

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
        .forEach(handlers::add);
  }

  void addAll(CacheGaps other) {
    methods.addAll(other.methods);
    instructions.addAll(other.instructions);
    handlers.addAll(other.handlers);
  }

  public void insertCounts() {
    for (Method method : methods) {
      countRuns(method.node().instructions);
      restoreInHandlers(method.node());
    }
  }

  /** Counts each straight run of a gap's code, which only an exception can leave early. */
  private void countRuns(InsnList code) {
    List<AbstractInsnNode> run = new ArrayList<>();
    for (AbstractInsnNode each : code.toArray()) {
      if (instructions.contains(each) && isStraight(each)) {
        run.add(each);
        continue;
      } else if (run.stream().anyMatch(CacheGaps::mayThrow)) {
        code.insertBefore(
            run.getFirst(), new Code().call(FieldCaches.class, "enterGap").instructions());
        code.insertBefore(each, new Code().call(FieldCaches.class, "leaveGap").instructions());
      }
      run.clear();
    }
  }

  private void restoreInHandlers(MethodNode method) {
    List<AbstractInsnNode> own =
        Stream.of(method.instructions.toArray()).filter(handlers::contains).toList();
    if (own.isEmpty()) {
      return;
    }
    int slot = Math.max(Instructions.freeSlot(method), method.maxLocals);
    Code save = new Code().call(FieldCaches.class, "openGaps").store(Type.INT_TYPE, slot);
    method.instructions.insert(save.instructions());
    for (AbstractInsnNode handler : own) {
      Code restore = new Code().load(Type.INT_TYPE, slot).call(FieldCaches.class, "restoreGaps");
      method.instructions.insert(handler, restore.instructions());
    }
    method.maxLocals = slot + 1;
    method.maxStack++;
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
