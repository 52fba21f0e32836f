package baton.compiler.split;

import baton.compiler.application.Method;
import baton.compiler.liveness.LiveValue;
import java.util.List;
import java.util.stream.Collectors;

/** A method and its splits, in the order of its code. */
public record SplitMethod(Method method, List<Split> splits) {
  /** Checks what emitting relies on. A failure is a bug in the compiler. */
  public SplitMethod {
    splits = List.copyOf(splits);
    for (Split split : splits) {
      require(method.node().instructions.contains(split.call()), "the call is gone", split);
      require(split.hasFrame() || split.live().isEmpty(), "values but no frame", split);
      require(!split.hasFrame() || !method.isConstructor(), "a frame in a constructor", split);
      for (LiveValue value : split.live()) {
        require(value.slot().type() != null, value.name() + " is live but unassigned", split);
        require(value.slot().allocation() == null, value.name() + " is unconstructed", split);
      }
    }
  }

  private static void require(boolean holds, String otherwise, Split split) {
    if (!holds) {
      throw new IllegalStateException(
          otherwise + " at the call of " + split.call().name + " on line " + split.line());
    }
  }

  @Override
  public String toString() {
    return splits.stream()
        .map(split -> "\n  " + split)
        .collect(Collectors.joining("", method.toString(), ""));
  }
}
