// ! may be refused
/** The receiver fills in what the sender still holds. */
public class Main extends Boxes {
  static class Filler extends Entity {
    Filler(String key) {
      super(key);
    }

    void fill(int[] cells) {
      cells[0] = 7;
    }

    void fill(StringBuilder text) {
      text.append("x");
    }

    void fill(Map<String, List<Integer>> table) {
      table.get("k").add(1);
    }
  }

  // > shares
  @Workflow
  public static int array() {
    int[] cells = new int[1];
    new Filler(Request.id()).fill(cells);
    return cells[0];
  }

  // > shares
  @Workflow
  public static String builder() {
    StringBuilder text = new StringBuilder();
    new Filler(Request.id()).fill(text);
    return text.toString();
  }

  // > shares
  @Workflow
  public static int nested() {
    List<Integer> inner = new ArrayList<>();
    new Filler(Request.id()).fill(Map.of("k", inner));
    return inner.size();
  }
}
