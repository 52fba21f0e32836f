import baton.Entity;
import baton.Request;
import baton.Workflow;

/**
 * Requests whose keys can be predicted from their arguments: a few quiet accounts around one busy
 * one. A twist makes some of them depart from that.
 */
public final class Till {
  public static final class Account extends Entity {
    private long cents;

    Account(String key) {
      super(key);
    }

    long add(long amount) {
      return cents += amount;
    }

    long cents() {
      return cents;
    }
  }

  @Workflow
  public static long pay(String customer, String card, String till, int twist) {
    long sum = Entity.find(Account.class, customer).map(Account::cents).orElse(0L);
    if (twist == 0) {
      return sum; // It meets no busy object.
    } else if (twist == 1) {
      sum += account(customer).add(1); // It leaves a write on its way.
    } else if (twist == 2) {
      sum += account("friend" + sum % 3).add(1); // It takes what nobody predicted.
    }
    sum += account(till).add(1 + sum % 5);
    sum += account(card).add(-sum % 7) + account(customer).add(2);
    if (twist == 3) {
      throw new IllegalStateException("undone at " + sum);
    }
    return new Account(Request.id()).add(sum);
  }

  static Account account(String key) {
    return Entity.find(Account.class, key).orElseGet(() -> new Account(key));
  }
}
