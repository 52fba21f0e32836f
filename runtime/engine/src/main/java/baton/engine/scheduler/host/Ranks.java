package baton.engine.scheduler.host;

import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.wire.Topology;

/**
 * Gives requests their ranks. Of two requests that want one object, that of lower rank gets it. No
 * two have the same rank, or each could keep an object from the other for ever.
 *
 * <p>A request ranks by its age, but a heavy one as if it had been sent when its slow host takes it
 * on. Otherwise a request that needs one of their objects would wait for the whole backlog of
 * older, heavy ones.
 */
final class Ranks {
  private final Topology topology;
  private final long firstPosition;
  private final int self;
  private long presentAge;
  private long lastHeavyAge;

  Ranks(ActorContext context, int self) {
    topology = context.topology();
    firstPosition = context.first().firstPosition();
    this.self = self;
  }

  /** These are even, which leaves the odd ones to slow hosts. */
  static long ofAge(long age) {
    return 2 * age;
  }

  /** Origins make their ages from the settled position too. */
  void settled(long position) {
    presentAge = (position - firstPosition + 1) * topology.shardCount();
  }

  /** Each slow host uses the ages that leave its own remainder, so no two give the same rank. */
  void rankFromNow(Parcel heavy) {
    long least = Math.max(Math.max(heavy.join.age(), presentAge), lastHeavyAge + 1);
    lastHeavyAge = least + Math.floorMod(self - least, topology.slowHostCount());
    heavy.usualRank = ofAge(lastHeavyAge) + 1;
    heavy.rank = heavy.usualRank;
    heavy.rankingCount++;
  }
}
