package baton.compiler.values;

import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.IADD;
import static org.objectweb.asm.Opcodes.ICONST_1;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.ISUB;
import static org.objectweb.asm.Opcodes.LADD;
import static org.objectweb.asm.Opcodes.LCONST_1;
import static org.objectweb.asm.Opcodes.LSUB;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Says how running code can tell whether an instruction that may change a cache's input has done
 * so. Only what the JDK's contracts and the code itself prove is excused.
 */
final class InputChanges {
  /** What shows that a change was made. */
  enum Sign {
    /** Nothing does, so it is assumed. */
    NONE,
    TRUE,
    NULL,
    NOT_NULL,
    /** A map's {@code remove} also returns null if that was the key's value. */
    KEY_WAS_THERE,
    /** The callees count their changes. */
    COUNT
  }

  /**
   * @param undoes an earlier change of the same method that this one takes back exactly; or null
   */
  record InputChange(
      Method method,
      AbstractInsnNode at,
      Sign sign,
      boolean mayThrowHalfway,
      AbstractInsnNode undoes) {}

  private static final String SAYS_IF_IT_CHANGED =
      "(add|remove|offer|put)\\w*|retainAll|replace|compareAndSet";
  private static final String NEEDS_ITS_KEY =
      "(remove|replace|computeIfPresent)\\(Ljava/lang/Object;(L[^;]+;)?\\)L.*";
  private static final String CHANGES_IN_STEPS =
      "\\w+All|removeIf|sort|forEach\\w*|collect|toArray|copy|arraycopy";

  private final Hierarchy hierarchy;
  private final FieldChanges changes;
  private final Map<Method, OperandSources> sources = new HashMap<>();

  InputChanges(Hierarchy hierarchy, FieldChanges changes) {
    this.hierarchy = hierarchy;
    this.changes = changes;
  }

  /** A call whose callees count their changes. A lambda's may come at any later time. */
  static InputChange ofCall(Method method, AbstractInsnNode at) {
    // No handler may cover the call of a superclass's constructor.
    boolean isWatched = at instanceof MethodInsnNode call && !call.name.equals("<init>");
    return new InputChange(method, at, isWatched ? Sign.COUNT : Sign.NONE, isWatched, null);
  }

  /**
   * If it hands the input to the user's own code, this also shows the changes that must be counted
   * there.
   */
  InputChange of(Method method, AbstractInsnNode at, Consumer<InputChange> toCount) {
    return of(method, at, toCount, new HashSet<>());
  }

  private InputChange of(
      Method method, AbstractInsnNode at, Consumer<InputChange> toCount, Set<Method> seen) {
    if (!(at instanceof MethodInsnNode call)) {
      return new InputChange(method, at, Sign.NONE, false, undoneBy(method, at));
    } else if (changes.ownCalleesOf(method, call).isEmpty()) {
      boolean isInSteps = call.name.matches(CHANGES_IN_STEPS);
      return new InputChange(method, at, signOf(call), isInSteps, undoneBy(method, at));
    }
    for (Method callee : changes.ownCalleesOf(method, call)) {
      if (seen.add(callee)) {
        for (AbstractInsnNode each : changes.toParametersOf(callee)) {
          InputChange change = of(callee, each, toCount, seen);
          if (change.sign != Sign.COUNT) {
            toCount.accept(change);
          }
        }
      }
    }
    return ofCall(method, at);
  }

  private Sign signOf(MethodInsnNode call) {
    if (call.desc.endsWith(")Z") && call.name.matches(SAYS_IF_IT_CHANGED)) {
      return Sign.TRUE;
    } else if (call.getOpcode() == INVOKESPECIAL) {
      return Sign.NONE;
    } else if (is(call, "java/util/Map", NEEDS_ITS_KEY)) {
      return Sign.KEY_WAS_THERE;
    } else if (is(call, "java/util/Map", "putIfAbsent\\(.*\\)Ljava/lang/Object;")) {
      return Sign.NULL;
    }
    return call.getOpcode() != INVOKESTATIC
            && call.name.startsWith("poll")
            && call.desc.startsWith("()L")
        ? Sign.NOT_NULL
        : Sign.NONE;
  }

  private boolean is(MethodInsnNode call, String type, String signature) {
    return hierarchy.isSubtype(call.owner, type) && (call.name + call.desc).matches(signature);
  }

