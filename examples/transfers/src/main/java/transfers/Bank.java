package transfers;

import baton.Workflow;
import java.util.ArrayList;
import java.util.List;

/** Moves money between accounts. */
public final class Bank {
  private Bank() {}

  @Workflow
  public static void transfer(Account from, Account to, long amount) {
    requirePositive(amount);
    from.withdraw(amount);
    to.deposit(amount);
  }

  /** The same transfer with the rule in the caller, which reads and writes each balance. */
  @Workflow
  public static void transferWithSetters(Account from, Account to, long amount) {
    requirePositive(amount);
    long available = from.getBalance();
    if (available < amount) {
      throw new InsufficientFunds(from);
    }
    from.setBalance(available - amount);
    to.setBalance(to.getBalance() + amount);
  }

  /** Opens accounts {@code from} up to but not including {@code to}. */
  @Workflow
  public static void open(String prefix, int from, int to, long balance) {
    for (int number = from; number < to; number++) {
      new Account(prefix + number, balance);
    }
  }

  @Workflow
  public static List<Long> balances(List<Account> accounts) {
    List<Long> balances = new ArrayList<>();
    for (Account account : accounts) {
      balances.add(account.getBalance());
    }
    return balances;
  }

  private static void requirePositive(long amount) {
    if (amount <= 0) {
      throw new IllegalArgumentException("amount " + amount);
    }
  }
}
