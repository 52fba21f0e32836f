package bazaar;

import baton.AlreadyExists;
import baton.Entity;
import baton.Workflow;
import java.util.List;

/** The static workflows. */
public final class Market {
  private Market() {}

  @Workflow
  public static void openTraders(int from, int to, long coins) {
    for (int number = from; number < to; number++) {
      new Trader("t" + number, number % 10 == 9 ? 0 : coins);
    }
  }

  @Workflow
  public static void openHall(int number) {
    new Guild("g" + number);
    new Lot("l" + number);
  }

  /** Several requests race for each name, and a winner who cannot pay frees it again. */
  @Workflow
  public static String claim(String name, Trader owner, long fee) throws Trader.Broke {
    try {
      new Deed(name, owner, null);
    } catch (AlreadyExists taken) {
      return "taken by " + Entity.get(Deed.class, name).provenance(0);
    }
    return "won " + owner.change(-fee);
  }

  /** Reads an absence, which a racing claim must respect. */
  @Workflow
  public static String lookUp(String name) {
    return Entity.find(Deed.class, name).map(deed -> deed.provenance(0)).orElse("free");
  }

  /** Pays everyone before the payer, so a refusal has much to undo on many workers. */
  @Workflow
  public static long treat(Trader payer, List<Trader> guests, long each) throws Trader.Broke {
    long marks = 0;
    for (Trader guest : guests) {
      marks = marks * 31 + guest.change(each);
    }
    return marks + payer.change(-each * guests.size());
  }

  /** A wide read, which sees any transfer that is half done. */
  @Workflow
  public static long census(int from, int to) {
    long sum = 0;
    for (int number = from; number < to; number++) {
      Trader trader = Entity.get(Trader.class, "t" + number);
      sum = sum * 31 + trader.coins + trader.trail;
    }
    return sum;
  }
}
