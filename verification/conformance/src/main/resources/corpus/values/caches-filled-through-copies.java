import java.util.concurrent.locks.*;

/** What a copy caches is cached in the original, and in every other copy that is kept. */
public class Main extends Boxes {
  static class Quote implements Cloneable {
    final List<Integer> lines = new ArrayList<>(List.of(2, 1));
    int price = 1;
    private transient Integer first;
    private transient List<Integer> sorted;
    private transient Lock lock;

    Integer first() {
      if (first == null) first = price;
      return first;
    }

    List<Integer> sorted() {
      if (sorted == null) sorted = new ArrayList<>(new TreeSet<>(lines));
      return sorted;
    }

    Lock lock() {
      if (lock == null) lock = new ReentrantLock();
      return lock;
    }

    int raise() {
      price++;
      return first();
    }

    Quote copy() throws CloneNotSupportedException {
      return (Quote) clone();
    }
  }

  static class Doubled extends Quote {
    int plain() {
      return super.first();
    }

    @Override
    Integer first() {
      return price == 1 ? -1 : super.first();
    }
  }

  static class Shop extends Entity {
    Quote quote = new Quote();
    List<Integer> kept;

    Shop(String key) {
      super(key);
    }

    @Workflow
    public int raise() {
      return quote.raise();
    }

    int read(Quote given) {
      return given.first();
    }

    void keep(Quote given) {
      quote = given;
    }

    void keepSorted(Quote given) {
      kept = hidden(given.sorted());
    }

    void renew(boolean isDoubled) {
      quote = isDoubled ? new Doubled() : new Quote();
    }

    @Workflow
    public List<Integer> extend() {
      quote.sorted().add(9);
      return quote.sorted();
    }

    @Workflow
    public List<Integer> kept() {
      return kept;
    }

    boolean isSorted(List<Integer> given) {
      return quote.sorted() == given;
    }

    void unlock() {
      quote.lock().unlock();
    }

    /** This frame travels if the first call is remote, and then lends in no entity's name. */
    int lendTemporary(Shop reader) {
      a().tick();
      Quote own = new Quote();
      return reader.read(hidden(own)) + own.raise();
    }
  }

  /** The compiler refuses the sharing that it can prove. */
  static <T> T hidden(T value) {
    return Stream.of(value).findFirst().orElseThrow();
  }

  static Shop shop() {
    return new Shop("s" + a().tick());
  }

  @Workflow
  public static int beforeTheOwnerRunsAgain() {
    Shop shop = shop();
    return shop.quote.first() + shop.raise();
  }

  @Workflow
  public static int read(String key) {
    return new Shop(key).quote.first();
  }

  // > Main.read ["late"]
  // > Shop/late.raise []

  @Workflow
  public static int backAtItsOwner() {
    Shop shop = shop();
    return shop.read(shop.quote) + shop.raise();
  }

  @Workflow
  public static int ofATemporaryObject() {
    Quote own = new Quote();
    return shop().read(hidden(own)) + own.raise() + shop().lendTemporary(shop());
  }

  @Workflow(readOnly = true)
  public static int inARead(Shop shop) {
    Quote own = new Quote();
    return shop.read(hidden(own)) + own.raise() + shop.quote.sorted().size();
  }

  // > Main.inARead ["late"]

  @Workflow
  public static int storeThenFill(String key) {
    Shop from = shop();
    new Shop(key).keep(hidden(from.quote));
    int first = from.quote.first();
    from.renew(false);
    return first;
  }

  // > Main.storeThenFill ["heir"]
  // > Shop/heir.raise []

  @Workflow
  public static boolean isOneObject() {
    Shop shop = shop();
    Quote one = shop.quote;
    Quote other = shop.quote;
    return one.sorted() == other.sorted() && shop.isSorted(one.sorted());
  }

  @Workflow
  public static int sort(String key, String keeper) {
    Shop shop = new Shop(key);
    if (!keeper.isEmpty()) {
      new Shop(keeper).keepSorted(shop.quote);
    }
    return shop.quote.sorted().size();
  }

  // > Main.sort ["alone", ""]
  // > Shop/alone.extend []
  // > Main.sort ["sharing", "keeper"]
  // > shares Shop/sharing.extend []
  // > Shop/keeper.kept []

  @Workflow
  public static int inAClone() throws CloneNotSupportedException {
    Shop shop = shop();
    Quote unread = shop.quote;
    return shop.quote.first() + unread.copy().raise();
  }

  @Workflow
  public static int beneathAnOverride() {
    Shop shop = shop();
    shop.renew(true);
    return ((Doubled) shop.quote).plain() + shop.raise();
  }

  @Workflow
  public static void withOneLock() {
    Shop shop = shop();
    shop.quote.lock().lock();
    shop.unlock();
  }
}
