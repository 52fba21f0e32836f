import static java.util.stream.Collectors.toCollection;

/** A change to what a lambda returns is a change to that, unless the lambda has made it. */
public class Main extends Boxes {
  static class Order {
    final List<Long> collected = new ArrayList<>();
    final List<Long> supplied = new ArrayList<>();
    final List<Long> mapped = new ArrayList<>();
    final List<Long> copied = new ArrayList<>();
    private transient String collectedText;
    private transient String suppliedText;
    private transient String mappedText;
    private transient String copiedText;

    String collectedText() {
      if (collectedText == null) collectedText = collected.toString();
      return collectedText;
    }

    String suppliedText() {
      if (suppliedText == null) suppliedText = supplied.toString();
      return suppliedText;
    }

    String mappedText() {
      if (mappedText == null) mappedText = mapped.toString();
      return mappedText;
    }

    String copiedText() {
      if (copiedText == null) copiedText = copied.toString();
      return copiedText;
    }

    void change() {
      List.of(1L).stream().collect(toCollection(() -> collected));
      Optional.<List<Long>>empty().orElseGet(() -> supplied).add(2L);
      List.of(this).stream().map(order -> order.mapped).forEach(list -> list.add(3L));
      List.of(this).stream().map(order -> order.copied).collect(toCollection(ArrayList::new)).clear();
      List.of(this).stream().flatMap(order -> order.copied.stream()).sorted().forEach(line -> {});
      List.of(4L).stream().collect(toCollection(() -> new ArrayList<>(copied)));
    }
  }

  static class Shop extends Entity {
    final Order order = new Order();

    Shop(String key) {
      super(key);
    }

    void change() {
      order.change();
    }
  }

  @Workflow
  public static void open(String key) {
    new Shop(key);
  }

  @Workflow
  public static String readAndChange(Shop shop, String what) {
    read(shop, what);
    shop.change();
    return read(shop, what);
  }

  private static String read(Shop shop, String what) {
    return switch (what) {
      case "collected" -> shop.order.collectedText();
      case "supplied" -> shop.order.suppliedText();
      case "mapped" -> shop.order.mappedText();
      default -> shop.order.copiedText();
    };
  }

  // > Main.open ["s"]
  // > Main.readAndChange ["s", "collected"]
  // > Main.readAndChange ["s", "supplied"]
  // > Main.readAndChange ["s", "mapped"]
  // > Main.readAndChange ["s", "copied"]
}
