package baton.steps.meter;

import baton.Abort;
import baton.LimitExceeded;
import baton.Unsupported;
import baton.steps.Limits;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;

/** The work and memory that the running transaction has left, and whether it has been aborted. */
public final class Meter {
  /** Work is counted in ticks, so that one element of a JDK loop can cost less than a loop turn. */
  static final int TICKS_PER_TURN = 16;

  /** Sums and differences of anything up to this cannot overflow. */
  static final long HUGE = Long.MAX_VALUE / 4;

  /**
   * Every level of calls may have the transaction's longest chain beneath it. Up to this length
   * they all fit on the stack, and above it fewer levels are allowed.
   */
  private static final int LINKS_PER_LEVEL = 100;

  final Chains chains = new Chains();
  final Distinct distinct = new Distinct();

  private Limits limits;
  private long ticksLeft;
  private long bytesLeft;
  private int depthLimit;
  private Abort pending;

  public Meter() {
    begin(Limits.DEFAULT);
  }

  public void begin(Limits limits) {
    this.limits = limits;
    ticksLeft = tickLimit();
    bytesLeft = byteLimit();
    depthLimit = limits.depth();
    pending = null;
  }

  /** Writes what has been used, for the next worker to carry on from. */
  public void save(ByteWriter out) {
    out.writeUnsigned(tickLimit() - ticksLeft);
    out.writeUnsigned(byteLimit() - bytesLeft);
    out.writeUnsigned(limits.depth() - depthLimit);
  }

  public void restore(Limits limits, ByteReader in) {
    begin(limits);
    ticksLeft -= in.readUnsigned();
    bytesLeft -= in.readUnsigned();
    depthLimit -= (int) in.readUnsigned();
  }

  public Limits limits() {
    return limits;
  }

  public int depthLimit() {
    return depthLimit;
  }

  /** Notes that the JDK may recurse this many times with no call of the application's between. */
  void noteChain(int links) {
    if (links > limits.depth()) {
      throw tooDeep();
    } else if (links > LINKS_PER_LEVEL) {
      limitDepth((int) ((long) limits.depth() * LINKS_PER_LEVEL / links));
    }
  }

  public void limitDepth(int levels) {
    depthLimit = Math.min(depthLimit, levels);
  }

  /** The amount is from 0 to {@link #HUGE}. */
  public void spendTicks(long ticks) {
    if (ticks > ticksLeft) {
      throw limitExceeded("over " + limits.loopTurns() + " loop turns");
    }
    ticksLeft -= ticks;
  }

  /** The amount is from 0 to {@link #HUGE}. */
  public void allocate(long bytes) {
    requireRoom(bytes);
    bytesLeft -= bytes;
  }

  /** Aborts unless that much could still be allocated, and charges nothing. */
  void requireRoom(long bytes) {
    if (bytes > bytesLeft) {
      throw limitExceeded("over " + limits.allocatedBytes() + " bytes allocated");
    }
  }

  /** Dooms the transaction, and returns what to throw. The first reason stands. */
  public Abort limitExceeded(String message) {
    return doom(new LimitExceeded(message));
  }

  /** Dooms the transaction, and returns what to throw. The first reason stands. */
  public Abort unsupported(String message) {
    return doom(new Unsupported(message));
  }

  public Abort tooDeep() {
    return limitExceeded("a call depth over " + depthLimit);
  }

  /** The abort that was raised in this visit, even if the JDK has since swallowed or wrapped it. */
  public Abort pending() {
    return pending;
  }

  /** The abort that takes the place of whatever was thrown (perhaps nothing), or else null. */
  public Abort verdict(Throwable thrown) {
    if (pending == null && thrown instanceof StackOverflowError) {
      return tooDeep();
    }
    return pending == null && thrown instanceof Abort abort ? abort : pending;
  }

  private Abort doom(Abort reason) {
    if (pending == null) {
      pending = reason;
    }
    return pending;
  }

  private long tickLimit() {
    return Math.min(limits.loopTurns(), HUGE / TICKS_PER_TURN) * TICKS_PER_TURN;
  }

  private long byteLimit() {
    return Math.min(limits.allocatedBytes(), HUGE);
  }
}
