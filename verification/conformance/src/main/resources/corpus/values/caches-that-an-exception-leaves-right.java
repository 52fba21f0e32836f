/** A caught exception does no harm before any change, or if the cache is cleared all the same. */
public class Main extends Boxes {
  static class Order {
    final List<Long> lines = new ArrayList<>();
    private transient String text;

    String text() {
      if (text == null) text = lines.toString();
      return text;
    }

    private int turns;
    private transient String turnsText;

    String turnsText() {
      if (turnsText == null) turnsText = "turn " + turns;
      return turnsText;
    }

    void clearAndTurn(List<String> more) {
      text = null;
      turn(more);
    }

    void turnAndClear(List<String> more) {
      turn(more);
      text = null;
    }

    private void turn(List<String> more) {
      lines.add(0L);
      turns++;
      Long.parseLong(more.getFirst());
      turnsText = null;
    }

    void addAll(List<String> more) {
      append(more);
      text = null;
    }

    void replace(List<String> others) {
      text = null;
      lines.clear();
      append(others);
    }

    private void append(List<String> more) {
      for (String line : more) lines.add(line.equals("far") ? far() : Long.parseLong(line));
    }

    private long far() {
      b().fail("far away");
      return 0;
    }

    void amend(String how) {
      switch (how) {
        case "keep" -> addThenRefuse();
        case "undo" -> addThenUndo();
        default -> removeOrRefuse();
      }
      text = null;
    }

    private void addThenRefuse() {
      lines.add(7L);
      if (!lines.isEmpty()) throw new IllegalStateException("too many");
    }

    private void addThenUndo() {
      lines.add(7L);
      if (!lines.isEmpty()) {
        lines.removeLast();
        throw new IllegalStateException("too many");
      }
    }

    private void removeOrRefuse() {
      if (!lines.remove((Long) 7L)) throw new IllegalStateException("no such line");
    }

    void addEach(List<String> more) {
      for (String line : more) {
        long price = Long.parseLong(line);
        if (price < 0) b().fail("far away");
        lines.add(price);
      }
      text = null;
    }

    void addMost(List<String> more) {
      int bad = 0;
      for (String line : more) {
        try {
          lines.add(Long.parseLong(line));
        } catch (RuntimeException e) {
          if (++bad > 1) throw e;
        }
      }
      text = null;
    }
  }

  static class Shop extends Entity {
    final Order order = new Order();

    Shop(String key) {
      super(key);
    }

    void change(String how, List<String> lines) {
      switch (how) {
        case "all" -> order.addAll(lines);
        case "replace" -> order.replace(lines);
        case "each" -> order.addEach(lines);
        case "turn" -> order.clearAndTurn(lines);
        case "other turn" -> order.turnAndClear(lines);
        case "keep", "undo", "remove" -> order.amend(how);
        default -> order.addMost(lines);
      }
    }
  }

  @Workflow
  public static void open(String key) {
    new Shop(key);
  }

  @Workflow
  public static String read(Shop shop) {
    return shop.order.text() + shop.order.turnsText();
  }

  @Workflow
  public static int attempt(Shop shop, String how, List<String> lines) {
    try {
      shop.change(how, lines);
      return 0;
    } catch (RuntimeException e) {
      return c().tick();
    }
  }

  // > Main.open ["s"]
  // > Main.read ["s"]
  // > Main.attempt ["s", "all", ["dear", "1"]]
  // > Main.attempt ["s", "each", ["dear", "1"]]
  // > Main.attempt ["s", "each", ["-1", "1"]]
  // > Main.read ["s"]
  // > Main.attempt ["s", "replace", ["2", "dear"]]
  // > Main.read ["s"]
  // > Main.attempt ["s", "replace", ["3", "far"]]
  // > Main.read ["s"]
  // > Main.attempt ["s", "most", ["4", "dear", "5"]]
  // > Main.read ["s"]
  // > Main.attempt ["s", "undo", []]
  // > Main.attempt ["s", "remove", []]
  // > Main.attempt ["s", "keep", []]
  // > Main.attempt ["s", "all", ["6", "dear"]]
  // > Main.attempt ["s", "all", ["6", "far"]]
  // > Main.attempt ["s", "each", ["6", "-1"]]
  // > Main.attempt ["s", "turn", ["dear"]]
  // > Main.attempt ["s", "most", ["6", "dear", "dear"]]
  // > Main.read ["s"]
}
