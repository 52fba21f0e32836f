import baton.Entity;
import baton.Request;
import baton.Workflow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** People move between towns, while reads of every shape count them. */
public class Census {
  static Town town(int number) {
    return Entity.get(Town.class, "t" + number);
  }

  @Workflow
  public static void found(int number) {
    new Town("t" + number);
  }

  @Workflow
  public static int move(int from, int to, int people) {
    town(from).change(-people, to);
    return town(to).change(people, from);
  }

  @Workflow(readOnly = true)
  public static List<Integer> count(int from, int to) {
    List<Integer> counts = new ArrayList<>();
    for (int number = from; number < to; number++) {
      counts.add(Entity.find(Town.class, "t" + number).map(Town::people).orElse(-1));
    }
    return counts;
  }

  /** Each key is found in the town before, and changes with every move. */
  @Workflow(readOnly = true)
  public static String follow(int from, int steps) {
    String way = Request.time() + ":";
    for (int at = from, left = steps; left > 0; left--) {
      way += town(at).people() + ",";
      at = town(at).partner();
    }
    return way;
  }

  @Workflow(readOnly = true)
  public static long forecast(int number, int turns) {
    long sum = town(number).people();
    for (int turn = 0; turn < turns; turn++) {
      sum = 31 * sum + turn;
    }
    return sum + town(0).people();
  }

  /** Breaks the rules in a way that the compiler cannot prove, unless there is no such way. */
  @Workflow(readOnly = true)
  public static String cheat(int number, int way, boolean throwsAfterwards) {
    try {
      return town(number).cheat(way) + town(0).people();
    } finally {
      if (throwsAfterwards) {
        throw new IllegalStateException("afterwards");
      }
    }
  }
}

class Tally {
  int count;
}

class Town extends Entity {
  private int people = 100;
  private int partner;
  private final int[] recent = new int[4];
  private final Tally tally = new Tally();
  private final List<Integer> sizes = new ArrayList<>();
  private final Map<String, Integer> trades = new HashMap<>(Map.of("smith", 1));
  private final TreeMap<String, Integer> streets = new TreeMap<>(Map.of("high", 1));
  private final ArrayDeque<String> queue = new ArrayDeque<>(List.of("a", "b"));
  private final StringBuilder motto = new StringBuilder();
  private final BitSet flags = new BitSet();

  Town(String key) {
    super(key);
  }

  int change(int by, int other) {
    if (people + by < 0) {
      throw new IllegalStateException("too few");
    }
    partner = other;
    recent[other % recent.length] = by;
    return people += by;
  }

  int partner() {
    return partner;
  }

  @Workflow(readOnly = true)
  public int people() {
    return people;
  }

  /** It comes back here after each call, and reads its own fields again. */
  @Workflow(readOnly = true)
  public int compare(int other) {
    int difference = 0;
    for (int size : recent) {
      difference += Census.town(other).people() - people + size;
    }
    return difference;
  }

  /** It changes temporary objects that wait here during its calls. */
  @Workflow(readOnly = true)
  public String survey(int towns) {
    int[] sums = new int[2];
    Tally seen = new Tally();
    Map<Integer, Integer> byTown = new HashMap<>();
    for (int size : recent) {
      int other = Math.floorMod(size, towns);
      byTown.put(other, Census.town(other).people());
      sums[seen.count++ % 2] += people;
    }
    return sums[0] + " " + sums[1] + " " + new TreeMap<>(byTown);
  }

  String cheat(int way) {
    switch (way) {
      case 0 -> people++;
      case 1 -> recent[0]++;
      case 2 -> tally.count++;
      case 3 -> sizes.add(1);
      case 4 -> trades.put("baker", 1);
      case 5 -> trades.put("smith", 2);
      case 6 -> streets.put("low", 1);
      case 7 -> streets.put("high", 2);
      case 8 -> queue.poll();
      case 9 -> motto.append("!");
      case 10 -> flags.set(3);
      case 11 -> java.util.Arrays.fill(recent, 1_000);
      case 12 -> new Town(key() + "-suburb");
      case 13 -> Request.id();
      case 14 -> Request.random();
      case 15 -> trades.clear();
      case 16 -> queue.push("c");
      default -> {}
    }
    return key();
  }
}
