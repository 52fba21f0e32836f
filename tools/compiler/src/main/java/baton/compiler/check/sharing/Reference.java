package baton.compiler.check.sharing;

import org.objectweb.asm.Type;
import org.objectweb.asm.tree.analysis.BasicValue;

/** A reference in a variable or on the stack. */
final class Reference extends BasicValue {
  private static final Type OBJECT = Type.getType(Object.class);

  private final Origin origin;

  Reference(Origin origin) {
    super(OBJECT);
    this.origin = origin;
  }

  /** A primitive is as good as an immutable object. */
  static Origin originOf(BasicValue value) {
    return value instanceof Reference reference ? reference.origin : Origin.IMMUTABLE;
  }
}
