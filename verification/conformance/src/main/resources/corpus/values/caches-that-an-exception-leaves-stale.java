/** Only the right clearing makes up for a change, and only an exact undoing takes it back. */
public class Main extends Boxes {
  static class Order {
    final List<Long> lines = new ArrayList<>(List.of(1L, 8L));
    final Set<String> tags = new TreeSet<>(Set.of("old"));
    final Map<String, Long> prices = new TreeMap<>(Map.of("old", 1L));
    long limit;
    private transient String text;

    Order() {
      prices.put("unpriced", null);
    }

    String text() {
      if (text == null) text = "" + lines + tags + prices + limit;
      return text;
    }

    private int turns;
    private transient String turnsText;

    String turnsText() {
      if (turnsText == null) turnsText = "turn " + turns;
      return turnsText;
    }

    void change(String how, String name, Order next) {
      switch (how) {
        case "other cache" -> {
          try {
            turns++;
            add(name);
          } finally {
            turnsText = null;
          }
        }
        case "other object" -> {
          try {
            lines.add(8L);
            next.add(name);
          } finally {
            text = null;
          }
        }
        case "both caches" -> {
          try {
            turns++;
            lines.add(8L);
            Long.parseLong(name);
            text = null;
          } finally {
            turnsText = null;
          }
        }
        case "own throw" -> {
          if (tags.add(name)) throw new IllegalStateException("new");
          text = null;
        }
        case "late clearing" -> {
          lines.add(8L);
          checkAndClear(name);
        }
        case "early clearing" -> {
          lines.add(8L);
          clearAndCheck(name);
        }
        case "halfway" -> raise();
        case "helper" -> {
          addTo(lines, name);
          text = null;
        }
        default -> {
          amend(how, name, 5);
          text = null;
        }
      }
    }

    void add(String line) {
      lines.add(7L);
      Long.parseLong(line);
      text = null;
    }

    void raise() {
      lines.replaceAll(line -> 16 / (8 - line));
      text = null;
    }

    private void checkAndClear(String line) {
      Long.parseLong(line);
      text = null;
    }

    private void clearAndCheck(String line) {
      text = null;
      Long.parseLong(line);
    }

    private static void addTo(List<Long> lines, String line) {
      lines.add(Long.parseLong(line));
      if (lines.getLast() < 0) b().fail("far away");
    }

    private void amend(String how, String name, long more) {
      long old = limit;
      switch (how) {
        case "result used" -> {
          boolean isAdded = tags.add(name);
          if (isAdded || name.equals("old")) throw new IllegalStateException(name);
        }
        case "put" -> {
          if (prices.put(name, 2L) != null) throw new IllegalStateException(name);
        }
        case "put if absent" -> {
          if (prices.putIfAbsent(name, 2L) != null) throw new IllegalStateException(name);
        }
        case "remove" -> {
          if (prices.remove(name) == null) throw new IllegalStateException(name);
        }
        case "replace" -> {
          if (prices.replace(name, 2L) == null) throw new IllegalStateException(name);
        }
        case "second change" -> {
          lines.add(7L);
          if (more > 0) {
            lines.add(-1L);
            throw new IllegalStateException(name);
          }
        }
        case "take out" -> {
          if (name.equals("twice")) lines.add(6L);
          lines.add(7L);
          if (more > 0) {
            lines.remove(lines.size() - 1);
            throw new IllegalStateException(name);
          }
        }
        case "untag" -> {
          tags.add(name);
          if (more > 0) {
            tags.remove(name);
            throw new IllegalStateException(name);
          }
        }
        default -> {
          limit += more;
          if (name.equals("restore")) {
            limit = old;
            throw new IllegalStateException(name);
          } else if (name.equals("subtract")) {
            limit -= more;
            throw new IllegalStateException(name);
          } else if (more > 0) {
            limit--;
            throw new IllegalStateException(name);
          }
        }
      }
    }
  }

  static class Shop extends Entity {
    final Order order = new Order();
    final Order next = new Order();

    Shop(String key) {
      super(key);
    }

    void change(String how, String name) {
      order.change(how, name, next);
    }
  }

  @Workflow
  public static void open(String key) {
    new Shop(key);
  }

  @Workflow
  public static String read(Shop shop) {
    return shop.order.text() + shop.order.turnsText() + shop.next.text();
  }

  @Workflow
  public static int attempt(Shop shop, String how, String name) {
    try {
      shop.change(how, name);
      return 0;
    } catch (RuntimeException e) {
      return c().tick();
    }
  }

  // > Main.open ["s"]
  // > Main.read ["s"]
  // > Main.attempt ["s", "other cache", "dear"]
  // > Main.attempt ["s", "other object", "dear"]
  // > Main.attempt ["s", "both caches", "dear"]
  // > Main.attempt ["s", "own throw", "new"]
  // > Main.attempt ["s", "late clearing", "dear"]
  // > Main.attempt ["s", "halfway", ""]
  // > Main.attempt ["s", "helper", "-1"]
  // > Main.attempt ["s", "result used", "new"]
  // > Main.attempt ["s", "put", "old"]
  // > Main.attempt ["s", "remove", "unpriced"]
  // > Main.attempt ["s", "replace", "unpriced"]
  // > Main.attempt ["s", "second change", ""]
  // > Main.attempt ["s", "take out", "twice"]
  // > Main.attempt ["s", "untag", "old"]
  // > Main.attempt ["s", "limit", "lower"]
  // > Main.attempt ["s", "helper", "dear"]
  // > Main.attempt ["s", "result used", "old"]
  // > Main.attempt ["s", "put if absent", "old"]
  // > Main.attempt ["s", "remove", "none"]
  // > Main.attempt ["s", "replace", "none"]
  // > Main.attempt ["s", "take out", ""]
  // > Main.attempt ["s", "untag", "new"]
  // > Main.attempt ["s", "limit", "restore"]
  // > Main.attempt ["s", "limit", "subtract"]
  // > Main.read ["s"]
  // > Main.attempt ["s", "early clearing", "dear"]
  // > Main.read ["s"]
  // > Main.attempt ["s", "other cache", "1"]
  // > Main.attempt ["s", "other object", "1"]
  // > Main.read ["s"]
}
