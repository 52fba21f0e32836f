package tpcc;

import baton.Entity;
import baton.Workflow;

/**
 * Fills the company and reads it back. Ranges run {@code from} up to but not including {@code to}.
 */
public final class Company {
  private static final int DISTRICTS = 10;

  private Company() {}

  @Workflow
  public static void warehouse(String id) {
    new Warehouse(id, 800);
    for (int number = 0; number < DISTRICTS; number++) {
      new District(Keys.district(id, number), 200 * number);
    }
  }

  @Workflow
  public static void customers(String districtId, int from, int to) {
    for (int number = from; number < to; number++) {
      new Customer(Keys.customer(districtId, number), number * 37 % 5_000, number % 10 == 0);
    }
  }

  @Workflow
  public static void items(String prefix, int from, int to) {
    for (int number = from; number < to; number++) {
      new Item(prefix + number, 100 + number * 31L % 9_900);
    }
  }

  @Workflow
  public static void stock(String warehouseId, String itemPrefix, int from, int to) {
    for (int number = from; number < to; number++) {
      new Stock(Keys.stock(warehouseId, itemPrefix + number), 10 + number % 91);
    }
  }

  @Workflow
  public static long quantitySold(String warehouseId, String itemPrefix, int from, int to) {
    long quantity = 0;
    for (int number = from; number < to; number++) {
      String key = Keys.stock(warehouseId, itemPrefix + number);
      quantity += Entity.get(Stock.class, key).yearQuantity();
    }
    return quantity;
  }

  @Workflow
  public static long centsPaid(String districtId, int from, int to) {
    long cents = 0;
    for (int number = from; number < to; number++) {
      cents += Entity.get(Customer.class, Keys.customer(districtId, number)).yearCents();
    }
    return cents;
  }

  /** Counts the lines of the orders with these numbers, all of which must exist. */
  @Workflow
  public static long orderLines(String districtId, int[] orderNumbers) {
    long lines = 0;
    for (int number : orderNumbers) {
      lines += Entity.get(Order.class, Keys.order(districtId, number)).lineCount();
    }
    return lines;
  }
}
