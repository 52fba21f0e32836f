package baton.engine.schedule;

import baton.engine.grid.Grid;

/**
 * Gives the largest huddle to the quickest worker. Everyone waits for that huddle, and among many
 * rented machines some are twice as quick as others. Bids travel with the reports for a plan, so
 * all workers choose alike.
 */
final class Hosting {
  /** An object that weighs more than this many times its huddle is not worth lending. */
  private static final int MOST_WEIGHT_PER_TRANSACTION = 3;

  private static final int TELLING_COUNTS_IN_A_LARGE_HUDDLE = 4;

  private final Scheduler.Effects effects;
  private final int self;
  private final int leastCount;

  /** A few workers are likely to share a host, where they differ only by chance. */
  private final boolean takesBids;

  private long bestBid = Long.MAX_VALUE;
  private int bestBidder = HuddlePlan.NO_HOST;

  Hosting(Scheduler.Effects effects, int self, int workerCount, Tuning tuning) {
    this.effects = effects;
    this.self = self;
    leastCount = TELLING_COUNTS_IN_A_LARGE_HUDDLE * tuning.tellingCount;
    takesBids = Grid.of(workerCount).legCount() > 1;
  }

  void bid(Outbox outbox) {
    if (takesBids) {
      effects.sluggishness().ifPresent(outbox::bid);
    }
  }

  void hear(int bidder, long bid) {
    if (bid < bestBid || (bid == bestBid && bidder < bestBidder)) {
      bestBid = bid;
      bestBidder = bidder;
    }
  }

  /** Call it once for each plan, with the holder and the weight of the huddle's heaviest object. */
  int choose(int holder, long weight, int transactionCount) {
    boolean isLarge = transactionCount >= leastCount;
    boolean isLight = weight <= (long) MOST_WEIGHT_PER_TRANSACTION * transactionCount;
    int host = isLarge && isLight && bestBidder != HuddlePlan.NO_HOST ? bestBidder : holder;
    if (isLarge && host == self) {
      effects.hostsLargeHuddle();
    }
    bestBid = Long.MAX_VALUE;
    bestBidder = HuddlePlan.NO_HOST;
    return host;
  }
}
