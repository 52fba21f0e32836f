package bazaar;

import baton.Entity;
import baton.Workflow;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Waits on its members in a loop over its own list, while they call back into it. */
public final class Guild extends Entity {
  private final List<Trader> members = new ArrayList<>();
  private long purse;
  private int attempts;

  Guild(String key) {
    super(key);
  }

  long withdraw(long share) throws Trader.Broke {
    if (purse < share) {
      throw new Trader.Broke(key(), share - purse);
    }
    purse -= share;
    return share;
  }

  @Workflow
  public int join(Trader trader, long fee) throws Trader.Broke {
    members.add(trader);
    if (members.size() > 8) {
      members.remove(0);
    }
    trader.change(-fee);
    purse += fee;
    return members.size();
  }

  @Workflow
  public List<Long> dividend(long share, boolean strict) throws Trader.Broke {
    List<Long> marks = new ArrayList<>();
    for (Iterator<Trader> each = members.iterator(); each.hasNext(); ) {
      try {
        marks.add(each.next().receive(this, share));
      } catch (Trader.Broke broke) {
        each.remove();
        if (strict) {
          throw broke;
        }
        marks.add(broke.missing);
      } finally {
        attempts++;
      }
    }
    return marks;
  }

  /** The remote calls are beneath the JDK's frames. */
  @Workflow
  public String report() {
    return purse + "/" + attempts + "/" + members.stream().mapToLong(m -> m.trail).sum() + members;
  }
}
