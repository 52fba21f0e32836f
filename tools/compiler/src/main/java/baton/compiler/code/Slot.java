package baton.compiler.code;

import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.analysis.Value;

/**
 * What is known about a local variable or an operand.
 *
 * @param type as the verifier sees it, so small integers are ints; null if there is no usable value
 * @param isThis whether it is the method's own receiver on every path
 * @param allocation the {@code NEW} that made it, until its constructor has run
 */
public record Slot(Type type, boolean isThis, AbstractInsnNode allocation) implements Value {
  public static final Type NULL = Type.getObjectType("null");

  static Slot of(Type type) {
    return new Slot(type, false, null);
  }

  public boolean isNull() {
    return NULL.equals(type);
  }

  @Override
  public int getSize() {
    return type == null ? 1 : type.getSize();
  }
}
