import baton.*;
import java.util.*;
import java.util.function.*;
import java.util.stream.*;

public class Statics {
  static int counter;
  static String name = "never assigned again";
  static final List<String> SEEN = new ArrayList<>();
  static final Map<String, List<String>> NESTED = new HashMap<>();
  static final int[] TOTALS = new int[3];
  static final int[][] GRID = new int[2][2];
  static final Random DICE = new Random(7);
  static final java.nio.ByteBuffer BYTES = java.nio.ByteBuffer.wrap(new byte[4]);
  static final java.text.DecimalFormat MONEY = new java.text.DecimalFormat("0.0");
  static final Box BOX = new Box();
  static final StringBuilder LOG = new StringBuilder();
  static final IntSupplier NEXT = () -> counter++; // B001
  static Box lazy;

  static class Box {
    int value;

    void bump() {
      value++; // B001
    }
  }

  enum Level {
    LOW;
    int uses;
    final List<String> users = new ArrayList<>();
  }

  static List<String> seen() {
    return SEEN;
  }

  static void fill(int[] cells) {
    cells[0] = 1; // B001
  }

  @Workflow
  public static int run(Level level) {
    counter++; // B001
    SEEN.add(name); // B001
    seen().clear(); // B001
    NESTED.get("a").add("b"); // B001
    NESTED.computeIfAbsent("a", key -> List.of()); // B001
    TOTALS[1] += 2; // B001
    GRID[0][1] = 3; // B001
    Arrays.sort(TOTALS); // B001
    fill(TOTALS);
    BOX.bump();
    MONEY.format(1.5);
    MONEY.setGroupingSize(2); // B001
    BYTES.get(); // B001
    LOG.append("x"); // B001
    level.uses++; // B001
    level.users.add("me"); // B001
    List.of("a").forEach(SEEN::add); // B001
    if (lazy == null) {
      lazy = new Box(); // B001
    }
    return DICE.nextInt(); // B001
  }
}
