package baton.compiler.application;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_TRANSIENT;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DCMPL;
import static org.objectweb.asm.Opcodes.DCONST_0;
import static org.objectweb.asm.Opcodes.DLOAD;
import static org.objectweb.asm.Opcodes.DRETURN;
import static org.objectweb.asm.Opcodes.DSTORE;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.DUP2;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IFNE;
import static org.objectweb.asm.Opcodes.IFNONNULL;
import static org.objectweb.asm.Opcodes.IFNULL;
import static org.objectweb.asm.Opcodes.ILOAD;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.ISTORE;
import static org.objectweb.asm.Opcodes.LCMP;
import static org.objectweb.asm.Opcodes.LCONST_0;
import static org.objectweb.asm.Opcodes.LLOAD;
import static org.objectweb.asm.Opcodes.LRETURN;
import static org.objectweb.asm.Opcodes.LSTORE;
import static org.objectweb.asm.Opcodes.MONITOREXIT;
import static org.objectweb.asm.Opcodes.NOP;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import baton.abi.FromJson;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Recognises fields that only remember what a method has computed, as in {@code if (text == null)
 * text = ...; return text;}. The method takes no arguments, starts by testing the field, and
 * returns at once what it finds or stores there. No other method reads the field.
 *
 * <p>Such a field is not part of its object's JSON form. A getter that makes an empty list on first
 * use has the same shape, so the field must be transient, or a dependency's hash or text.
 */
public final class CacheFields {
  private static final Set<Integer> CLEARS = Set.of(ACONST_NULL, ICONST_0, LCONST_0, DCONST_0);

  private CacheFields() {}

  public static List<FieldNode> of(ClassNode type, boolean isOwn) {
    return type.fields.stream()
        .filter(field -> (field.access & (ACC_STATIC | ACC_FINAL | ACC_PRIVATE)) == ACC_PRIVATE)
        .filter(field -> field.desc.matches("[IJD]|[L\\[].*"))
        .filter(
            field ->
                methodOf(type, field) instanceof MethodNode method
                    && ((field.access & ACC_TRANSIENT) != 0
                        || (!isOwn && method.name.matches("hashCode|toString"))))
        .toList();
  }

  /**
   * Marks the caches that other code gives a value too, as a setter does. Such a value may be one
   * that the method would not compute, so it must not be dropped in silence.
   */
  public static void markAssigned(ClassNode type, boolean isOwn) {
    for (FieldNode cache : of(type, isOwn)) {
      MethodNode filler = methodOf(type, cache);
      if (type.methods.stream()
          .filter(method -> method != filler)
          .flatMap(method -> accesses(method, PUTFIELD, type, cache).stream())
          .anyMatch(write -> !CLEARS.contains(write.getPrevious().getOpcode()))) {
        cache
            .visitAnnotation(Type.getDescriptor(FromJson.Sets.class), true)
            .visit("value", cache.name);
      }
    }
  }

  /** The method that fills the cache, or null if the field is no cache. */
  public static MethodNode methodOf(ClassNode type, FieldNode field) {
    List<MethodNode> readers =
        type.methods.stream()
            .filter(each -> !accesses(each, GETFIELD, type, field).isEmpty())
            .toList();
    if (readers.size() != 1) {
      return null;
    }
    MethodNode method = readers.getFirst();
    List<AbstractInsnNode> writes = accesses(method, PUTFIELD, type, field);
    if (writes.size() != 1 || !method.desc.startsWith("()") || (method.access & ACC_STATIC) != 0) {
      return null;
    }
    try {
      Values values = new Values(method, new Analyzer<>(new Copies()).analyze(type.name, method));
      return values.isCaching(accesses(method, GETFIELD, type, field), writes.getFirst())
          ? method
          : null;
    } catch (AnalyzerException invalid) {
      return null;
    }
  }

  public static List<AbstractInsnNode> accesses(
      MethodNode method, int opcode, ClassNode type, FieldNode field) {
    return Arrays.stream(method.instructions.toArray())
        .filter(
            each ->
                each.getOpcode() == opcode
                    && each instanceof FieldInsnNode access
                    && access.owner.equals(type.name)
                    && access.name.equals(field.name))
        .toList();
  }

  private record Values(MethodNode method, Frame<SourceValue>[] frames) {
    boolean isCaching(List<AbstractInsnNode> reads, AbstractInsnNode write) {
      if (frames[method.instructions.indexOf(write)] == null
          || operand(write, 1) != Copies.RECEIVER
          || !reads.stream().allMatch(read -> operand(read, 0) == Copies.RECEIVER)) {
        return false;
      }
      AbstractInsnNode first = skipMoves(method.instructions.getFirst(), reads);
      if (!(skipComparisonWithZero(first) instanceof JumpInsnNode test)
          || operand(first, 0).insns.size() != 1
          || !reads.containsAll(operand(first, 0).insns)) {
        return false;
      }
      AbstractInsnNode ifFilled =
          switch (test.getOpcode()) {
            case IFNULL, IFEQ -> test.getNext();
            case IFNONNULL, IFNE -> test.label;
            default -> null;
          };
      Set<AbstractInsnNode> cached = new HashSet<>(reads);
      cached.addAll(operand(write, 0).insns);
      return ifFilled != null
          && returns(ifFilled, reads, cached)
          && returns(write.getNext(), reads, cached);
    }

    /** No jump tests a {@code long} or a {@code double} itself. */
    private static AbstractInsnNode skipComparisonWithZero(AbstractInsnNode at) {
      boolean compares =
          (at.getOpcode() == LCONST_0 && at.getNext().getOpcode() == LCMP)
              || (at.getOpcode() == DCONST_0 && at.getNext().getOpcode() == DCMPL);
      return compares ? at.getNext().getNext() : at;
    }

    private boolean returns(
        AbstractInsnNode from, List<AbstractInsnNode> reads, Set<AbstractInsnNode> cached) {
      AbstractInsnNode end = skipMoves(from, reads);
      return Set.of(ARETURN, IRETURN, LRETURN, DRETURN).contains(end.getOpcode())
          && operand(end, 0) != Copies.RECEIVER
          && cached.containsAll(operand(end, 0).insns);
    }

    /** The first instruction that does more than read the cache, move values or release a lock. */
    private AbstractInsnNode skipMoves(AbstractInsnNode from, List<AbstractInsnNode> reads) {
      AbstractInsnNode at = from;
      for (int left = method.instructions.size(); left > 0; left--) {
        boolean moves =
            switch (at.getOpcode()) {
              case -1, ALOAD, ILOAD, ASTORE, ISTORE, DUP, POP, CHECKCAST, MONITOREXIT, GOTO -> true;
              case LLOAD, DLOAD, LSTORE, DSTORE, DUP2 -> true;
              default -> reads.contains(at);
            };
        if (!moves) {
          break;
        }
        at = at.getOpcode() == GOTO ? ((JumpInsnNode) at).label : at.getNext();
      }
      return at;
    }

    private SourceValue operand(AbstractInsnNode instruction, int depth) {
      Frame<SourceValue> frame = frames[method.instructions.indexOf(instruction)];
      return frame == null ? new SourceValue(1) : frame.getStack(frame.getStackSize() - 1 - depth);
    }
  }

  private static final class Copies extends OriginInterpreter {
    static final SourceValue RECEIVER = new SourceValue(1, new InsnNode(NOP));

    @Override
    public SourceValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
      return RECEIVER;
    }
  }
}
