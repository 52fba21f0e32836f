package bazaar;

import baton.Entity;
import baton.Request;
import baton.Workflow;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** An account whose trail depends on every change and on their order, so no slip cancels out. */
public final class Trader extends Entity {
  public record View(long coins, long trail, boolean onDuty, List<String> recent) {}

  /** Checked, and with a field, so that it must cross between workers whole. */
  public static final class Broke extends Exception {
    final long missing;

    Broke(String who, long missing) {
      super(who + " lacks " + missing);
      this.missing = missing;
    }
  }

  private final Deque<String> recent = new ArrayDeque<>();
  long coins;
  long trail;
  boolean onDuty = true;

  Trader(String key, long coins) {
    super(key);
    this.coins = coins;
  }

  /** Leaves its mark before it refuses: a caught refusal keeps the mark, an abort must not. */
  long change(long amount) throws Broke {
    trail = trail * 1_000_003 + amount + Request.id().hashCode() + Request.time().toEpochMilli();
    recent.addLast(Request.id());
    if (recent.size() > 3) {
      recent.removeFirst();
    }
    if (coins + amount < 0) {
      throw new Broke(key(), -amount - coins);
    }
    coins += amount;
    return trail;
  }

  /** Calls back into the guild that is calling it. */
  long receive(Guild guild, long share) throws Broke {
    long before = coins;
    return change(guild.withdraw(share)) ^ before;
  }

  @Workflow
  public long pay(Trader payee, long amount) throws Broke {
    return payee.change(amount) * 31 + change(-amount);
  }

  /** Write skew: of two partners, one must stay on duty. */
  @Workflow
  public boolean swapDuty(Trader partner) {
    if (!onDuty || partner.onDuty) {
      onDuty = !onDuty;
    }
    return onDuty;
  }

  @Workflow
  public View view() {
    return new View(coins, trail, onDuty, List.copyOf(recent));
  }
}
