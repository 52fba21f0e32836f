package values;

import baton.Workflow;
import com.fasterxml.jackson.annotation.JsonCreator;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Date;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;

/** An application whose results are compared with what the Java client makes of them. */
public final class ClientSamples {
  private ClientSamples() {}

  public enum Status {
    PAID,
    UNKNOWN;

    @JsonCreator
    public static Status of(String code) {
      return code.equals("paid") ? PAID : UNKNOWN;
    }
  }

  public record Cell(Object value, Number number) {}

  public record Comment(String html) {
    public Comment {
      html = html.strip().replace("&", "&amp;");
    }
  }

  public static final class Caption {
    final String html;

    public Caption(String html) {
      this.html = html.replace("&", "&amp;");
    }
  }

  public static final class Money {
    private final long cents;
    private transient int hash;

    public Money(long cents) {
      this.cents = cents;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Money money && money.cents == cents;
    }

    @Override
    public int hashCode() {
      if (hash == 0) {
        hash = Long.hashCode(cents);
      }
      return hash;
    }
  }

  @Workflow
  public static Object drawn(long seed) {
    return draw(new Random(seed * 7919), 3);
  }

  private static Object draw(Random random, int depth) {
    int n = random.nextInt(100);
    return switch (random.nextInt(depth == 0 ? 17 : 34)) {
      case 0 -> null;
      case 1 -> n;
      case 2 -> (long) n;
      case 3 -> n / 4.0;
      case 4 -> n / 8f;
      case 5 -> BigDecimal.valueOf(n, n % 3);
      case 6 -> BigInteger.valueOf(n);
      case 7 -> (short) n;
      case 8 -> (char) n;
      case 9 -> n > 50;
      case 10 -> "" + n;
      case 11 -> LocalDate.ofEpochDay(n);
      case 12 -> new UUID(n, n);
      case 13 -> n > 50 ? Status.PAID : DayOfWeek.MONDAY;
      case 14 -> ZoneId.of("Europe/Paris");
      case 15 -> Date.from(Instant.ofEpochMilli(n));
      case 16 -> OptionalInt.of(n);
      case 17, 18 -> new Cell(draw(random, depth - 1), (long) n);
      case 19 -> Optional.of(List.of(n));
      case 20 -> Optional.empty();
      case 21 -> Map.entry(n, 1L);
      case 22 -> new TreeMap<>(Map.of(1L, "a", 2L, "b"));
      case 23 -> Map.of(new Cell("a/~", 1.5), Status.PAID);
      case 24 -> Map.of(Status.PAID, n);
      case 25, 26, 27 -> several(random, depth);
      case 28, 29 -> new LinkedHashSet<>(several(random, depth));
      default -> Map.of("a/" + n, several(random, depth));
    };
  }

  private static List<Object> several(Random random, int depth) {
    List<Object> values = new ArrayList<>();
    for (int left = random.nextInt(5); left > 0; left--) {
      values.add(draw(random, depth - 1));
    }
    return values;
  }

  @Workflow
  public static Map<Object, Status> mixedKeys() {
    return Map.of(1, Status.PAID, "a", Status.PAID);
  }

  @Workflow
  public static Map<Status, Status> statuses() {
    return Map.of(Status.PAID, Status.PAID);
  }

  @Workflow
  public static Comment comment(String text) {
    return new Comment(text);
  }

  @Workflow
  public static String post(Comment comment, Caption caption) {
    return comment.html() + caption.html;
  }

  @Workflow
  public static Money pay(Money money) {
    return money.hashCode() == 0 ? null : money;
  }

  @Workflow
  public static String book(Collection<String> seats) {
    return String.join("", seats);
  }

  public record Seat(String row, int number) {}

  @Workflow
  public static Map<Seat, Long> totals(boolean isEmpty) {
    return isEmpty ? Map.of() : Map.of(new Seat("A", 7), 4500L);
  }

  @Workflow
  public static Map<Object, Integer> namesakes() {
    return Map.of(7, 1, "7", 2);
  }

  public static final class Tagged {
    final String html;
    final List<String> tags;
    final long rank;

    public Tagged(String html, Collection<String> tags, Integer rank) {
      this.html = html.replace("&", "&amp;");
      this.tags = new ArrayList<>(tags);
      this.rank = rank;
    }
  }

  public static final class Bean {
    private String html;

    public void setHtml(String html) {
      this.html = html.replace("&", "&amp;");
    }
  }

  @Workflow
  public static String tag(Tagged tagged, Bean bean) {
    return tagged.html + bean.html;
  }

  public interface Sale {}

  public record OnSale() implements Sale {}

  public static final class SoldOut implements Sale {}

  @Workflow
  public static List<Sale> sales() {
    return List.of(new OnSale(), new SoldOut());
  }

  @Workflow
  public static Stream<String> stream() {
    return Stream.of("a");
  }

  public static final class Receipt {
    public final Object lock = new Object();
    public final DateTimeFormatter format = DateTimeFormatter.ISO_DATE;
    public long cents = 5;
  }

  public static final class Guarded {
    private final transient Object lock = new Object();
    public long cents;
  }

  @Workflow
  public static boolean hasLock(Guarded given) {
    return given.lock != null;
  }

  @Workflow
  public static Receipt receipt() {
    return new Receipt();
  }

  @Workflow
  public static int groups(List<Collection<String>> groups) {
    return groups.size();
  }

  @Workflow
  public static int rows(Collection<Collection<String>> rows) {
    return rows.size();
  }

  @Workflow
  public static String zip(Collection<String> names, Collection<Long> cents) {
    return names + " " + cents;
  }

  @Workflow
  public static String move(
      Collection<String> payers,
      Collection<Long> debits,
      Collection<String> payees,
      Collection<Long> credits) {
    return zip(payers, debits) + " to " + zip(payees, credits);
  }

  @Workflow
  public static boolean isOne(Collection<String> first, Collection<String> second) {
    return first == second;
  }

  @Workflow
  public static int distinct(Collection<Money> all) {
    return all.size();
  }

  @Workflow
  public static boolean isGiven(Optional<String> note) {
    return note != null;
  }

  public static final class Mode {
    public static final Mode DRY = new Mode();
    public static final Mode LIVE = new Mode();
  }

  @Workflow
  public static boolean isLive(Mode mode) {
    return mode == Mode.LIVE;
  }
}
