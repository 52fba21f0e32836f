package baton.engine.schedule;

import baton.engine.grid.Grid;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;

/**
 * Gives the largest huddle to the quickest worker that has room for it. Everyone waits for that
 * huddle, and among many rented machines some are twice as quick as others. Bids travel with the
 * reports for a plan, so all planners choose alike.
 */
final class Hosting {
  /** An object that weighs more than this many times its huddle is not worth lending. */
  private static final int MOST_WEIGHT_PER_TRANSACTION = 3;

  private static final int TELLING_COUNTS_IN_A_LARGE_HUDDLE = 4;

  /** Well above the usual need, so that a roomier worker is chosen before a small one overfills. */
  private static final int ROOM_BYTES_PER_TRANSACTION = 8 << 10;

  private record Bid(int worker, long sluggishness, long roomCount) {}

  /** The bids for one plan. */
  final class Auction {
    private final List<Bid> bids = new ArrayList<>();

    /** Reads what {@link #bid} wrote. */
    void hear(int worker, ByteReader in) {
      if (in.readBoolean()) {
        bids.add(new Bid(worker, in.readUnsigned(), in.readUnsigned()));
      }
    }

    /** Takes the holder and the weight of the huddle's heaviest object. */
    int winner(int holder, long weight, int transactionCount) {
      boolean isLight = weight <= (long) MOST_WEIGHT_PER_TRANSACTION * transactionCount;
      if (transactionCount < leastCount || !isLight) {
        return holder;
      }
      // Room is compared only by its power of two, so heaps of about one size count as equal.
      Comparator<Bid> byRoom =
          Comparator.comparingInt(
              bid -> Long.numberOfLeadingZeros(Math.min(bid.roomCount, transactionCount)));
      return bids.stream()
          .min(byRoom.thenComparingLong(Bid::sluggishness).thenComparingInt(Bid::worker))
          .map(Bid::worker)
          .orElse(holder);
    }
  }

  private final Scheduler.Effects effects;
  private final int self;
  private final int leastCount;
  private final long roomCount;

  /** A few workers are likely to share a host, where they differ only by chance. A hub is busy. */
  private final boolean mayBid;

  Hosting(Scheduler.Effects effects, int self, int workerCount, Tuning tuning) {
    this.effects = effects;
    this.self = self;
    leastCount = TELLING_COUNTS_IN_A_LARGE_HUDDLE * tuning.tellingCount;
    roomCount = tuning.prefixBytes / ROOM_BYTES_PER_TRANSACTION;
    Grid grid = Grid.of(workerCount, tuning.mostWorkersWithoutHubs);
    mayBid = grid.legCount() > 1 && !grid.isHub(self);
  }

  void bid(ByteWriter out) {
    OptionalLong sluggishness = mayBid ? effects.sluggishness() : OptionalLong.empty();
    out.writeBoolean(sluggishness.isPresent());
    sluggishness.ifPresent(own -> out.writeUnsigned(own).writeUnsigned(roomCount));
  }

  Auction newAuction() {
    return new Auction();
  }

  void planned(HuddlePlan plan) {
    if (plan.overloadedHost() == self) {
      effects.hostsLargeHuddle();
    }
  }
}
