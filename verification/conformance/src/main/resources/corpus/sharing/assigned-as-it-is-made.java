// ! may be refused
/** The store looks like one of an array's initialiser, but a variable has the array already. */
public class Main extends Boxes {
  static class Keeper extends Entity {
    int[] kept;

    Keeper(String key) {
      super(key);
    }

    int keep(List<int[]> rows) {
      kept = rows.getFirst();
      return 5;
    }

    int first() {
      return kept[0];
    }
  }

  // > shares
  @Workflow
  public static int run() {
    Keeper keeper = new Keeper(Request.id());
    int[] cells;
    (cells = new int[2])[0] = keeper.keep(List.of(cells));
    return keeper.first();
  }
}
