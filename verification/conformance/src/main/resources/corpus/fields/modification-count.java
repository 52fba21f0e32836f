/** A list of the application's own keeps the count that AbstractList gives it. */
public class Main extends Boxes {
  static class Prices extends AbstractList<Integer> {
    final List<Integer> all = new ArrayList<>();

    @Override
    public Integer get(int index) {
      return all.get(index);
    }

    @Override
    public int size() {
      return all.size();
    }

    @Override
    public void add(int index, Integer price) {
      modCount++;
      all.add(index, price);
    }
  }

  static class Versioned extends Prices {
    int version() {
      return super.modCount;
    }
  }

  static class Shop extends Entity {
    final Versioned prices = new Versioned();

    Shop(String key) {
      super(key);
    }

    @Workflow
    public int add() {
      prices.add(a().tick());
      return b().pass(prices.version());
    }

    @Workflow
    public int addDuringALoop() {
      try {
        for (int price : prices) {
          prices.add(a().pass(price));
        }
        return -1;
      } catch (ConcurrentModificationException expected) {
        return prices.version();
      }
    }
  }

  @Workflow
  public static void open() {
    new Shop("s");
  }

  // > Shop/s.add []
  // > Shop/s.add []
  // > Shop/s.addDuringALoop []
}
