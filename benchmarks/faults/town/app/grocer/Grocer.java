package grocer;

import baton.Entity;
import baton.Workflow;
import java.util.ArrayList;
import java.util.List;
import town.Edition;

public class Grocer {
  public record Line(String product, int count) {}

  @Workflow
  public static Entity open(String kind, String key, int amount) {
    return switch (kind) {
      case "Shelf" -> new Shelf(key);
      case "Till" -> new Till(key);
      case "Coupon" -> new Coupon(key, amount);
      default -> new Shopper(key, amount);
    };
  }

  @Workflow
  public static Edition.Stamped list(String key, Shelf shelf, long cents, boolean withdraw) {
    Product product = new Product(key, shelf, cents);
    long others = 0;
    for (Product neighbour : shelf.newest()) {
      others += neighbour.cents();
    }
    if (withdraw) {
      throw new IllegalArgumentException("withdrawn at " + product.cents() + " of " + others);
    }
    return Edition.stamp(others);
  }

  @Workflow
  public static Edition.Stamped quote(List<String> keys) {
    List<Long> prices = new ArrayList<>();
    for (String key : keys) {
      prices.add(Entity.find(Product.class, key).map(Product::cents).orElse(-1L));
    }
    return Edition.stamp(prices);
  }

  @Workflow
  public static Edition.Stamped buy(Shopper shopper, Till till, List<Line> lines, String coupon) {
    List<Shelf> shelves = new ArrayList<>();
    List<Integer> left = new ArrayList<>();
    long cents = 0;
    for (Line line : lines) {
      Product product = Entity.get(Product.class, line.product());
      Shelf shelf = product.shelf();
      left.add(shelf.take(line.count()));
      shelves.add(shelf);
      cents += product.cents * line.count();
    }
    if (coupon != null) {
      cents = Entity.get(Coupon.class, coupon).apply(shopper, cents);
    }
    try {
      shopper.charge(cents);
    } catch (Shopper.Broke broke) {
      int index = 0;
      for (Shelf shelf : shelves) {
        shelf.putBack(lines.get(index++).count());
      }
      return Edition.stamp(broke.getMessage());
    }
    return Edition.stamp(new Sale(till.ring(cents), shopper.key(), cents) + " " + left);
  }

  @Workflow
  public static Edition.Stamped refund(Till till, int back) {
    Sale sale = Entity.get(Sale.class, till.key() + "-" + (till.sales - back));
    till.payOut(sale.cents);
    long balance = Entity.get(Shopper.class, sale.shopperKey).credit(sale.cents);
    return Edition.stamp(new Sale.Refund(sale.key(), sale.cents).cents + " " + balance);
  }

  @Workflow
  public static Edition.Stamped copyWishes(Shopper from, Shopper to) {
    long cents = 0;
    for (Product product : List.copyOf(from.wishes())) {
      cents += product.cents() * to.wish(product);
    }
    return Edition.stamp(cents + " " + to.wishes());
  }

  @Workflow
  public static String relabel(Shelf shelf, Shopper shopper, boolean forgive, String ending, boolean inList) {
    long balance = shopper.credit(1);
    try {
      return shelf.label(ending, inList) + " " + shopper.credit(1);
    } catch (IllegalArgumentException smudged) {
      if (!forgive) {
        throw smudged;
      }
      return "forgiven " + balance;
    }
  }

  // odd editions {
  @Workflow
  public static Edition.Stamped voucher(Shopper shopper, Product product) {
    return Edition.stamp(shopper.credit(product.cents()));
  }
  // }
}
