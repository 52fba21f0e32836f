package tpcc;

import baton.Entity;
import baton.Request;
import baton.Workflow;
import java.util.ArrayList;
import java.util.List;

/**
 * The two transactions that make up most of TPC-C. Customers are chosen by number, never by name.
 */
public final class Sales {
  /** One line of an order, and the warehouse that supplies it. */
  public record Wish(String item, String warehouse, int quantity) {}

  public record Confirmation(int orderNumber, long totalCents, List<Integer> stockLeft) {}

  private static final int WHOLE_BASIS_POINTS = 10_000;

  private Sales() {}

  /** An unknown item undoes the whole order. */
  @Workflow
  public static Confirmation newOrder(
      String warehouseId, int districtNumber, int customerNumber, List<Wish> wishes) {
    String districtId = Keys.district(warehouseId, districtNumber);
    int warehouseTax = Entity.get(Warehouse.class, warehouseId).taxBasisPoints();
    District.Numbered numbered = Entity.get(District.class, districtId).takeOrderNumber();
    Customer customer = Entity.get(Customer.class, Keys.customer(districtId, customerNumber));
    int discount = customer.discountBasisPoints();

    List<Order.Line> lines = new ArrayList<>();
    List<Integer> stockLeft = new ArrayList<>();
    long cents = 0;
    for (Wish wish : wishes) {
      long lineCents = wish.quantity() * Entity.get(Item.class, wish.item()).priceCents();
      Stock stock = Entity.get(Stock.class, Keys.stock(wish.warehouse(), wish.item()));
      stockLeft.add(stock.take(wish.quantity(), !wish.warehouse().equals(warehouseId)));
      lines.add(new Order.Line(wish.item(), wish.warehouse(), wish.quantity(), lineCents));
      cents += lineCents;
    }
    new Order(Keys.order(districtId, numbered.orderNumber()), customer, Request.time(), lines);

    long discounted = adjust(cents, -discount);
    long total = adjust(discounted, warehouseTax + numbered.taxBasisPoints());
    return new Confirmation(numbered.orderNumber(), total, stockLeft);
  }

  /** Returns the customer's new balance. The customer may belong to any warehouse. */
  @Workflow
  public static long payment(
      String warehouseId, int districtNumber, String customerId, long cents) {
    Entity.get(Warehouse.class, warehouseId).receive(cents);
    District district = Entity.get(District.class, Keys.district(warehouseId, districtNumber));
    district.receive(cents);
    Customer customer = Entity.get(Customer.class, customerId);
    long balance = customer.pay(district.key(), cents);
    new History(Request.id(), customer, district, Request.time(), cents);
    return balance;
  }

  private static long adjust(long cents, int basisPoints) {
    return cents * (WHOLE_BASIS_POINTS + basisPoints) / WHOLE_BASIS_POINTS;
  }
}
