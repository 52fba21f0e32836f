package baton.compiler.liveness;

import baton.compiler.code.Names;
import baton.compiler.code.Slot;

/**
 * Something that the rest of a method needs.
 *
 * @param local the slot of its variable, or {@link #OPERAND}
 */
public record LiveValue(String name, Slot slot, int local) {
  /** It waits on the operand stack, like {@code total} in {@code total + seat.price()}. */
  public static final int OPERAND = -1;

  public boolean isOperand() {
    return local == OPERAND;
  }

  /** A value that is known to be null has no class, and needs no room in the frame. */
  public boolean isSaved() {
    return !slot.isNull();
  }

  @Override
  public String toString() {
    return Names.simple(slot.type()) + " " + name;
  }
}
