package ferry;

import baton.Entity;
import baton.Workflow;
import java.util.ArrayList;
import java.util.List;

public final class Driver extends Entity {
  private final List<Ticket> tickets = new ArrayList<>();
  private int fares;

  Driver(String key) {
    super(key);
  }

  void hold(Ticket ticket) {
    tickets.add(ticket);
    if (tickets.size() > 3) {
      throw new IllegalStateException(key() + " cannot also hold " + ticket.describe());
    }
  }

  int pay(int fare) {
    return fares += fare;
  }

  @Workflow
  public String cancel() {
    if (tickets.isEmpty()) {
      throw new IllegalStateException(key() + " has no ticket");
    }
    Ticket ticket = tickets.remove(0);
    ticket.giveBack();
    return ticket.describe();
  }

  @Workflow
  public String audit() {
    StringBuilder text = new StringBuilder().append(fares);
    for (Ticket ticket : tickets) {
      text.append(", ").append(ticket.describe());
    }
    return text.toString();
  }
}