  /** An undoing is looked for only where the method can no longer return. */
  private AbstractInsnNode undoneBy(Method method, AbstractInsnNode second) {
    if (CacheClearing.reaches(second, Instructions::isReturn, _ -> false)) {
      return null;
    }
    OperandSources code = sources.computeIfAbsent(method, OperandSources::new);
    return Stream.of(method.node().instructions.toArray())
        .takeWhile(first -> first != second)
        .filter(first -> restoresField(code, first, second) || takesOut(code, first, second))
        .reduce((_, later) -> later)
        .orElse(null);
  }

  /** As {@code price = old} does, or {@code count -= n} after {@code count += n}. */
  private static boolean restoresField(
      OperandSources code, AbstractInsnNode first, AbstractInsnNode second) {
    if (first.getOpcode() != PUTFIELD
        || second.getOpcode() != PUTFIELD
        || !isSameField(code, first, second)) {
      return false;
    }
    AbstractInsnNode there = only(code.of(first, 1));
    AbstractInsnNode back = only(code.of(second, 1));
    if (isReadOf(code, back, first)) {
      return !CacheClearing.reaches(first, back::equals, _ -> false);
    }
    return there != null
        && back != null
        && ((adds(there) && subtracts(back)) || (subtracts(there) && adds(back)))
        && isReadOf(code, only(code.of(there, 0)), first)
        && isReadOf(code, only(code.of(back, 0)), first)
        && CacheClearing.reaches(first, only(code.of(back, 0))::equals, _ -> false)
        && isSame(only(code.of(there, 1)), only(code.of(back, 1)));
  }

  private static boolean adds(AbstractInsnNode instruction) {
    return instruction.getOpcode() == IADD || instruction.getOpcode() == LADD;
  }

  private static boolean subtracts(AbstractInsnNode instruction) {
    return instruction.getOpcode() == ISUB || instruction.getOpcode() == LSUB;
  }

  /** As {@code removeLast} does after a list's {@code add}. */
  private boolean takesOut(OperandSources code, AbstractInsnNode first, AbstractInsnNode second) {
    if (!(first instanceof MethodInsnNode put && second instanceof MethodInsnNode take)
        || !isSameReceiver(code, put, take)) {
      return false;
    } else if (is(put, "java/util/Set", "add\\(Ljava/lang/Object;\\)Z")) {
      return is(take, "java/util/Set", "remove\\(Ljava/lang/Object;\\)Z")
          && isSame(only(code.of(put, 1)), only(code.of(take, 1)));
    }
    String append = "add(Last)?\\(Ljava/lang/Object;\\).";
    return (is(put, "java/util/List", append) || is(put, "java/util/Deque", append))
        && (take.name.equals("removeLast") || removesAtLastIndex(code, put, take));
  }

  private boolean removesAtLastIndex(OperandSources code, MethodInsnNode put, MethodInsnNode take) {
    return is(take, "java/util/List", "remove\\(I\\).*")
        && only(code.of(take, 1)) instanceof AbstractInsnNode index
        && index.getOpcode() == ISUB
        && only(code.of(index, 1)) instanceof AbstractInsnNode one
        && one.getOpcode() == ICONST_1
        && only(code.of(index, 0)) instanceof MethodInsnNode size
        && size.name.equals("size")
        && isSameReceiver(code, size, take)
        && CacheClearing.reaches(put, size::equals, _ -> false);
  }

  private static boolean isSameReceiver(
      OperandSources code, AbstractInsnNode one, AbstractInsnNode other) {
    AbstractInsnNode its = only(code.receiverOf(one));
    AbstractInsnNode others = only(code.receiverOf(other));
    return its != null && its.getOpcode() == GETFIELD
        ? isReadOf(code, others, its)
        : isSame(its, others);
  }

  /** One parameter, or the number 1. */
  private static boolean isSame(AbstractInsnNode one, AbstractInsnNode other) {
    return one != null
        && other != null
        && switch (one.getOpcode()) {
          case ICONST_1, LCONST_1 -> one.getOpcode() == other.getOpcode();
          default -> one == other && one instanceof VarInsnNode;
        };
  }

  private static boolean isReadOf(
      OperandSources code, AbstractInsnNode read, AbstractInsnNode access) {
    return read != null && read.getOpcode() == GETFIELD && isSameField(code, read, access);
  }

  private static boolean isSameField(
      OperandSources code, AbstractInsnNode one, AbstractInsnNode other) {
    return ((FieldInsnNode) one).name.equals(((FieldInsnNode) other).name)
        && only(code.receiverOf(one)) instanceof VarInsnNode parameter
        && parameter == only(code.receiverOf(other));
  }

  private static AbstractInsnNode only(Set<AbstractInsnNode> sources) {
    return sources.size() == 1 ? sources.iterator().next() : null;
  }
}
