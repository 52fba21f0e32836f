package baton.compiler.check.sharing;

import baton.compiler.application.Field;
import org.objectweb.asm.tree.AbstractInsnNode;

/** Where a reference comes from. Within one state, equal origins are the same object. */
sealed interface Origin {
  /** Null, a literal, or something else that cannot change. */
  Origin IMMUTABLE = new Made(null, null, Kind.IMMUTABLE);

  /** The receiver, if there is one, is parameter 0. */
  record Parameter(int index) implements Origin {}

  record Constant(Field field) implements Origin {}

  /** What the field held when the method began, or after the call that its owner assigned it in. */
  record Member(Origin parent, Field field, AbstractInsnNode assignedIn) implements Origin {
    Member(Origin parent, Field field) {
      this(parent, field, null);
    }
  }

  /** Something that an instruction took out of an array or a collection. */
  record Element(Origin parent, AbstractInsnNode site) implements Origin {}

  /** Something that appeared at an instruction. The detail tells several apart. */
  record Made(AbstractInsnNode site, Object detail, Kind kind) implements Origin {}

  enum Kind {
    ENTITY,
    IMMUTABLE,
    UNKNOWN
  }

  /** The object that this was read from, or null. */
  default Origin parent() {
    return null;
  }

  default Origin root() {
    return parent() == null ? this : parent().root();
  }

  default boolean isFrom(Origin start) {
    return equals(start) || (parent() != null && parent().isFrom(start));
  }

  default int depth() {
    return parent() == null ? 0 : parent().depth() + 1;
  }

  default boolean isImmutable() {
    return this instanceof Made made && made.kind() == Kind.IMMUTABLE;
  }

  /** Whether running that instruction again makes this name mean another object. */
  default boolean dependsOn(AbstractInsnNode instruction) {
    return switch (this) {
      case Made made -> made.site() == instruction;
      case Element element -> element.site() == instruction || parent().dependsOn(instruction);
      case Member member -> member.assignedIn() == instruction || parent().dependsOn(instruction);
      case Parameter _, Constant _ -> false;
    };
  }
}
