package clearing;

import baton.Entity;
import baton.Workflow;
import java.util.ArrayList;
import java.util.List;

/** A bank's account at the clearing house, with its loans from other banks. */
public final class Bank extends Entity {
  public record Position(long cash, long debt) {}

  private record Loan(Bank lender, long cents) {}

  private static final int MOST_LOANS = 6;

  private final List<String> lenders;
  private final List<Loan> loans = new ArrayList<>();
  private long cash;

  Bank(String key, long cash, List<String> lenders) {
    super(key);
    this.cash = cash;
    this.lenders = lenders;
  }

  @Workflow
  public static void open(String id, long cash, List<String> lenders) {
    new Bank(id, cash, List.copyOf(lenders));
  }

  @Workflow
  public Position pay(Bank payee, long cents) {
    for (String name : lenders) {
      if (cash >= cents || loans.size() == MOST_LOANS) {
        break;
      }
      Bank lender = Entity.get(Bank.class, name);
      long lent = lender.lend(cents - cash);
      if (lent > 0) {
        loans.add(new Loan(lender, lent));
        cash += lent;
      }
    }
    if (cash < cents) {
      throw new Refused("short by " + (cents - cash));
    }
    cash -= cents;
    payee.receive(cents);
    return position();
  }

  /** A lender risks at most half of its cash. */
  private long lend(long wanted) {
    long lent = Math.min(wanted, cash / 2);
    cash -= lent;
    return lent;
  }

  private void receive(long cents) {
    cash += cents;
    while (!loans.isEmpty() && loans.get(0).cents() <= cash) {
      Loan oldest = loans.remove(0);
      cash -= oldest.cents();
      oldest.lender().repaid(oldest.cents());
    }
  }

  private void repaid(long cents) {
    cash += cents;
  }

  @Workflow
  public Position position() {
    return new Position(cash, loans.stream().mapToLong(Loan::cents).sum());
  }

  @Workflow
  public static Position totals(int banks) {
    long cash = 0;
    long debt = 0;
    for (int number = 0; number < banks; number++) {
      Position position = Entity.get(Bank.class, "bank" + number).position();
      cash += position.cash();
      debt += position.debt();
    }
    return new Position(cash, debt);
  }
}
