/** Code that may throw between a change and the clearing does no harm until it does throw. */
public class Main extends Boxes {
  static class Order {
    final List<Long> lines = new ArrayList<>();
    String note = "";
    String missing;
    private transient String text;

    String text() {
      if (text == null) text = lines.toString();
      return text;
    }

    void change(String how) {
      switch (how) {
        case "quietly" -> {
          lines.add(3L);
          Collections.sort(lines);
          note = String.format("%d lines", lines.size()) + b().name();
          text = null;
        }
        case "skipping" -> {
          for (String line : List.of("1", "none", "2")) {
            try {
              lines.add(Long.parseLong(line));
            } catch (NumberFormatException none) {
              note = line;
            }
          }
          text = null;
        }
        case "finally" -> {
          try {
            addAndFail();
          } finally {
            text = null;
          }
        }
        case "first" -> {
          text = null;
          lines.add(4L);
          Integer.parseInt("dear");
        }
        case "callee" -> {
          addAndFail();
          text = null;
        }
        case "null" -> {
          lines.add(5L);
          note = missing.trim();
          text = null;
        }
        default -> {
          lines.add(6L);
          try {
            b().fail("far away");
          } catch (NumberFormatException another) {
            note = "";
          }
          text = null;
        }
      }
    }

    private synchronized void addAndFail() {
      lines.add(4L);
      Integer.parseInt("dear");
    }
  }

  static class Shop extends Entity {
    final Order order = new Order();

    Shop(String key) {
      super(key);
    }

    void change(String how) {
      order.change(how);
    }
  }

  @Workflow
  public static void open(String key) {
    new Shop(key);
  }

  @Workflow
  public static String read(Shop shop) {
    return shop.order.text();
  }

  @Workflow
  public static int attempt(Shop shop, String how) {
    try {
      shop.change(how);
      return 0;
    } catch (RuntimeException e) {
      return c().tick();
    }
  }

  @Workflow
  public static void change(Shop shop, String how) {
    shop.change(how);
  }

  // > Main.open ["s"]
  // > Main.read ["s"]
  // > Main.attempt ["s", "quietly"]
  // > Main.read ["s"]
  // > Main.attempt ["s", "skipping"]
  // > Main.read ["s"]
  // > Main.attempt ["s", "finally"]
  // > Main.read ["s"]
  // > Main.attempt ["s", "first"]
  // > Main.read ["s"]
  // > Main.attempt ["s", "callee"]
  // > Main.read ["s"]
  // > Main.attempt ["s", "null"]
  // > Main.read ["s"]
  // > Main.attempt ["s", "remote"]
  // > Main.read ["s"]
  // > aborts Main.change ["s", "callee"]
  // > Main.read ["s"]
}
