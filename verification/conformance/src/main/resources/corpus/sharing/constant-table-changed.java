// ! may be refused
/** A constant table is changed through an alias. */
public class Main extends Boxes {
  static final int[] TABLE = {1, 2};
  static final List<List<Integer>> ROWS = List.of(new ArrayList<>());

  static void bump(Object table) {
    ((int[]) table)[0] += 0;
  }

  // > shares
  @Workflow
  public static int array() {
    bump(Optional.of(TABLE).get());
    return TABLE[0];
  }

  // > shares
  @Workflow
  public static int nested() {
    ROWS.getFirst().add(1);
    return ROWS.getFirst().removeLast();
  }
}
