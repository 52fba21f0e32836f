package baton.engine.schedule;

import baton.engine.grid.Exchange;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;

/**
 * Lets the last few transactions hop on without a round for every hop.
 *
 * <p>The worker that launches a sprint holds the round open until word comes back that it has
 * stopped, so to everyone else a sprint is just a slow part of that round. It carries only first
 * runs of visits. Anything more, such as a repair or an abort, stops it and waits for the next
 * round.
 */
final class Sprints {
  /** A sprint may be running on a state that never was, and only a round can retract it. */
  private static final int MOST_HOPS = 512;

  private final Exchange exchange;
  private final int self;
  private final ByteWriter scratch = new ByteWriter();
  private int runningCount;
  private int gatheredAlarmBits;

  Sprints(Exchange exchange, int self) {
    this.exchange = exchange;
    this.self = self;
  }

  /** What a sprint carries besides its visit. One with no hops left has stopped. */
  record Leg(int launcher, int hopsLeft, int alarmBits) {
    static Leg readFrom(ByteReader in) {
      return new Leg(in.readBelow(Integer.MAX_VALUE), in.readBelow(MOST_HOPS + 1), in.readByte());
    }

    boolean hasStopped() {
      return hopsLeft == 0;
    }

    boolean mayGoOn() {
      return hopsLeft > 1;
    }
  }

  void launch(int worker, Hop hop) {
    runningCount++;
    send(worker, new Leg(self, MOST_HOPS, 0), hop);
  }

  void passOn(Leg leg, int alarmBits, int worker, Hop hop) {
    send(worker, new Leg(leg.launcher, leg.hopsLeft - 1, leg.alarmBits | alarmBits), hop);
  }

  void stop(Leg leg, int alarmBits) {
    send(leg.launcher, new Leg(leg.launcher, 0, leg.alarmBits | alarmBits), null);
  }

  void stopped(Leg leg) {
    runningCount--;
    gatheredAlarmBits |= leg.alarmBits;
  }

  boolean isHoldingRound() {
    return runningCount > 0;
  }

  /** The alarms of the workers on the way, which had already given their tallies. */
  int takeAlarmBits() {
    int bits = gatheredAlarmBits;
    gatheredAlarmBits = 0;
    return bits;
  }

  private void send(int worker, Leg leg, Hop hop) {
    scratch
        .clear()
        .writeUnsigned(leg.launcher)
        .writeUnsigned(leg.hopsLeft)
        .writeByte(leg.alarmBits);
    if (hop != null) {
      hop.writeTo(scratch);
    }
    exchange.sendAtOnce(worker, scratch);
  }
}
