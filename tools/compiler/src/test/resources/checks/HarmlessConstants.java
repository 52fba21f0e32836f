import baton.*;
import java.util.*;
import java.util.function.*;
import java.util.stream.*;

public class HarmlessConstants {
  static int limit = 5;
  static final int[] PRIMES = {2, 3, 5};
  static final List<String> NAMES = List.of("a", "b");
  static final Map<String, Integer> RATES = new HashMap<>();
  static final long[] SQUARES = squares(10);
  static final java.util.regex.Pattern WORD = java.util.regex.Pattern.compile("\\w+");
  static final Comparator<String> BY_LENGTH = Comparator.comparingInt(String::length);
  static final java.math.BigDecimal VAT = new java.math.BigDecimal("0.2");

  static {
    RATES.put("a", 1);
    register("b", 2);
    NAMES.forEach(name -> RATES.put(name + "!", 0));
  }

  enum Tier {
    GOLD(3),
    IRON(1);

    private static final Map<Integer, Tier> BY_RANK = new HashMap<>();
    private final int rank;

    static {
      for (Tier tier : values()) {
        BY_RANK.put(tier.rank, tier);
      }
    }

    Tier(int rank) {
      this.rank = rank;
    }
  }

  static void register(String name, int rate) {
    RATES.put(name, rate);
  }

  static long[] squares(int count) {
    long[] squares = new long[count];
    Arrays.setAll(squares, n -> (long) n * n);
    return squares;
  }

  static void scribble(int[] cells) {
    cells[0] = 0;
  }

  @Workflow
  public static long run(Tier tier) {
    int[] copy = PRIMES.clone();
    scribble(copy);
    Tier[] tiers = Tier.values();
    tiers[0] = tier;
    Map<String, Integer> rates = new HashMap<>(RATES);
    rates.put("c", limit);
    try {
      NAMES.add("refused by the list itself");
    } catch (UnsupportedOperationException expected) {
      assert WORD.matcher("a").matches();
    }
    return switch (tier) {
      case GOLD -> SQUARES[2] + squares(3)[1];
      case IRON -> Tier.BY_RANK.get(1).rank;
    };
  }

  public static void main(String[] arguments) {
    limit = 6;
    System.out.println(run(Tier.GOLD));
  }
}
