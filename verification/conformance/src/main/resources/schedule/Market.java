package market;

import baton.Entity;
import baton.Request;
import baton.Workflow;
import java.util.ArrayList;
import java.util.List;

/** Steady traffic, in which hosts keep copies, with just enough surprises to make those stale. */
public final class Market {
  /** Only read once it is made, but its key may be taken at any time. */
  public static final class Article extends Entity {
    private final long cents;

    Article(String key, long cents) {
      super(key);
      this.cents = cents;
    }

    long price(List<Long> receipt) {
      return cents + receipt.size();
    }
  }

  public static final class Purse extends Entity {
    private long cents;

    Purse(String key, long cents) {
      super(key);
      this.cents = cents;
    }

    long pay(Purse payee, long amount) {
      if (cents < amount) {
        throw new IllegalStateException("short");
      }
      cents -= amount;
      payee.cents += amount;
      return cents;
    }
  }

  public static final class Shopper extends Entity {
    private final Purse purse;
    private int purchases;

    Shopper(String key, Purse purse) {
      super(key);
      this.purse = purse;
    }

    Purse purse() {
      return purse;
    }

    int count() {
      if (++purchases % 5 == 0) {
        throw new IllegalStateException("enough for today");
      }
      return purchases;
    }
  }

  record Portion(int number, long cents, Purse till) {}

  public static final class Shelf extends Entity {
    private final Purse till;
    private int taken;
    private Object junk;

    Shelf(String key, Purse till) {
      super(key);
      this.till = till;
    }

    Portion take(int turn, boolean hasOvertaken) {
      if (hasOvertaken && turn % 3 == 0) {
        junk = List.of(turn).stream(); // No serial run gets here, and it cannot be stored.
      }
      return new Portion(++taken, 10 + taken % 7, till);
    }
  }

  public static final class Stall extends Entity {
    private int sold;
    private int selling;

    Stall(String key) {
      super(key);
    }

    Portion sell(int turn) {
      Shelf shelf = Entity.get(Shelf.class, key() + "." + sold++ / 16 % SHELVES);
      Portion portion = shelf.take(turn, selling++ > 0);
      selling--;
      return portion;
    }

    void takeBack() {
      sold--;
    }
  }

  private static final int SHELVES = 4;

  @Workflow
  public static void openStall(String key) {
    new Stall(key);
    Purse till = new Purse(key + ".till", 0);
    for (int shelf = 0; shelf < SHELVES; shelf++) {
      new Shelf(key + "." + shelf, till);
    }
  }

  @Workflow
  public static void arrive(int from, int to) {
    for (int number = from; number < to; number++) {
      new Shopper("s" + number, new Purse("p" + number, number % 11 * 20));
    }
  }

  @Workflow
  public static void list(String key, long cents) {
    new Article(key, cents);
  }

  /** Ends by making an entity, whose key may be taken already. */
  @Workflow
  public static long buy(String shopperKey, String stallKey, int turn, boolean reusesKey) {
    Shopper shopper = Entity.get(Shopper.class, shopperKey);
    Purse purse = shopper.purse();
    Stall stall = Entity.get(Stall.class, stallKey);
    Portion portion = stall.sell(turn);
    try {
      long left = purse.pay(portion.till(), portion.cents());
      long proof = 1000 * left + 10 * portion.number() + shopper.count();
      new Article(reusesKey ? "a" + turn % 9 : Request.id(), proof);
      return proof;
    } catch (IllegalStateException refused) {
      stall.takeBack();
      return -portion.number();
    }
  }

  /** Whom it pays depends on what is left, so no guess can be sure of it. */
  @Workflow
  public static long tip(String shopperKey, int shoppers) {
    Purse purse = Entity.get(Shopper.class, shopperKey).purse();
    long left = purse.pay(purse, 0);
    return purse.pay(Entity.get(Purse.class, "p" + left % shoppers), 1);
  }

  @Workflow
  public static List<Long> browse(List<String> keys) {
    List<Long> receipt = new ArrayList<>();
    for (String key : keys) {
      receipt.add(Entity.find(Article.class, key).map(it -> it.price(List.copyOf(receipt))).orElse(0L));
    }
    return receipt;
  }
}
