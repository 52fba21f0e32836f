/** An array that was not in the state at one call may be by the next, and must then be frozen. */
public class Main extends Boxes {
  static class Shelf extends Entity {
    final List<int[]> rows = new ArrayList<>();

    Shelf(String key) {
      super(key);
    }

    int[][] grid(boolean stores) {
      int[][] grid = new int[20][1];
      if (stores) {
        rows.add(grid[0]);
      }
      return grid;
    }
  }

  static int raise(String key, boolean stores) {
    Shelf shelf = new Shelf(key);
    return ++shelf.grid(false)[0][0] + ++shelf.grid(a().pass(1) > 0 && stores)[0][0];
  }

  @Workflow
  public static int notStored() {
    return raise("p", false);
  }

  // > shares
  @Workflow
  public static int stored() {
    return raise("q", true);
  }
}
