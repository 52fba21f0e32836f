// ! may be refused
/** == could tell a copy from its original. */
public class Main extends Boxes {
  record Point(int x) {}

  static class Node {}

  static class Keeper extends Entity {
    Object kept;

    Keeper(String key) {
      super(key);
    }

    void keep(Object thing) {
      kept = thing;
    }

    boolean holds(Object thing) {
      return kept == thing;
    }

    boolean equalTo(Object thing) {
      return List.of(kept).contains(thing);
    }
  }

  // > shares
  @Workflow
  public static boolean record() {
    Point point = new Point(1);
    return a().echo(point) == point;
  }

  // > shares
  @Workflow
  public static boolean twins() {
    return a().echo(new Point(1)) == a().echo(new Point(1));
  }

  // > shares
  @Workflow
  public static boolean array() {
    int[] cells = {1};
    return a().echo(cells) == cells;
  }

  // > shares
  @Workflow
  public static boolean fixedList() {
    List<Integer> list = List.of(1);
    return a().echo(list) == list;
  }

  // > shares
  @Workflow
  public static boolean decimal() {
    BigDecimal number = new BigDecimal("1.5");
    return a().echo(number) == number;
  }

  // > shares
  @Workflow
  public static boolean twoCalls() {
    Keeper keeper = new Keeper(Request.id());
    Node node = new Node();
    keeper.keep(node);
    return keeper.holds(node);
  }
}
