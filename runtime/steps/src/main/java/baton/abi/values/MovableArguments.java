package baton.abi.values;

import java.util.ArrayList;
import java.util.List;

/**
 * The arguments of the next call to an entity that the caller will never use again, as the compiler
 * has proved. They can be moved to the callee, which may then change them, instead of being frozen.
 * Compiled code lists them here just before the call.
 */
public final class MovableArguments {
  private final List<Object> whole = new ArrayList<>();
  private final List<Object> outermost = new ArrayList<>();

  MovableArguments() {}

  /** No frame of the sender's will reach the value, or anything in it. */
  public static void allowWhole(Object value) {
    Context.current().values.movable.whole.add(value);
  }

  /** No frame of the sender's will reach the value itself. */
  public static void allowOutermost(Object value) {
    Context.current().values.movable.outermost.add(value);
  }

  /**
   * Forgets the list. Compiled code calls this on entering a method that may have been called with
   * movable arguments. A call that stayed in one entity transfers nothing, and would leave the list
   * for the next call to find.
   */
  public static void withdraw() {
    Context.current().values.movable.clear();
  }

  void clear() {
    if (!whole.isEmpty() || !outermost.isEmpty()) {
      whole.clear();
      outermost.clear();
    }
  }

  boolean isWhollyMovable(Object value) {
    return has(whole, value);
  }

  boolean isMovable(Object value) {
    return has(outermost, value);
  }

  private static boolean has(List<Object> arguments, Object value) {
    for (Object argument : arguments) {
      if (argument == value) {
        return true;
      }
    }
    return false;
  }
}
