package baton.compiler.meter;

import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ANEWARRAY;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.LCONST_1;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.NEWARRAY;
import static org.objectweb.asm.Opcodes.POP2;
import static org.objectweb.asm.Opcodes.T_BOOLEAN;

import baton.compiler.application.Hierarchy;
import baton.compiler.meter.MeteredInstruction.Scratch;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MultiANewArrayInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Adds a charge before each {@code new}. The sizes are fixed here, and not taken from the JVM's
 * layout of objects, so that every worker charges alike.
 */
final class AllocationMeter {
  private static final int HEADER_BYTES = 12;
  private static final int LIBRARY_OBJECT_BYTES = 24;
  private static final int STACK_TRACE_BYTES = 200;

  /**
   * Boxing is not charged for, so a field or an array element that can hold a box is charged for
   * the box as well.
   */
  private static final Pattern BOXES = Pattern.compile("Ljava/lang/(Integer|Long|Float|Double);");

  private static final Pattern DATES =
      Pattern.compile(
          "Ljava/(util/UUID|time/(Instant|Duration|Period|YearMonth|\\w*(Date|Time)));");

  /** The element types of NEWARRAY, from T_BOOLEAN up. */
  private static final String PRIMITIVES = "ZCFDBSIJ";

  private static final Charge BYTES = Charge.named("Allocation.bytes", 1);
  private static final Charge ARRAY = Charge.named("Allocation.array", 2);
  private static final Charge DIMENSION = Charge.named("Allocation.dimension", 3);

  private final Hierarchy hierarchy;

  AllocationMeter(Hierarchy hierarchy) {
    this.hierarchy = hierarchy;
  }

  void meter(MeteredInstruction site, AbstractInsnNode instruction) {
    switch (instruction) {
      case TypeInsnNode type when type.getOpcode() == NEW -> object(site, type.desc);
      case TypeInsnNode type when type.getOpcode() == ANEWARRAY ->
          array(site, bytesOf(Type.getObjectType(type.desc).getDescriptor()));
      case IntInsnNode type when type.getOpcode() == NEWARRAY ->
          array(site, bytesOf(PRIMITIVES.substring(type.operand - T_BOOLEAN)));
      case MultiANewArrayInsnNode arrays -> dimensions(site, arrays);
      default -> {}
    }
  }

  private void object(MeteredInstruction site, String type) {
    long fieldBytes =
        hierarchy.superclasses(type).stream()
            .filter(each -> !isLibrary(each.name))
            .flatMap(each -> each.fields.stream())
            .filter(field -> (field.access & ACC_STATIC) == 0)
            .mapToInt(field -> bytesOf(field.desc))
            .sum();
    boolean isConstantLambda =
        fieldBytes == 0 && hierarchy.isSubtype(type, "baton/abi/LoweredLambda");
    if (!isConstantLambda) {
      long trace = hierarchy.isSubtype(type, "java/lang/Throwable") ? STACK_TRACE_BYTES : 0;
      long base = isLibrary(type) ? LIBRARY_OBJECT_BYTES : HEADER_BYTES;
      site.before(new LdcInsnNode(base + fieldBytes + trace));
      site.before(BYTES.call());
    }
  }

  private static void array(MeteredInstruction site, int elementBytes) {
    site.before(new InsnNode(DUP));
    site.before(new LdcInsnNode(elementBytes));
    site.before(ARRAY.call());
  }

  private static void dimensions(MeteredInstruction site, MultiANewArrayInsnNode arrays) {
    List<Scratch> lengths = site.spill(Collections.nCopies(arrays.dims, Type.INT_TYPE));
    site.before(new InsnNode(LCONST_1));
    for (int level = 0; level < arrays.dims; level++) {
      site.before(lengths.get(level).load());
      site.before(new LdcInsnNode(bytesOf(arrays.desc.substring(level + 1))));
      site.before(DIMENSION.call());
    }
    site.before(new InsnNode(POP2));
    site.reload(lengths);
  }

  private static boolean isLibrary(String type) {
    return type.startsWith("java/") || type.startsWith("baton/");
  }

  private static int bytesOf(String descriptor) {
    return switch (descriptor.charAt(0)) {
      case 'L' ->
          BOXES.matcher(descriptor).matches() ? 16 : DATES.matcher(descriptor).matches() ? 52 : 4;
      case 'Z', 'B' -> 1;
      case 'C', 'S' -> 2;
      case 'J', 'D' -> 8;
      default -> 4;
    };
  }
}
