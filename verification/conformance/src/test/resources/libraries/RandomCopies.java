import baton.*;
import java.util.*;

/** Passes orders, maps and entries among three entities, and uses them as a seed says. */
public class RandomCopies {
  static class Part {
    int rate = 1;
    private transient String text;

    String text() {
      if (text == null) text = "rate " + rate;
      return text;
    }
  }

  static class Order implements Cloneable {
    final List<Integer> lines = new ArrayList<>(List.of(3, 1));
    final Map<String, Integer> prices;
    Part part = new Part();
    int fee;
    private transient String total;
    private transient List<Integer> view;
    private transient Order summary;

    Order(boolean isSorted) {
      Map<String, Integer> sorted = new TreeMap<>(Map.of("milk", 1, "tea", 2));
      prices = isSorted ? sorted : new LinkedHashMap<>(sorted);
    }

    String total() {
      if (total == null) total = fee + " " + lines + " " + part.text();
      return total;
    }

    List<Integer> view() {
      if (view == null) view = Collections.unmodifiableList(lines);
      return view;
    }

    Order summary() {
      if (summary == null) summary = summarise();
      return summary;
    }

    private Order summarise() {
      Order made = new Order(true);
      made.fee = fee + lines.size();
      made.part = part;
      return made;
    }

    Order copy() {
      try {
        return (Order) super.clone();
      } catch (CloneNotSupportedException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  record Seen(Object value, String text) {}

  static class Holder extends Entity {
    Object first;
    Object second;

    Holder(String key, boolean isSorted) {
      super(key);
      first = new Order(isSorted);
    }

    Seen act(String group, long seed, Object given, int depth) {
      Random dice = new Random(seed);
      Object held = given;
      String text = "";
      for (int left = 1 + dice.nextInt(4); left > 0; left--) {
        switch (held == null ? 0 : dice.nextInt(14)) {
          case 0, 1 -> held = first;
          case 2 -> held = second == null ? held : second;
          case 3 -> second = held == given ? held : null;
          case 4 -> first = dice.nextInt(3) == 0 ? new Order(dice.nextBoolean()) : first;
          default -> {
            Seen seen = step(group, dice, held, depth, held != given);
            held = seen.value;
            text += seen.text;
          }
        }
      }
      return new Seen(held, text);
    }

    @Workflow
    public String show() {
      return describe(first) + describe(second);
    }

    @Workflow
    public void change() {
      for (Object held : new Object[] {first, second}) {
        RandomCopies.change(held, 0);
        RandomCopies.change(held, 1);
      }
    }
  }

  static Seen step(String group, Random dice, Object held, int depth, boolean mayChange) {
    int choice = dice.nextInt(12);
    return switch (dice.nextInt(depth < 2 ? 6 : 4)) {
      case 0 -> new Seen(held, describe(held));
      case 1, 2 -> new Seen(partOf(held, choice), "");
      case 3 -> {
        change(mayChange ? held : null, choice);
        yield new Seen(held, "");
      }
      default -> {
        Holder other = Entity.get(Holder.class, group + dice.nextInt(3));
        Seen seen = other.act(group, dice.nextLong(), held, depth + 1);
        yield choice < 8 ? seen : new Seen(held, seen.text);
      }
    };
  }

  static Object partOf(Object held, int choice) {
    return switch (held) {
      case Order order when choice < 2 -> order.summary();
      case Order order when choice < 4 -> order.part;
      case Order order when choice < 5 -> order.view();
      case Order order when choice < 6 -> order.copy();
      case Order order when choice < 9 -> order.prices;
      case Order order -> partOf(order.prices, choice);
      case Map<?, ?> map when choice < 3 -> Collections.unmodifiableMap(map);
      case Map<?, ?> map -> map.entrySet().toArray()[choice % 2];
      case null, default -> held;
    };
  }

  @SuppressWarnings("unchecked")
  static void change(Object held, int choice) {
    try {
      switch (held) {
        case Order order when choice % 6 == 0 -> order.fee++;
        case Order order when choice % 6 == 1 -> change(order.prices, choice);
        case Order order when choice % 6 == 2 -> order.lines.add(choice);
        case Order order when choice % 6 == 3 -> order.part.rate++;
        case Order order when choice % 6 == 4 -> order.total = null;
        case Order order -> order.summary = null;
        case Part part -> part.rate++;
        case Map<?, ?> map ->
            ((Map<String, Integer>) map).merge(choice < 6 ? "milk" : "tea", 1, Integer::sum);
        case Map.Entry<?, ?> entry -> ((Map.Entry<?, Integer>) entry).setValue(choice + 10);
        case null, default -> {}
      }
    } catch (UnsupportedOperationException isAView) {
      // It stays as it is.
    }
  }

  static String describe(Object held) {
    return switch (held) {
      case Order order -> order.total() + order.prices + order.summary().fee + ";";
      case Part part -> part.text() + ";";
      case null, default -> held + ";";
    };
  }

  @Workflow
  public static void open(String group) {
    for (int i = 0; i < 3; i++) {
      new Holder(group + i, i == 0);
    }
  }

  @Workflow
  public static String run(String group, long seed) {
    Random dice = new Random(seed);
    Object held = dice.nextInt(3) == 0 ? new Order(dice.nextBoolean()) : null;
    Object own = held;
    String text = "";
    for (int left = 2 + dice.nextInt(6); left > 0; left--) {
      Seen seen = step(group, dice, held, 0, held == own);
      held = seen.value;
      text += seen.text;
    }
    change(own, dice.nextInt(12));
    return text + describe(own);
  }
}
