package auction;

import baton.Deletable;
import baton.Effect;
import baton.Entity;
import baton.Request;
import baton.Sender;
import baton.Timed;
import baton.Workflow;
import java.util.ArrayList;
import java.util.List;

/**
 * Lots that close by a timer, bill by an effect and are then deleted, under few keys that are used
 * again and again. Everything that depends on a position ends up in the state of a busy house.
 */
public final class Auction {
  public record Receipt(boolean paid, String token) {}

  public record Bill(Lot lot, List<Integer> bids) implements Effect<Receipt> {
    @Override
    public void onAnswer(Receipt receipt) {
      lot.settle(receipt);
    }
  }

  public record Notice(String text) implements Effect<Void> {}

  public static final class House extends Entity implements Sender {
    private int digest;
    private int entries;

    House(String key) {
      super(key);
    }

    int record(String event) {
      digest = 31 * digest + event.hashCode();
      if (++entries % 7 == 0) {
        send(new Notice(event));
        send(new Notice(event));
      }
      return entries;
    }
  }

  /** It has a lifetime and nothing else. */
  public static final class Paddle extends Entity implements Deletable {
    Paddle(String key) {
      super(key);
    }
  }

  public static final class Lot extends Entity implements Timed, Sender, Deletable {
    private final List<Integer> bids = new ArrayList<>();
    private int unpaid;

    Lot(String key, int millis) {
      super(key);
      wakeAt(Request.time().plusMillis(millis));
    }

    @Workflow
    public int bid(int amount) {
      bids.add(amount);
      wakeAt(Request.time().plusNanos(amount * 999_999L));
      if (amount % 5 == 0) {
        bill();
      }
      if (amount % 11 == 0) {
        throw new IllegalArgumentException("too low");
      }
      return house(amount).record(key());
    }

    @Workflow
    public void postpone() {
      cancelWake();
    }

    /** It goes on after its deletion, on another worker and back. */
    @Workflow
    public int withdraw() {
      delete();
      bids.add(house(bids.size()).record("withdrawn " + key()));
      return bids.size() + (Entity.find(Lot.class, key()).isPresent() ? 1_000 : 0);
    }

    @Override
    public void wake() {
      int entries = house(Request.id().hashCode()).record(Request.id());
      if (Request.random().nextInt(8) == 0) {
        throw new IllegalStateException("not now");
      } else if (entries % 4 == 0) {
        wakeAt(Request.time().minusMillis(entries % 8));
      } else if (bids.isEmpty() && unpaid == 0) {
        delete();
      } else {
        bill();
      }
    }

    private void bill() {
      unpaid++;
      send(new Bill(this, List.copyOf(bids)));
    }

    void settle(Receipt receipt) {
      house(receipt.token().hashCode()).record(receipt.token() + Request.id());
      if (Request.random().nextInt(8) == 0) {
        throw new IllegalStateException("not now");
      } else if (--unpaid == 0 && receipt.paid()) {
        delete();
      }
    }
  }

  @Workflow
  public static void open() {
    for (int i = 0; i < 3; i++) {
      new House("h" + i);
    }
  }

  @Workflow
  public static Lot offer(String key, int millis) {
    return new Lot(key, millis);
  }

  /** A key that depends on a busy counter, and that may have been deleted a moment ago. */
  @Workflow
  public static String toggle(int house) {
    String key = "p" + house(house).record("toggle") % 5;
    if (Entity.find(Paddle.class, key).isEmpty()) {
      return new Paddle(key).key();
    }
    Entity.get(Paddle.class, key).delete();
    return "gone";
  }

  @Workflow
  public static String claim(int house) {
    return new Paddle("p" + house(house).record("claim") % 5).key();
  }

  @Workflow
  public static void relist(Lot lot) {
    lot.delete();
    new Lot(lot.key(), 1);
  }

  /** Long enough to be rehearsed, although no rehearsal can name its effect. */
  @Workflow
  public static int appraise(Lot lot, int turns) {
    int value = 0;
    for (int i = 0; i < turns; i++) {
      value = value * 31 + i;
    }
    return value + lot.bid(5);
  }

  private static House house(int number) {
    return Entity.get(House.class, "h" + Math.floorMod(number, 3));
  }
}
