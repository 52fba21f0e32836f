/** Values of one and two slots wait on the operand stack across a call. */
public class Main extends Boxes {
  @Workflow
  public static long sums() {
    long total = 5;
    total += total * 2 + a().tickWide() - (7L - b().tick()) * c().tickWide();
    return total;
  }

  @Workflow
  public static double mixedWidths() {
    float f = 1.5f;
    return 2.5 * (f + (3L + (4 + a().tick())) * b().half()) / c().tickWide();
  }

  @Workflow
  public static String arguments() {
    return join(1, 2L, a().tick(), 3.0, b().tickWide(), "x", c().half(), 4f);
  }

  static String join(int i, long l, int j, double d, long m, String s, double e, float f) {
    return i + " " + l + " " + j + " " + d + " " + m + " " + s + " " + e + " " + f;
  }

  @Workflow
  public static int localChangedAfterItWasPushed() {
    int x = 1;
    return x + (x = a().tick()) + x++ + b().add(x) + x;
  }

  @Workflow
  public static long[] compoundOnWideArray() {
    long[] cells = {1, 2, 3};
    int i = 0;
    cells[i++] += a().tickWide();
    cells[i] = cells[i = 2] * b().tick();
    cells[a().pass(0)]++;
    return cells;
  }

  @Workflow
  public static int[] arrayIsChosenBeforeItsIndex() {
    int[] first = {1, 2};
    int[] second = {3, 4};
    int[] chosen = first;
    chosen[(chosen = second)[0] - 3 + a().pass(0)] = b().tick();
    return new int[] {first[0], second[0], chosen[1]};
  }

  @Workflow
  public static int[][] arrayInitialisers() {
    return new int[][] {
      {a().tick(), b().tick()}, new int[a().pass(2)], {c().odd() ? a().tick() : -1}
    };
  }

  @Workflow
  public static int dimensions() {
    long[][][] grid = new long[a().pass(2)][b().pass(3)][];
    return grid.length * 10 + grid[1].length;
  }

  @Workflow
  public static long chainedAssignment() {
    long x;
    long y;
    long[] z = new long[1];
    x = z[0] = y = a().tickWide();
    return x + y + z[0] + b().tick();
  }

  @Workflow
  public static int receiverWaitsForItsArguments() {
    return a().add(b().add(c().add(a().tick()) + b().tick()) - a().next().next().get());
  }

  @Workflow
  public static String varargs() {
    return String.format("%d %s %d", a().tick(), b().name(), c().tickWide())
        + Arrays.asList(a().tick(), b().tick());
  }

  @Workflow
  public static int deepStack() {
    Box a = a();
    return 1 + (2 * (3 + (4 * (5 + (6 * (7 + (8 * (9 + a.tick())))))) - a.tick()));
  }
}
