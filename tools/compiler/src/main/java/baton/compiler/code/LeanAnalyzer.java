package baton.compiler.code;

import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.IINC;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.ISTORE;

import java.util.HashMap;
import java.util.Map;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.Interpreter;
import org.objectweb.asm.tree.analysis.Value;

/**
 * An analyzer that copes with methods of any size. ASM's own copies every local twice for each pair
 * of instruction and handler, and gives up after 2 GB of that, which nested finally blocks can
 * reach. This one skips a handler whose last input had the very same locals.
 */
public class LeanAnalyzer<V extends Value> extends Analyzer<V> {
  private record Handler(LabelNode start, String caughtType) {}

  private final Map<Handler, Object[]> lastShown = new HashMap<>();
  private InsnList instructions;

  public LeanAnalyzer(Interpreter<V> interpreter) {
    super(interpreter);
    setComputeLimits(Integer.MAX_VALUE, Long.MAX_VALUE);
  }

  @Override
  protected void init(String owner, MethodNode method) {
    instructions = method.instructions;
    lastShown.clear();
  }

  @Override
  protected boolean newControlFlowExceptionEdge(int index, TryCatchBlockNode block) {
    newControlFlowExceptionEdge(index, instructions.indexOf(block.handler));
    Frame<V> frame = getFrames()[index];
    Handler handler = new Handler(block.handler, block.type);
    boolean isNews = !lastShown.containsKey(handler) || changesLocals(instructions.get(index));
    Object[] shown = lastShown.computeIfAbsent(handler, _ -> new Object[frame.getLocals()]);
    for (int local = 0; local < frame.getLocals(); local++) {
      V value = frame.getLocal(local);
      if (value != shown[local] && !value.equals(shown[local])) {
        shown[local] = value;
        isNews = true;
      }
    }
    return isNews;
  }

  private static boolean changesLocals(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    return (opcode >= ISTORE && opcode <= ASTORE) || opcode == IINC || opcode == INVOKESPECIAL;
  }
}
