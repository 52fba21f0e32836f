package values;

import baton.Workflow;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;

/** Values that repeat a part of a constant, or of what a record's constructor has copied. */
public final class Repeats {
  private Repeats() {}

  public static final class Plan {
    public static final Plan PRO = new Plan("pro", new ArrayList<>(List.of("export")));

    private final String name;
    private final List<String> features;

    public Plan(String name, List<String> features) {
      this.name = name;
      this.features = features;
    }

    public Plan named(String other) {
      return new Plan(other, features);
    }
  }

  @Workflow
  public static List<Plan> plans() {
    return List.of(Plan.PRO.named("trial"), Plan.PRO);
  }

  @Workflow
  public static boolean isTrialOfPro(List<Plan> plans) {
    return plans.get(1) == Plan.PRO && plans.get(0).features == Plan.PRO.features;
  }

  public static final class Grant {
    private static final Grant ROOT = new Grant();

    static {
      ROOT.secret = "open sesame";
    }

    public String secret;
  }

  private static final class Holder {
    public static final Grant SPARE = new Grant();

    static {
      SPARE.secret = "spare key";
    }
  }

  @Workflow
  public static boolean isSpare(Grant grant) {
    return grant == Holder.SPARE;
  }

  public static final class Vault {
    public static final Vault MAIN = new Vault(Grant.ROOT);

    private final Grant grant;

    public Vault(Grant grant) {
      this.grant = grant;
    }
  }

  @Workflow
  public static String secretOf(Vault vault, Grant grant) {
    return grant.secret;
  }

  public static final class Seat {
    public long cents;

    public Seat(long cents) {
      this.cents = cents;
    }
  }

  public record Row(List<Seat> seats) {
    public Row {
      seats = seats.stream().map(seat -> new Seat(seat.cents)).toList();
    }
  }

  public record Pick(Seat seat) {}

  public record Offer(Pick cheapest, Row row, Row again, Seat best) {}

  @Workflow
  public static Offer offer() {
    Row row = new Row(List.of(new Seat(1), new Seat(9)));
    return new Offer(new Pick(row.seats.get(0)), row, row, row.seats.get(1));
  }

  @Workflow
  public static boolean isLastIn(Row row, Seat seat) {
    return row.seats.get(row.seats.size() - 1) == seat;
  }

  public record Block(Set<Seat> seats) {
    public Block {
      seats = seats.stream().map(seat -> new Seat(seat.cents)).collect(Collectors.toSet());
    }
  }

  @Workflow
  public static Block block() {
    return new Block(Set.of(new Seat(1)));
  }

  @Workflow
  public static int sizeAfterAdding(Queue<String> first, Queue<String> second) {
    first.add("more");
    return second.size();
  }

  public enum Zone {
    STALLS
  }

  @Workflow
  public static Map<String, Object> report() {
    return Map.of("closed", EnumSet.noneOf(Zone.class), "sold", new EnumMap<>(Zone.class));
  }

  @Workflow
  @SuppressWarnings("DoubleBraceInitialization") // Applications use it.
  public static Map<String, Long> prices() {
    return new HashMap<>() {
      {
        put("stalls", 5L);
      }
    };
  }

  /** Rounding its text to a double first gives the next float. */
  @Workflow
  public static float rate() {
    return 7.038531e-26f;
  }
}
