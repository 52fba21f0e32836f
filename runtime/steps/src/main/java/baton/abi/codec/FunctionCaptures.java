package baton.abi.codec;

import baton.abi.journal.Tracked;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Records what the JDK's functions and collectors were made from, while an application is being
 * loaded. Whatever a static holds must be frozen, but the JDK's lambdas do not let reflection see
 * what they captured.
 */
public final class FunctionCaptures {
  private static final ScopedValue<Map<Object, List<Object>>> PARTS = ScopedValue.newInstance();

  private FunctionCaptures() {}

  /** Runs initialisers and whatever examines their statics. It may be nested. */
  public static <T> T recording(Supplier<T> work) {
    return PARTS.isBound()
        ? work.get()
        : ScopedValue.where(PARTS, new IdentityHashMap<>()).call(work::get);
  }

  /**
   * Compiled code calls this after a JDK method has made a function or a collector: once with null,
   * to say that it was seen, and once with each operand of the call.
   */
  public static void note(Object result, Object part) {
    if (PARTS.isBound() && result != null && !(result instanceof Tracked)) {
      PARTS.get().computeIfAbsent(result, _ -> new ArrayList<>()).add(part);
    }
  }

  /** Null if it was not seen being made. */
  static List<Object> of(Object value) {
    return PARTS.isBound() ? PARTS.get().get(value) : null;
  }
}
