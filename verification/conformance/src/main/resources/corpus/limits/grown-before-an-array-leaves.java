/** Only some placements search the state for the array, so that search must not be what aborts. */
public class Main extends Boxes {
  static class Shelf extends Entity {
    final List<String> rows = new ArrayList<>();

    Shelf(String key) {
      super(key);
    }

    int[] grow() {
      int[] made = new int[1];
      String row = "x".repeat(a().pass(1_000_000));
      for (int i = 0; i < 17; i++) {
        rows.add(row + i);
      }
      return made;
    }
  }

  // > exceeds
  @Workflow
  public static int run() {
    return new Shelf("s").grow().length;
  }
}
