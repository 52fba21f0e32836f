package tangle;

import baton.Entity;
import baton.Request;
import baton.Workflow;
import java.util.ArrayList;
import java.util.List;

/** Makes life hard for a scheduler: every key, branch and abort depends on what was just read. */
public final class Tangle {
  public static final class Knot extends Entity {
    private final List<Integer> history = new ArrayList<>();
    private int value;

    Knot(String key, int value) {
      super(key);
      this.value = value;
    }

    int read() {
      return value;
    }

    int add(int amount) {
      value += amount;
      return value;
    }

    /** Parks a frame with an alias into its own state, and may come back through itself. */
    @Workflow
    public int pull(int knots, int depth) {
      List<Integer> own = history;
      own.add(value++);
      if (depth > 0) {
        try {
          value += knot(value, knots).pull(knots, depth - 1);
        } catch (IllegalStateException snapped) {
          own.add(-1);
        }
      }
      while (own.size() > 4) {
        own.remove(0);
      }
      if (value % 7 == 0) {
        throw new IllegalStateException("snapped at " + value);
      }
      return (value + own.get(0)) % 100;
    }
  }

  @Workflow
  public static void open(int number) {
    new Knot("k" + number, 3 * number);
  }

  @Workflow
  public static void openFixtures() {
    new Knot("rate", 1);
    new Knot("left", 0);
    new Knot("right", 0);
  }

  /** Reads the rate, which is seldom written, and follows values from knot to knot. */
  @Workflow
  public static int walk(int from, int knots, int steps) {
    Knot rate = Entity.get(Knot.class, "rate");
    int at = from;
    for (int step = 0; step < steps; step++) {
      at = step % 2 == 0 ? knot(at, knots).add(rate.read()) : knot(at, knots).read();
    }
    if (at % 41 == 0) {
      rate.add(1);
    }
    if (at % 5 == 0) {
      throw new IllegalArgumentException("lost at " + at);
    }
    return at;
  }

  @Workflow
  public static String sprout(int from, int knots) {
    String key = "s" + knot(from, knots).add(1) % 9;
    return Entity.find(Knot.class, key).isPresent() && from % 2 == 0
        ? key + "=" + Entity.get(Knot.class, key).add(Request.random().nextInt(5))
        : new Knot(key, (int) Request.time().getEpochSecond()).key();
  }

  /** Names so many keys that scouts go ahead, and then stops early, skips some and strays. */
  @Workflow
  public static int rollCall(List<String> keys, int knots) {
    int sum = 0;
    for (int i = 0; i < keys.size() && sum % 23 != 22; i += 1 + sum % 5) {
      Knot named = Entity.find(Knot.class, keys.get(i)).orElse(null);
      sum += named == null ? 1 : sum % 3 == 0 ? named.add(1) % 9 : named.read() % 9;
    }
    if (sum % 6 == 0) {
      throw new IllegalStateException("miscounted " + sum);
    }
    return knot(sum, knots).add(1);
  }

  /** Left and right are equal between transactions, and only speculation sees them differ. */
  @Workflow
  public static int balance(int mischief) {
    Knot left = Entity.get(Knot.class, "left");
    Knot right = Entity.get(Knot.class, "right");
    int leftValue = left.add(1);
    if (leftValue != right.add(1)) {
      new Knot("trace" + Request.id(), 0);
      while (mischief == 0) {
        left.add(new int[1 << 22].length);
      }
      for (int turn = 0; mischief == 1 && turn < 20; turn++) {
        right.add(left.read());
      }
      throw new IllegalStateException("saw a state that never was");
    }
    return leftValue;
  }

  static Knot knot(int number, int knots) {
    return Entity.get(Knot.class, "k" + Math.floorMod(number, knots));
  }
}
