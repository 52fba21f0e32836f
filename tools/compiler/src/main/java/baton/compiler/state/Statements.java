package baton.compiler.state;

import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ISTORE;

import baton.compiler.code.Instructions;
import baton.compiler.code.MethodFlow;
import baton.compiler.code.Slot;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Frame;

/**
 * Divides a constructor into its outermost statements, and slices it by what they pass on in local
 * variables. A statement begins where the stack is empty, and no jump or handler passes over. One
 * expression may be several, since Kotlin empties the stack around a {@code try} or an inlined
 * body.
 *
 * <p>Instructions are given by their indexes, and a slice is a set of those.
 */
final class Statements {
  /** Stands for the place at which a parameter gets its value. */
  private static final int ENTRY = -1;

  private final MethodFlow flow;
  private final ImmutableValues immutables;
  private final int size;
  private final BitSet starts = new BitSet();
  private final List<List<Integer>> predecessors = new ArrayList<>();
  private final Map<Integer, List<Integer>> writesByRead = new HashMap<>();

  /** The instructions on a path from the entry to a return on which nothing throws. */
  private final BitSet normalPaths;

  static Statements outermost(MethodFlow flow, ImmutableValues immutables) {
    return new Statements(flow, immutables, true);
  }

  /** The division if nothing throws. Neither a {@code try} nor a guard then holds any together. */
  Statements withoutExceptions() {
    return new Statements(flow, immutables, false);
  }

  private Statements(MethodFlow flow, ImmutableValues immutables, boolean hasExceptions) {
    this.immutables = immutables;
    this.flow = flow;
    size = flow.instructions().size();
    for (int index = 0; index < size; index++) {
      predecessors.add(new ArrayList<>());
      starts.set(index, before(index) != null && before(index).getStackSize() == 0);
    }
    for (int from = 0; from < size; from++) {
      for (int to : flow.targets(from)) {
        predecessors.get(to).add(from);
      }
    }
    normalPaths = MethodFlow.reachedFrom(List.of(0), flow::successors);
    normalPaths.and(MethodFlow.reachedFrom(returns(), this::normalPredecessorsOf));
    for (int from = 0; from < size; from++) {
      for (int to : hasExceptions ? flow.targets(from) : flow.successors(from)) {
        if (hasExceptions || (normalPaths.get(from) && normalPaths.get(to))) {
          starts.clear(Math.min(from, to) + 1, Math.max(from + 1, to));
        }
      }
    }
    starts.set(size);
  }

  List<Integer> returns() {
    return IntStream.range(0, size)
        .filter(index -> Instructions.isReturn(at(index)))
        .boxed()
        .toList();
  }

  private List<Integer> normalPredecessorsOf(int index) {
    return predecessors.get(index).stream()
        .filter(from -> flow.successors(from).contains(index))
        .toList();
  }

  boolean isOnANormalPath(int index) {
    return normalPaths.get(index);
  }

  AbstractInsnNode at(int index) {
    return flow.instructions().get(index);
  }

  /** Null if the instruction cannot be reached. */
  Frame<Slot> before(int index) {
    return flow.before(at(index));
  }

  /** The statements of those instructions, and all that write a variable which they read. */
  BitSet feeding(BitSet instructions) {
    BitSet slice = new BitSet();
    Deque<Integer> open = new ArrayDeque<>(instructions.stream().boxed().toList());
    while (!open.isEmpty()) {
      int index = open.remove();
      if (index != ENTRY && !slice.get(index)) {
        int start = starts.previousSetBit(index);
        int end = starts.nextSetBit(index + 1);
        slice.set(start, end);
        IntStream.range(start, end).forEach(each -> open.addAll(writesSeenBy(each)));
      }
    }
    return slice;
  }

  /**
   * The innermost statement that ends with that instruction. Empty if it needs any other, for a
   * variable or for a jump.
   */
  Optional<BitSet> innermostAt(int last) {
    BitSet slice = new BitSet();
    int first = last;
    while (before(first) == null || before(first).getStackSize() > 0) {
      first--;
    }
    slice.set(first, last + 1);
    boolean isWhole =
        IntStream.range(first, last)
            .allMatch(
                index ->
                    flow.successors(index).stream().allMatch(slice::get)
                        && predecessors.get(index + 1).stream().allMatch(slice::get));
    return isWhole && isClosed(slice) ? Optional.of(slice) : Optional.empty();
  }

  /** Adds every statement that uses an object of the slice, unless that object cannot change. */
  BitSet withUsersOfItsObjects(BitSet slice) {
    return withUsersBefore(size, slice);
  }

  /** The same for the uses before that instruction. */
  BitSet withUsersBefore(int end, BitSet slice) {
    BitSet users = new BitSet();
    users.or(slice);
    for (int index = 0; index < end; index++) {
      if (at(index) instanceof VarInsnNode load
          && load.getOpcode() == ALOAD
          && load.var != 0
          && storesSeenBy(index).anyMatch(slice::get)
          && !immutables.includeAllOf(before(index).getLocal(load.var).type())
          && !storesSeenBy(index)
              .allMatch(store -> immutables.isMadeBy(at(store).getPrevious(), flow))) {
        users.set(index);
      }
    }
    return users.equals(slice) ? slice : withUsersBefore(end, feeding(users));
  }

  /** Whether it reads no parameter, and no variable that other code has written. */
  boolean isClosed(BitSet slice) {
    return slice.stream()
        .allMatch(
            read ->
                writesSeenBy(read).stream().allMatch(write -> write != ENTRY && slice.get(write)));
  }

  /** Their slots. */
  IntStream parametersReadBy(BitSet slice) {
    return slice.stream()
        .filter(read -> writesSeenBy(read).contains(ENTRY))
        .map(read -> slotOf(read, false));
  }

  /** The instructions that may have written the variable which this one reads. */
  IntStream storesSeenBy(int index) {
    return writesSeenBy(index).stream().mapToInt(write -> write).filter(write -> write != ENTRY);
  }

  /** Empty unless it reads a variable other than {@code this}. */
  private List<Integer> writesSeenBy(int index) {
    int slot = slotOf(index, false);
    return slot <= 0 ? List.of() : writesByRead.computeIfAbsent(index, _ -> search(index, slot));
  }

  private List<Integer> search(int read, int slot) {
    List<Integer> writes = new ArrayList<>();
    BitSet seen = new BitSet();
    Deque<Integer> open = new ArrayDeque<>(List.of(read));
    while (!open.isEmpty()) {
      int index = open.remove();
      if (index == 0) {
        writes.add(ENTRY);
      }
      for (int earlier : predecessors.get(index)) {
        if (!seen.get(earlier)) {
          seen.set(earlier);
          (slotOf(earlier, true) == slot ? writes : open).add(earlier);
        }
      }
    }
    return writes;
  }

  /** The variable that the instruction writes, or else reads. Negative if there is none. */
  private int slotOf(int index, boolean isWrite) {
    return switch (at(index)) {
      case IincInsnNode increment -> increment.var;
      case VarInsnNode variable when (variable.getOpcode() >= ISTORE) == isWrite -> variable.var;
      default -> -1;
    };
  }
}
