import baton.*;

/**
 * A few objects that every request wants, and requests whose other keys change with each attempt.
 * Each workflow takes the number of a dial, and a number of steps.
 */
public final class Storm {
  public static final class Dial extends Entity {
    private final int mark;
    private long value;

    Dial(String key) {
      super(key);
      mark = key.hashCode();
    }

    long turn() {
      return ++value;
    }

    /** Zero, but not for a stand-in, which has the state of another dial. */
    long error() {
      return Math.abs((long) mark - key().hashCode());
    }

    long read() {
      return value;
    }
  }

  @Workflow
  public static void open(int number) {
    new Dial("d" + number);
  }

  @Workflow
  public static long turn(int number, int steps) {
    return dial(number).turn();
  }

  @Workflow(readOnly = true)
  public static long watch(int number, int steps) {
    return dial(number).read();
  }

  /** Reads one dial and writes the next, so that copies are recalled all the time. */
  @Workflow
  public static long relay(int number, int steps) {
    return dial(number).read() + dial(number + 1).turn();
  }

  /** Reads every dial, and is logged. */
  @Workflow
  public static String poll(int number, int steps) {
    return dial(number).read() + " " + dial(number + 1).read() + " " + dial(number + 2).read();
  }

  /** Wants every dial, which hosts then pull from each other. */
  @Workflow
  public static long sweep(int number, int steps) {
    return dial(number + steps).turn() + dial(number + 2 * steps).turn() + dial(number).turn();
  }

  /** Follows a chain of keys that begins with the dial's value. */
  @Workflow
  public static long chase(int number, int steps) {
    long value = dial(number).turn();
    for (int step = 0; step < steps; step++) {
      value = 31 * value + made("v" + value).turn();
    }
    return value;
  }

  /** Follows a chain that no stand-in can predict, and only then uses the time. */
  @Workflow
  public static long trek(int number, int steps) {
    for (int step = 0; step < steps; step++) {
      if (made("k" + step).error() != 0) {
        throw new IllegalStateException("a stand-in");
      }
    }
    return stamp(number, steps);
  }

  /** Uses that many objects besides the dial. */
  @Workflow
  public static long spread(int number, int steps) {
    long sum = dial(number).turn();
    for (int step = 0; step < steps; step++) {
      sum += new Dial("s" + step).turn();
    }
    return sum;
  }

  /** Uses a key that is made from the time, and that nobody else wants. */
  @Workflow
  public static long stamp(int number, int steps) {
    return dial(number).turn() + made(Request.id() + "@" + Request.time().toEpochMilli()).turn();
  }

  /** Uses a key that is made from the time, as does every other such request at about that time. */
  @Workflow
  public static long tally(int number, int steps) {
    return made("t" + Request.time().toEpochMilli() / 16).turn() + (steps > 1 ? dial(number).turn() : 0);
  }

  /** Makes a key from the dial's value, which nobody else wants, and then at times aborts. */
  @Workflow
  public static String issue(int number, int steps) {
    Dial receipt = new Dial(Request.id() + "#" + dial(number).turn());
    if (steps > 2) {
      throw new IllegalStateException(receipt.key());
    }
    return receipt.key();
  }

  /** Only reads that key, so that many such requests get through. */
  @Workflow(readOnly = true)
  public static boolean glance(int number, int steps) {
    return Entity.find(Dial.class, "t" + Request.time().toEpochMilli() / 16).isPresent();
  }

  /** Takes long to find out that it needs the keys which later tallies use meanwhile. */
  @Workflow
  public static long forecast(int number, int steps) {
    long millis = Request.time().toEpochMilli();
    long zero = dial(number).error();
    for (int step = 0; step < 16; step++) {
      zero += made(Request.id() + "@" + millis + "/" + step + "/" + zero).error();
    }
    long sum = 0;
    for (int later = 1; later <= 12; later++) {
      sum += made("t" + (millis / 16 + later + zero)).read();
    }
    return sum;
  }

  private static Dial dial(int number) {
    return Entity.get(Dial.class, "d" + number % 3);
  }

  private static Dial made(String key) {
    return Entity.find(Dial.class, key).orElseGet(() -> new Dial(key));
  }
}
