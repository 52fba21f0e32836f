package baton.steps.values;

import baton.steps.Context;
import java.util.ArrayList;
import java.util.List;

/** The arguments of the call about to be made that, as the compiler proved, no frame will use. */
public final class Moves {
  private final List<Object> whole = new ArrayList<>();
  private final List<Object> outermost = new ArrayList<>();

  Moves() {}

  /** No frame of the sender's will reach the value, or anything in it. */
  public static void offerWhole(Object value) {
    Context.current().values.moves.whole.add(value);
  }

  /** No frame of the sender's will reach the value itself. */
  public static void offerOutermost(Object value) {
    Context.current().values.moves.outermost.add(value);
  }

  /** Begins the callee of a call with offers, since the call may not have crossed. */
  public static void withdraw() {
    Context.current().values.moves.clear();
  }

  void clear() {
    if (!whole.isEmpty() || !outermost.isEmpty()) {
      whole.clear();
      outermost.clear();
    }
  }

  boolean isWhollyOffered(Object value) {
    return has(whole, value);
  }

  boolean isOffered(Object value) {
    return has(outermost, value);
  }

  private static boolean has(List<Object> offers, Object value) {
    for (Object offer : offers) {
      if (offer == value) {
        return true;
      }
    }
    return false;
  }
}
