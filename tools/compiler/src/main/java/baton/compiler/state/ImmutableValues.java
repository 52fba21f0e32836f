package baton.compiler.state;

import baton.compiler.application.Hierarchy;
import baton.compiler.code.MethodFlow;
import baton.compiler.code.Types;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** The values that a constructor cannot change once it has made them. */
record ImmutableValues(Hierarchy hierarchy) {
  private static final Pattern OF_THE_JDK =
      Pattern.compile(
          "java/(lang/String|math/.*|time/[^/]*|util/(UUID|Currency|Locale|regex/Pattern))");

  boolean includeAllOf(Type type) {
    return type != null && includeAllOf(type, new HashSet<>());
  }

  private boolean includeAllOf(Type type, Set<Type> seen) {
    if (type.getSort() != Type.OBJECT) {
      return type.getSort() != Type.ARRAY;
    } else if (!seen.add(type)
        || Types.primitiveOf(type) != null
        || OF_THE_JDK.matcher(type.getInternalName()).matches()) {
      return true;
    }
    return hierarchy.find(type.getInternalName()) instanceof ClassNode declared
        && ((declared.access & Opcodes.ACC_ENUM) != 0
            || ("java/lang/Record".equals(declared.superName)
                && declared.fields.stream()
                    .filter(field -> (field.access & Opcodes.ACC_STATIC) == 0)
                    .allMatch(field -> includeAllOf(Type.getType(field.desc), seen))));
  }

  /** Whether the instruction makes one of the JDK's unmodifiable collections, of such values. */
  boolean isMadeBy(AbstractInsnNode instruction, MethodFlow flow) {
    return instruction instanceof MethodInsnNode call
        && call.owner.matches("java/util/(List|Set|Map)")
        && call.name.equals("of")
        && IntStream.range(0, Type.getArgumentCount(call.desc))
            .allMatch(depth -> includeAllOf(flow.operand(call, depth).type()));
  }
}
