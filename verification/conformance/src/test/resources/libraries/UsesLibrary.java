import baton.*;
import java.util.*;
import tools.Library;
import tools.Library.*;

public class UsesLibrary {
  static final Text CONSTANT = new Text(() -> "constant");
  static final Text OF_THE_REQUEST = new Text(Request::id);

  static class Rate {
    int percent;
  }

  static class Loan {
    final Rate rate;
    private transient String quote;

    Loan(Rate rate) {
      this.rate = rate;
    }

    void raise() {
      rate.percent++;
      quote = null;
    }

    String quote() {
      if (quote == null) {
        quote = "" + rate.percent;
      }
      return quote;
    }
  }

  static class Shelf extends Entity {
    int reads;
    final Order order = new Order();
    final Price price = new Price();
    final Loan loan = new Loan(new Rate());
    final Text own = new Text(() -> "own");
    final Text counting = new Text(() -> "" + ++reads);

    Shelf(String key) {
      super(key);
    }

    int countLines() {
      return order.lines().size();
    }

    @Workflow
    public String changeThenQuote(String change) {
      price.raise();
      price.addExtra();
      price.fees().add(1);
      price.discount(new Price());
      new Loan(loan.rate).raise();
      try {
        price.raiseTax();
      } catch (IllegalStateException expected) {
        // The tax has risen all the same.
      }
      return change.equals("rate") ? loan.quote() : quote(price, change);
    }
  }

  enum Unused {
    REGION;
    final String name = System.getenv("REGION");
  }

  static class Tool implements Runnable {
    @Override
    public void run() {
      System.out.println(Unused.REGION.name);
    }
  }

  @Workflow
  public static String open() {
    new Shelf("s");
    return Tables.LINES + " " + Tables.SERVED.rate() + Tables.NAMED.rate();
  }

  @Workflow(readOnly = true)
  public static int countLines(Shelf shelf) {
    return shelf.countLines();
  }

  static String quote(Price price, String change) {
    return switch (change) {
      case "raise" -> price.quote();
      case "add" -> price.quoteOfExtras();
      case "fee" -> "" + price.firstFees();
      case "tax" -> price.quoteOfTax();
      default -> price.quoteOfDiscount();
    };
  }

  @Workflow
  public static String quoteACopy(Shelf shelf, String change) {
    return change.equals("rate") ? shelf.loan.quote() : quote(shelf.price, change);
  }

  @Workflow
  public static Order order() {
    Order order = new Order();
    order.lines().add("tea");
    return order;
  }

  @Workflow
  public static String harmless() throws Exception {
    return Library.harmless(true);
  }

  @Workflow
  public static long now() {
    return Library.now();
  }

  @Workflow
  public static String run(String what) {
    return Library.run(what);
  }

  @Workflow
  public static String cached(Shelf shelf, String what) {
    return switch (what) {
      case "change" -> "" + Optional.of(CONSTANT).get().notes().add("lost");
      case "count" -> "" + CONSTANT.next();
      case "stamp" -> "" + Library.stamped(() -> "" + shelf.reads);
      case "request" -> OF_THE_REQUEST.text();
      case "entity" -> shelf.counting.text();
      default -> CONSTANT.text() + shelf.own.text() + (CONSTANT.notes() == CONSTANT.notes());
    };
  }
}
