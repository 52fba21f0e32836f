package tpcc;

import baton.Entity;
import java.time.Instant;
import java.util.List;

public final class Order extends Entity {
  public record Line(String item, String warehouse, int quantity, long cents) {}

  private final Customer customer;
  private final Instant entered;
  private final List<Line> lines;

  Order(String key, Customer customer, Instant entered, List<Line> lines) {
    super(key);
    this.customer = customer;
    this.entered = entered;
    this.lines = List.copyOf(lines);
  }

  int lineCount() {
    return lines.size();
  }
}
