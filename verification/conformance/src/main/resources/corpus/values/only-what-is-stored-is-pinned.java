/** An original is frozen for good only if an entity holds a copy of it when the request commits. */
public class Main extends Boxes {
  static class Page {
    int views;
  }

  static class Product extends Entity {
    final List<Page> pages = new ArrayList<>();
    final List<Integer> stock = new ArrayList<>();
    final Map<String, Integer> prices = new TreeMap<>(Map.of("k", 1));
    Object kept;

    Product(String key, int pageCount) {
      super(key);
      for (int i = 0; i < pageCount; i++) {
        pages.add(new Page());
      }
    }

    int restock() {
      stock.add(1);
      return stock.size();
    }

    int view(int first) {
      for (int i = first; i < pages.size(); i += 2) {
        pages.get(i).views++;
      }
      return pages.size();
    }

    void passAndStoreAnEntry() {
      Map.Entry<String, Integer> entry = prices.entrySet().iterator().next();
      a().echo(entry);
      kept = entry;
    }
  }

  static class Catalogue extends Entity implements Deletable {
    List<Object> held = new ArrayList<>();

    Catalogue(String key) {
      super(key);
    }

    void keepEveryOther(Product product) {
      List<Page> pages = product.pages;
      for (int i = 0; i < pages.size(); i += 2) {
        held.add(pages.get(i));
      }
    }

    void keep(Product product) {
      held.add(product.stock);
    }

    void keepInWhatWasReplaced(Product product) {
      List<Object> old = held;
      held = new ArrayList<>();
      old.add(product.stock);
    }

    void clear() {
      held.clear();
    }

    void close() {
      delete();
    }
  }

  static Product product(String key) {
    return Entity.find(Product.class, key).orElseGet(() -> new Product(key, 0));
  }

  @Workflow
  public static void manySeparateCopies() {
    new Catalogue(Request.id()).keepEveryOther(new Product("big", 2_000));
  }

  @Workflow
  public static int view(int first) {
    return product("big").view(first);
  }

  // > Main.view [1]
  // > forbidden Main.view [0]

  @Workflow
  public static void keepForAWhile(String way) {
    Catalogue catalogue = new Catalogue(Request.id());
    Product product = product(way);
    if (way.equals("replaced")) {
      catalogue.keepInWhatWasReplaced(product);
      return;
    }
    catalogue.keep(product);
    switch (way) {
      case "cleared" -> catalogue.clear();
      case "deleted" -> catalogue.close();
      case "changed" -> product.restock();
      default -> throw new Oops("changed my mind");
    }
  }

  @Workflow
  public static int restock(String key) {
    return product(key).restock();
  }

  // > Main.keepForAWhile ["replaced"]
  // > Main.restock ["replaced"]
  // > Main.keepForAWhile ["cleared"]
  // > Main.restock ["cleared"]
  // > Main.keepForAWhile ["deleted"]
  // > Main.restock ["deleted"]
  // > Main.restock ["aborted"]
  // > aborts Main.keepForAWhile ["aborted"]
  // > Main.restock ["aborted"]
  // > Main.restock ["changed"]
  // > forbidden Main.keepForAWhile ["changed"]
  // > Main.restock ["changed"]

  // > forbidden
  @Workflow
  public static void liveEntry() {
    product("e").passAndStoreAnEntry();
  }
}
