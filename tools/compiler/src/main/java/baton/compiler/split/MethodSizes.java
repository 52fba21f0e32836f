package baton.compiler.split;

import org.objectweb.asm.commons.CodeSizeEvaluator;

/** Foresees which methods would outgrow the JVM's 64 KB if they were split. */
final class MethodSizes {
  /** Leaves room for the write barriers that are added afterwards. */
  private static final int MAX_BYTES = 48_000;

  private static final int BYTES_PER_SPLIT = 64;
  private static final int BYTES_PER_LIVE_VALUE = 16;

  private MethodSizes() {}

  static boolean isTooLarge(SplitMethod method) {
    CodeSizeEvaluator size = new CodeSizeEvaluator(null);
    method.method().node().instructions.accept(size);
    int added =
        method.splits().stream()
            .filter(Split::hasFrame)
            .mapToInt(split -> BYTES_PER_SPLIT + BYTES_PER_LIVE_VALUE * split.live().size())
            .sum();
    return added > 0 && size.getMaxSize() + added > MAX_BYTES;
  }
}
