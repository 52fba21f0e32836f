package baton.compiler.meter;

import static org.objectweb.asm.Opcodes.*;

import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Charges for long runs of straight-line code. The price of a loop turn or a call covers a fixed
 * number of instructions, so small loops and methods get no charge here. A basic block that may run
 * after that credit is used up pays in advance for itself. Only the path that runs pays, so a large
 * switch in a loop costs what one case costs.
 */
final class LengthMeter {
  private static final int COVERED_BY_A_TURN = 128;
  private static final int COVERED_BY_A_CALL = 48;

  /** Paying for this much at once keeps charges out of most blocks. */
  private static final int LEAST_PAYMENT = 64;

  private static final Pattern TABLES = Pattern.compile("java/util/\\w*(Map|Set)");
  private static final Charge INSTRUCTIONS = Charge.named("ControlFlow.instructions", 1);

  private final MethodNode code;
  private final Set<LabelNode> loopHeads = new HashSet<>();

  /** For each label, the least credit of instructions that is left on any path to it. */
  private final Map<LabelNode, Integer> creditAt = new HashMap<>();

  private LengthMeter(MethodNode code) {
    this.code = code;
  }

  static void insert(MethodNode code) {
    LengthMeter meter = new LengthMeter(code);
    meter.charge(meter.findBlocks());
  }

  private List<List<AbstractInsnNode>> findBlocks() {
    Set<LabelNode> targets = new HashSet<>();
    code.tryCatchBlocks.forEach(block -> targets.add(block.handler));
    Set<LabelNode> passed = new HashSet<>();
    for (AbstractInsnNode instruction : code.instructions) {
      if (instruction instanceof LabelNode label) {
        passed.add(label);
      }
      for (LabelNode target : Instructions.jumpTargets(instruction)) {
        targets.add(target);
        if (passed.contains(target)) {
          loopHeads.add(target);
        }
      }
    }
    List<List<AbstractInsnNode>> blocks = new ArrayList<>();
    boolean hasEnded = true;
    for (AbstractInsnNode instruction : code.instructions) {
      if (hasEnded || (instruction instanceof LabelNode label && targets.contains(label))) {
        blocks.add(new ArrayList<>());
      }
      blocks.getLast().add(instruction);
      hasEnded =
          !Instructions.fallsThrough(instruction)
              || !Instructions.jumpTargets(instruction).isEmpty();
    }
    return blocks;
  }

  private void charge(List<List<AbstractInsnNode>> blocks) {
    int credit = COVERED_BY_A_CALL;
    for (List<AbstractInsnNode> block : blocks) {
      if (block.getFirst() instanceof LabelNode label) {
        credit =
            loopHeads.contains(label)
                ? COVERED_BY_A_TURN
                : Math.min(credit, creditAt.getOrDefault(label, credit));
      }
      credit -= block.stream().mapToInt(LengthMeter::weight).sum();
      if (credit < 0) {
        int payment = Math.ceilDiv(-credit, LEAST_PAYMENT) * LEAST_PAYMENT;
        pay(block, payment);
        credit += payment;
      }
      for (LabelNode target : Instructions.jumpTargets(block.getLast())) {
        creditAt.merge(target, credit, Math::min);
      }
      credit = Instructions.fallsThrough(block.getLast()) ? credit : COVERED_BY_A_TURN;
    }
  }

  private void pay(List<AbstractInsnNode> block, int weight) {
    AbstractInsnNode first =
        block.stream().filter(each -> each.getOpcode() >= 0).findFirst().orElseThrow();
    Code payment = new Code().push(weight);
    code.instructions.insertBefore(first, payment.instructions());
    code.instructions.insertBefore(first, INSTRUCTIONS.call());
  }

  /**
   * Roughly the time, in simple instructions. What may follow a tail call weighs nothing, so that
   * no charge comes between it and its return.
   */
  private static int weight(AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call && TABLES.matcher(call.owner).matches()) {
      return 32;
    }
    return switch (instruction.getOpcode()) {
      case -1, GOTO, POP, POP2, CHECKCAST -> 0;
      case IRETURN, LRETURN, FRETURN, DRETURN, ARETURN, RETURN -> 0;
      case PUTFIELD, IASTORE, LASTORE, FASTORE, DASTORE, AASTORE, BASTORE, CASTORE, SASTORE -> 4;
      case IDIV, LDIV, FDIV, DDIV, IREM, LREM -> 8;
      case INVOKEVIRTUAL, INVOKESPECIAL, INVOKESTATIC, INVOKEINTERFACE, INVOKEDYNAMIC -> 8;
      case FREM, DREM -> 96;
      default -> 1;
    };
  }
}
