package kestrel;

import baton.Workflow;
import java.util.List;

/** Opens made-up buyers in bulk, for benchmarks and demonstrations. */
public final class Loading {
  private Loading() {}

  /**
   * Opens buyers {@code from} up to but not including {@code to}. They have two or three wallets by
   * turns. One wallet in twenty is empty, and one buyer in a hundred may buy no more tickets.
   */
  @Workflow
  public static void buyers(String prefix, int from, int to, long cents, int ticketLimit) {
    for (int number = from; number < to; number++) {
      long first = opening(number, 0, cents);
      long second = opening(number, 1, cents);
      List<Long> balances =
          number % 2 == 0
              ? List.of(first, second)
              : List.of(first, second, opening(number, 2, cents));
      Setup.buyer(prefix + number, balances, number % 100 == 7 ? 0 : ticketLimit);
    }
  }

  private static long opening(int buyer, int wallet, long cents) {
    return (buyer / 2 + 7 * wallet) % 20 == 0 ? 0 : cents;
  }
}
