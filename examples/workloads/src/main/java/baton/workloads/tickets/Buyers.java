package baton.workloads.tickets;

import baton.workloads.Call;
import baton.workloads.Json;
import baton.workloads.Phase;
import baton.workloads.Plan;

/** The buyers that Kestrel's {@code Loading.buyers} opens: 40 million at scale 1. */
final class Buyers {
  /** Wallets are numbered as if every buyer had this many. */
  static final int MOST_WALLETS = 3;

  // So much that only the buyers who are meant to be declined ever are, even at a tiny scale.
  private static final long FUNDS_CENTS = 10_000_000_000L;
  private static final int TICKET_LIMIT = 1_000_000_000;

  private final String prefix;
  private final int count;
  private final int buyersPerCall;

  Buyers(Plan plan) {
    prefix = plan.tag() + "b";
    count = plan.scaled(40_000_000, 200);
    buyersPerCall = Math.max(1, plan.bulk() * 2 / 7);
  }

  int count() {
    return count;
  }

  Phase phase() {
    return Phase.inBulk("buyers", count, buyersPerCall, this::open);
  }

  private Call open(int from, int to) {
    String args = Json.array(prefix, from, to, FUNDS_CENTS, TICKET_LIMIT);
    return Call.of("open-" + prefix + from, "Loading", "buyers", args);
  }

  String key(int buyer) {
    return prefix + buyer;
  }

  String walletKey(int wallet) {
    return prefix + wallet / MOST_WALLETS + "." + wallet % MOST_WALLETS;
  }

  static int walletCount(int buyer) {
    return 2 + buyer % 2;
  }

  static long openingCents(int wallet) {
    return (wallet / MOST_WALLETS / 2 + 7 * (wallet % MOST_WALLETS)) % 20 == 0 ? 0 : FUNDS_CENTS;
  }
}
