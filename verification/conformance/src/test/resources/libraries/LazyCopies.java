import baton.*;
import com.google.common.base.Suppliers;
import java.util.*;
import java.util.function.Supplier;
import tools.Library.*;

/** A library's lazy values in an object that is passed, and in an entity that is only read. */
public class LazyCopies {
  static final Built STANDARD_FEES = new Built();

  static class Quote {
    int price = 1;
    final Supplier<List<Integer>> first = Suppliers.memoize(() -> new ArrayList<>(List.of(price)));
    final Lazy<String> text = new Lazy<>(() -> "at " + first.get() + price);
    final Lazy<String> ofTheRequest = new Lazy<>(Request::id);
    final Latest<String> latest = new Latest<>(() -> "new");
    final Once once = new Once();
    final Built fees = new Built();
  }

  static class Shop extends Entity {
    Quote quote = new Quote();
    final Lazy<String> name = new Lazy<>(() -> key() + quote.price);

    Shop(String key) {
      super(key);
    }

    Quote current() {
      return quote;
    }

    String read(Quote given) {
      return given.text.get();
    }

    void take(Shop other) {
      quote = Optional.of(other).map(Shop::current).orElseThrow();
    }

    void renew() {
      quote = new Quote();
    }

    @Workflow
    public String raise() {
      quote.price++;
      return quote.text.get() + quote.first.get();
    }

    @Workflow(readOnly = true)
    public String peek(Shop other) {
      return name.get() + quote.text.get() + other.current().text.get();
    }
  }

  @Workflow
  public static Object run(String what) {
    Shop shop = new Shop(what);
    Quote unread = shop.current();
    return switch (what) {
      case "read" -> shop.current().text.get();
      case "back" -> shop.read(shop.current()) + shop.raise();
      case "same" -> shop.current().first.get() == unread.first.get();
      case "view" -> unread.fees + " " + STANDARD_FEES;
      case "move" -> {
        Shop giver = new Shop("giver");
        shop.take(giver);
        String text = giver.current().text.get();
        giver.renew();
        yield text;
      }
      case "state" -> shop.current().text.get() + unread.text.isEvaluated();
      case "request" -> unread.ofTheRequest.get();
      case "latest" -> unread.latest.get();
      case "once" -> unread.once.get();
      default -> null;
    };
  }
}
