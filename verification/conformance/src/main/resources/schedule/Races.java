import baton.*;
import java.util.*;

/**
 * Requests that race to create keys, or to find them absent. Each workflow takes the number of a
 * counter, the number of a key, and how many keys there are.
 */
public final class Races {
  public static final class Counter extends Entity {
    private final List<String> recent = new ArrayList<>();
    private List<String> pinned = new ArrayList<>(List.of("first"));
    private int count;

    Counter(String key) {
      super(key);
    }

    int next() {
      recent.add(Request.id());
      if (recent.size() > 3) {
        recent.remove(0);
      }
      return ++count;
    }

    int peek() {
      return count;
    }

    List<String> recent() {
      return recent;
    }

    /** Whoever stores it pins it, so it is replaced and never changed. */
    List<String> pinned() {
      return pinned;
    }

    void replacePinned() {
      pinned = new ArrayList<>(List.of(Request.id(), "" + count));
    }
  }

  public static final class Box extends Entity {
    private final String maker = Request.id();
    private List<String> kept = List.of();
    private Box next;
    private long value;
    private long[] bulk = new long[0];

    Box(String key, long value) {
      super(key);
      this.value = value;
    }

    /** Creates another entity from within its constructor. */
    Box(String key, String nextKey) {
      super(key);
      next = nextKey.equals(key) ? null : box(nextKey);
    }

    long add(long amount) {
      return value += amount;
    }

    long read() {
      return value + maker.length() + kept.size() + bulk.length;
    }

    boolean keep(List<String> list) {
      boolean isSame = kept == list;
      kept = list;
      return isSame;
    }

    long follow(int hops) {
      long own = value++;
      return next == null || hops == 0 ? own : next.follow(hops - 1) + value;
    }

    void widen(int length) {
      bulk = new long[length];
      Arrays.fill(bulk, -value * 0x9E3779B97F4A7C15L);
    }
  }

  @Workflow
  public static void open(int number) {
    new Counter("c" + number);
  }

  /** Creates the key if it is absent. */
  @Workflow
  public static long claim(int counter, int key, int keys) {
    return box("b" + key).add(1 + counter);
  }

  /** Several counters lead to the same keys, so a key that is new to one may be taken. */
  @Workflow
  public static String next(int counter, int key, int keys) {
    String name = "b" + counter(counter).next();
    try {
      return new Box(name, key).key();
    } catch (RuntimeException taken) {
      if (key % 3 == 0) {
        throw taken;
      }
      return "taken " + Entity.get(Box.class, name).add(key);
    }
  }

  /** Only reads, mostly of the keys that others are about to create. */
  @Workflow
  public static long probe(int counter, int key, int keys) {
    int from = key % 2 == 0 ? key : counter(counter).peek();
    long seen = 0;
    for (int number = from; number < from + 4; number++) {
      seen = 31 * seen + Entity.find(Box.class, "b" + number).map(Box::read).orElse(-1L);
    }
    return seen;
  }

  /** The key is another in each batch. */
  @Workflow
  public static long stamp(int counter, int key, int keys) {
    long second = Request.time().getEpochSecond();
    long first = box("b" + (second + key) % keys).add(second % 1_000);
    return box("b" + Math.floorMod(first + second + counter(counter).next(), keys)).add(1);
  }

  /** Each key comes from chance and from the last object. */
  @Workflow
  public static long draw(int counter, int key, int keys) {
    long at = counter(counter).next();
    for (int step = 0; step < 2 + key % 9; step++) {
      at = box("b" + Math.floorMod(at + Request.random().nextInt(keys), 2 * keys)).add(1 + at % 3);
    }
    return at;
  }

  /** Creates keys, uses them, and then often aborts. */
  @Workflow
  public static long undone(int counter, int key, int keys) {
    int number = counter(counter).next();
    long sum = new Box("b" + (number + key % 3), 1).add(2) + box("b" + key).add(1);
    if (sum % 3 != 0) {
      throw new IllegalStateException("undone at " + sum);
    }
    return sum;
  }

  /** Holds a counter's own list while it visits others. */
  @Workflow
  public static String survey(int counter, int key, int keys) {
    List<String> recent = counter(counter).recent();
    long sum = 0;
    for (String id : recent) {
      sum += box("b" + Math.floorMod(id.hashCode(), keys)).add(key % 2);
    }
    return sum + " " + recent + " " + (recent == counter(counter).recent());
  }

  /** Remote calls beneath a stream and a comparator, which set the whole stack aside. */
  @Workflow
  public static List<String> sorted(int counter, int key, int keys) {
    int from = counter(counter).next();
    return java.util.stream.IntStream.range(0, 4)
        .mapToObj(step -> box("b" + (from + step * (1 + key)) % keys))
        .sorted(Comparator.comparingLong(Box::read))
        .map(box -> box.key() + "=" + box.add(1))
        .toList();
  }

  /** Stores a counter's list in a box, which is a write to both. */
  @Workflow
  public static boolean share(int counter, int key, int keys) {
    if (key % 4 == 0) {
      counter(counter).replacePinned();
    }
    return box("b" + key).keep(counter(counter).pinned());
  }

  @Workflow
  public static long link(int counter, int key, int keys) {
    String name = "b" + (counter(counter).next() + key) % (2 * keys);
    return Entity.find(Box.class, name).orElseGet(() -> new Box(name, "b" + key)).follow(5);
  }

  /** Too long for a small budget, on state that others keep changing. */
  @Workflow
  public static long grind(int counter, int key, int keys) {
    long seed = key % 2 == 0 ? counter(counter).next() : box("b" + key).read();
    for (int turn = 0; turn < 300 * (1 + key % 8); turn++) {
      seed = seed * 31 + turn;
    }
    return box("b" + Math.floorMod(seed, keys)).add(seed % 5);
  }

  /** Makes an object that is large for a small budget. */
  @Workflow
  public static void widen(int counter, int key, int keys) {
    box("b" + key).widen(counter(counter).next() % 7 * 80);
  }

  static Counter counter(int number) {
    return Entity.get(Counter.class, "c" + number);
  }

  static Box box(String key) {
    return Entity.find(Box.class, key).orElseGet(() -> new Box(key, 0));
  }
}
