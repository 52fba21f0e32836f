/** Clearing counts only if no way out passes it by. Filling in a new object is no change. */
public class Main extends Boxes {
  static class Capped {
    long price = 1;
    private transient Long doubled;

    Long doubled() {
      if (doubled == null) doubled = price * 2;
      return doubled;
    }

    void set(long next) {
      price = next;
      if (next > 3) throw new Oops("dear");
      doubled = null;
    }
  }

  static class Stacked {
    final List<Long> lines = new ArrayList<>(List.of(1L, 2L));
    private transient String text;

    String text() {
      if (text == null) text = lines.toString();
      return text;
    }

    long pop() {
      long last = lines.removeLast();
      if (lines.isEmpty()) text = null;
      return last;
    }
  }

  static class Refilled {
    final Long[] lines = {1L};
    private transient Long first;

    Long first() {
      if (first == null) first = lines[0];
      return first;
    }
  }

  static class Named {
    final Map<String, Long> lines = new TreeMap<>(Map.of("tea", 1L));
    private transient String text;

    String text() {
      if (text == null) text = lines.toString();
      return text;
    }

    void remove(String name) {
      Long old = lines.remove(name);
      if (old != null) text = null;
    }
  }

  static class Made {
    private String name;
    private transient String text;

    static Made of(String name) {
      Made made = new Made();
      made.name = name;
      return made;
    }

    String text() {
      if (text == null) text = "made " + name;
      return text;
    }
  }

  static class Checked {
    long price = 1;
    long copies = 1;
    final List<Long> lines = new ArrayList<>();
    private transient String ofPrice;
    private transient String ofCopies;
    private transient String ofLines;

    String ofPrice() {
      if (ofPrice == null) ofPrice = "" + price;
      return ofPrice;
    }

    String ofCopies() {
      if (ofCopies == null) ofCopies = "" + copies;
      return ofCopies;
    }

    String ofLines() {
      if (ofLines == null) ofLines = "" + lines;
      return ofLines;
    }

    void change() {
      for (long line : List.of(1L, 2L)) lines.add(line / 2);
      ofLines = null;
      new Checked().copy(this);
      raise();
      ofPrice = null;
    }

    private void copy(Checked other) {
      other.count();
      ofCopies = null;
    }

    private void count() {
      copies++;
    }

    private void raise() {
      price++;
      Integer.parseInt("dear");
    }
  }

  static class Shelf extends Entity {
    final Capped capped = new Capped();
    final Stacked stacked = new Stacked();
    final Refilled refilled = new Refilled();
    final Checked checked = new Checked();
    final Named named = new Named();
    Made made = Made.of("first");

    Shelf(String key) {
      super(key);
    }

    void change() {
      try {
        capped.set(4);
      } catch (Oops dear) {
        // The price stays.
      }
      try {
        checked.change();
      } catch (NumberFormatException dear) {
        // So does this one.
      }
      stacked.pop();
      List.of(7L).toArray(refilled.lines);
      named.remove("tea");
      made = Made.of("second");
    }
  }

  @Workflow
  public static void open(String key) {
    new Shelf(key);
  }

  @Workflow
  public static void change(Shelf shelf) {
    shelf.change();
  }

  @Workflow
  public static Object read(Shelf shelf, String what) {
    return switch (what) {
      case "capped" -> shelf.capped.doubled();
      case "stacked" -> shelf.stacked.text();
      case "refilled" -> shelf.refilled.first();
      case "price" -> shelf.checked.ofPrice();
      case "copies" -> shelf.checked.ofCopies();
      default -> shelf.checked.ofLines() + shelf.named.text() + shelf.made.text();
    };
  }

  // > Main.open ["s"]
  // > Main.read ["s", "capped"]
  // > Main.read ["s", "stacked"]
  // > Main.read ["s", "refilled"]
  // > Main.read ["s", "price"]
  // > Main.read ["s", "copies"]
  // > Main.read ["s", "cleared or never changed"]
  // > Main.change ["s"]
  // > Main.read ["s", "capped"]
  // > Main.read ["s", "stacked"]
  // > Main.read ["s", "refilled"]
  // > Main.read ["s", "price"]
  // > Main.read ["s", "copies"]
  // > Main.read ["s", "cleared or never changed"]
}
