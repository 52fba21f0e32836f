package baton.compiler.state;

import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.DCMPG;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IFLE;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.LCMP;

import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.code.Instructions;
import baton.compiler.code.OldNames;
import baton.review.upgrade.DeclaredMigration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.util.Printer;

/**
 * What a migration does, step by step, without the widths of numbers and with each field under its
 * first name. So it stays the same when a field that the migration uses is widened or renamed.
 */
final class MigrationOutline {
  /** The instructions that come and go with the width of a number, and those that make no value. */
  private static final Pattern UNSEEN =
      Pattern.compile("DUP.*|POP2?|I2.|L2[FD]|F2D|[LFD]CMP.?|NEW|CHECKCAST");

  private static final Pattern WIDTH =
      Pattern.compile(
          "^[ILFD](?=ADD|SUB|MUL|DIV|REM|NEG|U?SH|AND|X?OR|A?LOAD|A?STORE|RETURN)|_ICMP");

  private final Hierarchy hierarchy;
  private final List<String> steps = new ArrayList<>();

  /** Labels and variables are numbered as they first appear, since a wider one takes two slots. */
  private final Map<Object, Integer> numbers = new HashMap<>();

  MigrationOutline(Hierarchy hierarchy) {
    this.hierarchy = hierarchy;
  }

  List<String> steps() {
    return List.copyOf(steps);
  }

  /** Adds the instructions of one method. */
  void add(List<AbstractInsnNode> body) {
    numbers.clear();
    Set<LabelNode> targets =
        body.stream()
            .flatMap(each -> Instructions.jumpTargets(each).stream())
            .collect(Collectors.toSet());
    int previous = 0;
    for (AbstractInsnNode instruction : body) {
      int opcode = instruction.getOpcode();
      if (instruction instanceof LabelNode label && targets.contains(label)) {
        steps.add(numberOf(label) + ":");
      } else if (opcode >= 0) {
        if (opcode >= IFEQ && opcode <= IFLE && (previous < LCMP || previous > DCMPG)) {
          addConstant(0); // A wider number is compared with an explicit zero.
        }
        addStep(instruction);
        previous = opcode;
      }
    }
  }

  private void addStep(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    String name = Printer.OPCODES[opcode];
    Object literal = Instructions.literalOf(instruction).orElse(null);
    if (literal != null || opcode == ACONST_NULL) {
      addConstant(literal);
    } else if (instruction instanceof FieldInsnNode access && opcode == GETSTATIC) {
      addConstant(firstNameOf(access));
    } else if (instruction instanceof MethodInsnNode call) {
      addCall(call);
    } else if (!UNSEEN.matcher(name).matches()) {
      steps.add(WIDTH.matcher(name).replaceFirst("") + " " + operandsOf(instruction));
    }
  }

  private void addCall(MethodInsnNode call) {
    boolean isBoxing =
        call.owner.matches("java/lang/(Byte|Short|Integer|Long|Float|Double|Number)")
            && call.name.matches("valueOf|.*Value");
    if (call.desc.startsWith("()")
        && (call.getOpcode() == INVOKESTATIC || call.name.equals("<init>"))) {
      addConstant(call.name + "()");
    } else if (!isBoxing) {
      steps.add("CALL " + call.name);
    }
  }

  private void addConstant(Object value) {
    steps.add(DeclaredMigration.CONSTANT + String.valueOf(value).replaceFirst("[.]0$", ""));
  }

  private String operandsOf(AbstractInsnNode instruction) {
    return switch (instruction) {
      case FieldInsnNode access -> firstNameOf(access);
      case VarInsnNode variable -> numberOf(variable.var);
      case IincInsnNode increment -> numberOf(increment.var) + "+" + increment.incr;
      case InvokeDynamicInsnNode site ->
          site.name + Stream.of(site.bsmArgs).filter(String.class::isInstance).toList();
      default ->
          Instructions.jumpTargets(instruction).stream()
              .map(this::numberOf)
              .collect(Collectors.joining(","));
    };
  }

  private String firstNameOf(FieldInsnNode access) {
    return hierarchy.resolve(access) instanceof Field field
        ? OldNames.in(field.node().visibleAnnotations).stream().findFirst().orElse(access.name)
        : access.name;
  }

  private String numberOf(Object labelOrSlot) {
    numbers.putIfAbsent(labelOrSlot, numbers.size());
    return numbers.get(labelOrSlot).toString();
  }
}
