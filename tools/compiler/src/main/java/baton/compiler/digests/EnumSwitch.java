package baton.compiler.digests;

import static org.objectweb.asm.Opcodes.ACC_ENUM;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.IALOAD;
import static org.objectweb.asm.Opcodes.IASTORE;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.IF_ACMPEQ;
import static org.objectweb.asm.Opcodes.SIPUSH;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.objectweb.asm.tree.*;

/**
 * A switch over an enum, by the constants of its cases. The instruction has only numbers: ordinals,
 * or those of a table that all the switches of a class share. An edit elsewhere changes both.
 */
public record EnumSwitch(List<Case> cases, LabelNode otherwise) {
  public record Case(FieldInsnNode constant, LabelNode label) {}

  /**
   * What stands for the instruction in a digest: constants in place of their numbers, and no table.
   * That is not code that could run.
   */
  public static List<AbstractInsnNode> byConstants(
      AbstractInsnNode instruction, Function<String, ClassNode> classes) {
    List<AbstractInsnNode> parts = new ArrayList<>();
    if (at(instruction, classes) instanceof EnumSwitch choice) {
      for (Case each : choice.cases) {
        parts.add(each.constant);
        parts.add(new JumpInsnNode(IF_ACMPEQ, each.label));
      }
      parts.add(new JumpInsnNode(GOTO, choice.otherwise));
    } else if (comparedAt(instruction, classes) instanceof FieldInsnNode only) {
      parts.add(only);
    } else if (!(instruction instanceof FieldInsnNode access && isTable(access))) {
      parts.add(instruction);
      parts.addAll(tableAt(instruction, classes).values());
    }
    return parts;
  }

  /** Whether the class was made to hold the tables. */
  public static boolean holdsTables(ClassNode type) {
    return type.fields.stream().anyMatch(field -> isTable(field.name));
  }

  /** Whether it reads one of the tables that the compilers of Java and Kotlin make. */
  static boolean isTable(FieldInsnNode access) {
    return isTable(access.name);
  }

  private static boolean isTable(String field) {
    return field.startsWith("$SwitchMap$") || field.startsWith("$EnumSwitchMapping$");
  }

  /** Null for any other instruction. The function gives null for the JDK's classes. */
  static EnumSwitch at(AbstractInsnNode instruction, Function<String, ClassNode> classes) {
    Map<Integer, LabelNode> labels = new HashMap<>();
    LabelNode otherwise;
    if (instruction instanceof TableSwitchInsnNode table) {
      table.labels.forEach(label -> labels.put(table.min + labels.size(), label));
      otherwise = table.dflt;
    } else if (instruction instanceof LookupSwitchInsnNode lookup) {
      lookup.labels.forEach(label -> labels.put(lookup.keys.get(labels.size()), label));
      otherwise = lookup.dflt;
    } else {
      return null;
    }
    labels.values().removeIf(label -> label == otherwise);
    Map<Integer, FieldInsnNode> constants = constantsFor(previous(instruction), classes);
    if (constants.isEmpty() || !constants.keySet().containsAll(labels.keySet())) {
      return null;
    }
    List<Case> cases = new ArrayList<>();
    labels.forEach((key, label) -> cases.add(new Case(constants.get(key), label)));
    cases.sort(Comparator.comparing(each -> each.constant.name));
    return new EnumSwitch(cases, otherwise);
  }

  /**
   * Kotlin compiles a single case as a comparison with a number of the table. This gives the
   * constant if the instruction pushes that number, and otherwise null.
   */
  static FieldInsnNode comparedAt(AbstractInsnNode push, Function<String, ClassNode> classes) {
    return push.getPrevious() != null
            && push.getPrevious().getOpcode() == IALOAD
            && push.getOpcode() > ICONST_0
            && push.getOpcode() <= SIPUSH
        ? constantsFor(push.getPrevious(), classes).get(numberAt(push))
        : null;
  }

  /** The whole table, if the instruction reads a number from one for any other use. */
  static Map<Integer, FieldInsnNode> tableAt(
      AbstractInsnNode load, Function<String, ClassNode> classes) {
    return load.getOpcode() == IALOAD
            && at(load.getNext(), classes) == null
            && comparedAt(load.getNext(), classes) == null
        ? new TreeMap<>(constantsFor(load, classes))
        : Map.of();
  }

  /** What each number stands for, if the instruction gives one for an enum constant. */
  private static Map<Integer, FieldInsnNode> constantsFor(
      AbstractInsnNode before, Function<String, ClassNode> classes) {
    if (before instanceof MethodInsnNode call
        && call.name.equals("ordinal")
        && classes.apply(call.owner) instanceof ClassNode type) {
      return byOrdinal(type);
    } else if (before.getOpcode() == IALOAD
        && previous(before) instanceof MethodInsnNode call
        && call.name.equals("ordinal")) {
      for (AbstractInsnNode each = call; each != null; each = each.getPrevious()) {
        if (each instanceof FieldInsnNode table
            && isTable(table)
            && classes.apply(table.owner) instanceof ClassNode owner
            && !entriesOf(owner, table.name, call.owner).isEmpty()) {
          return entriesOf(owner, table.name, call.owner);
        }
      }
    }
    return Map.of();
  }

  private static Map<Integer, FieldInsnNode> byOrdinal(ClassNode type) {
    Map<Integer, FieldInsnNode> constants = new HashMap<>();
    for (FieldNode field : type.fields) {
      if ((field.access & ACC_ENUM) != 0) {
        constants.put(
            constants.size(), new FieldInsnNode(GETSTATIC, type.name, field.name, field.desc));
      }
    }
    return constants;
  }

  /** Java reads the table before each entry. Kotlin fills it first, and stores it afterwards. */
  private static Map<Integer, FieldInsnNode> entriesOf(
      ClassNode owner, String table, String enumName) {
    Map<String, Map<Integer, FieldInsnNode>> tables = new HashMap<>();
    Map<Integer, FieldInsnNode> filling = new HashMap<>();
    for (MethodNode method : owner.methods) {
      for (AbstractInsnNode each : method.instructions) {
        if (each instanceof FieldInsnNode access && isTable(access)) {
          if (access.getOpcode() == GETSTATIC) {
            filling = tables.computeIfAbsent(access.name, _ -> new HashMap<>());
          } else {
            tables.put(access.name, table.startsWith("$SwitchMap$") ? new HashMap<>() : filling);
            filling = new HashMap<>();
          }
        } else if (each.getOpcode() == IASTORE
            && previous(previous(previous(each))) instanceof FieldInsnNode constant
            && constant.owner.equals(enumName)) {
          filling.put(numberAt(previous(each)), constant);
        }
      }
    }
    return tables.getOrDefault(table, Map.of());
  }

  private static int numberAt(AbstractInsnNode push) {
    return push instanceof IntInsnNode number ? number.operand : push.getOpcode() - ICONST_0;
  }

  private static AbstractInsnNode previous(AbstractInsnNode instruction) {
    AbstractInsnNode before = instruction.getPrevious();
    return before.getOpcode() < 0 ? previous(before) : before;
  }
}
