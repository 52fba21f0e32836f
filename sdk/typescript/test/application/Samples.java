package samples;

import baton.Entity;
import baton.Run;
import baton.Workflow;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The application that the client's tests call. */
public final class Samples {
  public record Numbers(
      int count,
      long cents,
      BigInteger huge,
      BigDecimal price,
      List<Double> ratios,
      Map<String, Long> totals,
      Numbers next) {}

  /** Each name is also a keyword of JSON Schema. */
  public record Catalogue(
      List<Long> items, String properties, long definitions, boolean deprecated, long anyOf) {}

  public enum Experiment {}

  public sealed interface Payment {}

  public record Card(long amount) implements Payment {}

  public record Voucher(BigDecimal amount) implements Payment {}

  public static final class Counter extends Entity {
    private long value;

    Counter(String key) {
      super(key);
    }

    @Workflow
    public static Counter open(String key) {
      return new Counter(key);
    }

    @Workflow
    public long add(long amount) {
      if (amount < 0) {
        throw new IllegalArgumentException("negative");
      }
      return value += amount;
    }

    @Workflow(readOnly = true)
    public long value() {
      return value;
    }

    @Workflow(readOnly = true)
    public String labelled(String in) {
      return in + value;
    }
  }

  public static final class Auction extends Run<Long> {
    private Long bid;

    Auction(String key) {
      super(key);
    }

    @Workflow
    public static void open(String key) {
      new Auction(key).start();
    }

    @Workflow
    public void bid(long cents) {
      bid = cents;
    }

    @Override
    protected Long run() {
      await("bid", () -> bid != null);
      return bid;
    }
  }

  @Workflow
  public static Numbers echo(Numbers numbers) {
    return numbers;
  }

  @Workflow
  public static Catalogue publish(Catalogue catalogue) {
    return catalogue;
  }

  @Workflow
  public static List<Experiment> experiments() {
    return List.of();
  }

  @Workflow
  public static Error lastError() {
    return new Error(7);
  }

  @Workflow
  public static String print(long cents, BigDecimal price) {
    return cents + " " + price;
  }

  @Workflow
  public static String filter(Optional<Long> cents, Optional<String> name) {
    return cents.orElse(0L) + " " + name.orElse("any");
  }

  @Workflow
  public static List<Payment> payments(List<Payment> all) {
    return all;
  }

  @Workflow
  public static Map<Card, BigDecimal> fees(boolean isEmpty) {
    return isEmpty ? Map.of() : Map.of(new Card(5), new BigDecimal("1.00"));
  }
}
