/** Endless loops end, whatever tries to catch them. */
public class Main extends Boxes {
  // > exceeds
  @Workflow
  public static void bare() {
    a().tick();
    while (true) {}
  }

  // > exceeds
  @Workflow
  public static int insideCatchThrowable() {
    while (true) {
      try {
        a().tick();
        for (long i = 0; i >= 0; i++) {}
      } catch (Throwable e) {
        b().tick();
      }
    }
  }

  // > exceeds
  @Workflow
  public static int finallyReturns() {
    try {
      a().tick();
      do {} while (true);
    } finally {
      return 1;
    }
  }

  // > exceeds
  @Workflow
  public static void spreadOverEntities() {
    while (true) {
      a().tick();
      for (int i = 0; i < 100_000; i++) {}
    }
  }

  // > exceeds
  @Workflow
  public static int beneathAStream() {
    try {
      return all().stream()
          .mapToInt(
              box -> {
                int n = box.tick();
                while (n != -1) {
                  n &= 0xff;
                }
                return n;
              })
          .sum();
    } catch (Throwable e) {
      return -1;
    }
  }

  // > exceeds
  @Workflow
  public static int insideAResource() throws Exception {
    try (AutoCloseable _ =
        () -> {
          while (true) {}
        }) {
      while (a() != null) {
        for (int i = 0; i < 100_000; i++) {}
      }
      return 1;
    }
  }

  // > exceeds
  @Workflow
  public static long branchingRecursion() {
    return branch(60);
  }

  static long branch(int n) {
    return n == 0 ? 1 : branch(n - 1) + branch(n - 1);
  }

  // > exceeds
  @Workflow
  public static void endlessCalls() {
    Box box = a();
    while (true) {
      try {
        box.get();
      } catch (Throwable e) {
        return;
      }
    }
  }

  @Workflow
  public static int aLongLoopIsFine() {
    int sum = a().tick();
    for (int i = 0; i < 500_000; i++) {
      sum += i ^ sum;
    }
    return sum;
  }
}
