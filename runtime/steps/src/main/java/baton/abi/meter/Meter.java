package baton.abi.meter;

import baton.Abort;
import baton.LimitExceeded;
import baton.Unsupported;
import baton.steps.Limits;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.BooleanSupplier;

/**
 * Counts the work and the memory that the running transaction has used, and aborts it at a limit.
 * Compiled code pays as it goes. Nothing is timed, so a request aborts at the same point on every
 * worker and in every replay. The meter also remembers any abort, so that a handler that swallows
 * one cannot save the transaction.
 */
public final class Meter {
  /**
   * Work is counted in ticks. The limit is in turns, each of which is one iteration of an
   * application's loop. Ticks let one element of a loop inside the JDK cost less than that.
   */
  public static final int TICKS_PER_TURN = 16;

  /** Sums and differences of anything up to this cannot overflow. */
  public static final long HUGE = Long.MAX_VALUE / 4;

  /**
   * A chain of streams or composed functions puts one JDK frame on the stack for each link, and may
   * do so at every level of the application's calls. The stack has room for this many links at each
   * level. A transaction that makes a longer chain is allowed fewer levels.
   */
  private static final int LINKS_PER_LEVEL = 100;

  private static final int FREE_FUNCTIONS = 16;

  /**
   * The most functions that one chain may run for each use. A loop pays only every thousand turns
   * or so, and this bounds the work that it can do between payments.
   */
  private static final int MOST_FUNCTIONS = 10_000;

  /**
   * A request that allocates less than this cannot be what fills a worker's heap. One that goes
   * beyond it is called heavy, and needs the host's permission.
   */
  private static final long HEAVY_BYTES = 16 << 20;

  private static final long TICKS_BETWEEN_HEAP_CHECKS = 1 << 16;

  public final ChainLengths chains = new ChainLengths();

  /** The streams that the JDK knows to be sorted or distinct, which cost less to make distinct. */
  public final Set<Object> sortedStreams = Collections.newSetFromMap(new WeakHashMap<>());

  private Limits limits;
  private long ticksLeft;
  private long bytesLeft;
  private boolean hasExceededAllocation;
  private long heavyBelowBytesLeft;
  private BooleanSupplier allowsHeavy = () -> true;
  private long checkBelowTicksLeft;
  private BooleanSupplier fillsHeap = () -> false;
  private int depthLimit;
  private Abort pending;

  /**
   * The greatest call depth since an exception was last caught. The next catch pays for unwinding
   * from there.
   */
  private int deepest;

  /**
   * What each loop turn and call costs extra. The JDK's functions do not pay for themselves, so
   * each turn is assumed to run the largest chain that the transaction has made.
   */
  private int chainTicks;

  /** See {@link #notePrintingOfObjects}. */
  private boolean printsObjects;

  public Meter() {
    begin(Limits.DEFAULT);
  }

  public void begin(Limits limits) {
    this.limits = limits;
    ticksLeft = tickLimit();
    scheduleHeapCheck();
    bytesLeft = byteLimit();
    hasExceededAllocation = false;
    heavyBelowBytesLeft = bytesLeft - HEAVY_BYTES;
    depthLimit = limits.depth();
    pending = null;
    deepest = 0;
    chainTicks = 0;
    printsObjects = false;
  }

  /**
   * Sets whom to ask when a transaction passes {@link #HEAVY_BYTES} in a visit. If the answer is
   * no, it ends as over a limit.
   */
  public void askBeforeHeavy(BooleanSupplier allows) {
    allowsHeavy = allows;
  }

  /** Sets whom to ask every few thousand turns. If the answer is yes, it ends as over a limit. */
  public void askWhetherHeapFills(BooleanSupplier fills) {
    fillsHeap = fills;
  }

  /** Writes what has been used, for the next worker to carry on from. */
  public void save(ByteWriter out) {
    out.writeUnsigned(tickLimit() - ticksLeft);
    out.writeUnsigned(byteLimit() - bytesLeft);
    // These share one number, which nearly always takes one byte.
    long lowered = limits.depth() - depthLimit;
    long prints = printsObjects ? 1L << 3 * Short.SIZE : 0;
    out.writeUnsigned(
        prints | (long) chainTicks << 2 * Short.SIZE | lowered << Short.SIZE | deepest);
  }

  public void restore(Limits limits, ByteReader in) {
    begin(limits);
    ticksLeft -= in.readUnsigned();
    scheduleHeapCheck();
    bytesLeft -= in.readUnsigned();
    long packed = in.readUnsigned();
    deepest = (char) packed;
    depthLimit -= (char) (packed >> Short.SIZE);
    chainTicks = (char) (packed >> 2 * Short.SIZE);
    printsObjects = packed >> 3 * Short.SIZE != 0;
  }

  public Limits limits() {
    return limits;
  }

  public long turns() {
    return (tickLimit() - ticksLeft) / TICKS_PER_TURN;
  }

  public long allocatedBytes() {
    return byteLimit() - bytesLeft;
  }

  public boolean hasExceededAllocation() {
    return hasExceededAllocation;
  }

  public int depthLimit() {
    return depthLimit;
  }

  /** Aborts unless a method at this depth may call another. */
  public void descendFrom(int depth) {
    if (depth >= depthLimit) {
      throw tooDeep();
    } else if (depth >= deepest) {
      deepest = depth + 1;
    }
  }

  /** Returns the greatest depth since the last time, and starts again from the present one. */
  public int takeDeepest(int depth) {
    int greatest = Math.max(deepest, depth);
    deepest = depth;
    return greatest;
  }

  /**
   * Notes that one use of a chain may run this many of the JDK's functions, so that later turns and
   * calls pay for them.
   */
  public void noteChainSize(int functions) {
    if (functions > MOST_FUNCTIONS) {
      throw limitExceeded("a function composed of over " + MOST_FUNCTIONS + " others");
    }
    chainTicks = Math.max(chainTicks, functions - FREE_FUNCTIONS);
  }

  public int chainTicks() {
    return chainTicks;
  }

  /**
   * Notes that a chain may put this many of the JDK's frames on the stack in a row, and lowers the
   * limit on depth to leave room for them.
   */
  public void noteChain(int links) {
    if (links > limits.depth()) {
      throw tooDeep();
    } else if (links > LINKS_PER_LEVEL) {
      limitDepth((int) ((long) limits.depth() * LINKS_PER_LEVEL / links));
    }
  }

  public void limitDepth(int levels) {
    depthLimit = Math.min(depthLimit, levels);
  }

  /**
   * Notes that the JDK is about to join the texts of several of the application's objects. Nothing
   * charges between one and the next, so for the rest of the transaction each {@code toString} pays
   * for the text that it returns.
   */
  public void notePrintingOfObjects() {
    printsObjects = true;
  }

  public boolean printsObjects() {
    return printsObjects;
  }

  /** Does the work, charges nothing for it, and returns the turns that it took. */
  public long unlimited(Runnable work) {
    ByteWriter used = new ByteWriter();
    save(used);
    long heavyBelow = heavyBelowBytesLeft;
    long checkBelow = checkBelowTicksLeft;
    ticksLeft = HUGE;
    bytesLeft = HUGE;
    depthLimit = limits.depth();
    work.run();
    long turns = (HUGE - ticksLeft) / TICKS_PER_TURN;
    Abort raised = pending;
    restore(limits, new ByteReader(used.toByteArray()));
    heavyBelowBytesLeft = heavyBelow;
    checkBelowTicksLeft = checkBelow;
    pending = raised;
    return turns;
  }

  /** Takes back what has been charged since the meter showed those amounts. */
  public void refundTo(long ticksLeft, long allocatedBytes) {
    this.ticksLeft = ticksLeft;
    bytesLeft = byteLimit() - allocatedBytes;
  }

  public long ticksLeft() {
    return ticksLeft;
  }

  /** The amount is from 0 to {@link #HUGE}. */
  public void spendTicks(long ticks) {
    if (ticks > ticksLeft) {
      throw limitExceeded("over " + limits.loopTurns() + " loop turns");
    }
    ticksLeft -= ticks;
    if (ticksLeft < checkBelowTicksLeft) {
      checkHeap();
    }
  }

  private void checkHeap() {
    scheduleHeapCheck();
    if (fillsHeap.getAsBoolean()) {
      throw limitExceeded("more memory than this worker has room for");
    }
  }

  private void scheduleHeapCheck() {
    checkBelowTicksLeft = ticksLeft - TICKS_BETWEEN_HEAP_CHECKS;
  }

  /** The amount is from 0 to {@link #HUGE}. */
  public void allocate(long bytes) {
    requireRoom(bytes);
    bytesLeft -= bytes;
    if (bytesLeft < heavyBelowBytesLeft && !becomeHeavy()) {
      throw pending;
    }
  }

  /**
   * Counts decoded state towards {@link #HEAVY_BYTES}. The limits cannot count it, since what must
   * be decoded depends on this worker's cache, but it fills the heap too. This does not throw: if
   * the host says no, the abort is raised at the next check.
   */
  public void noteDecoded(long bytes) {
    heavyBelowBytesLeft += bytes;
    if (bytesLeft < heavyBelowBytesLeft) {
      var _ = becomeHeavy();
    }
  }

  private boolean becomeHeavy() {
    if (allowsHeavy.getAsBoolean()) {
      heavyBelowBytesLeft = -HUGE;
      return true;
    }
    var _ = limitExceeded("over " + HEAVY_BYTES + " bytes of memory");
    return false;
  }

  /** Aborts unless that much could still be allocated, and charges nothing. */
  public void requireRoom(long bytes) {
    if (bytes > bytesLeft) {
      hasExceededAllocation = true;
      throw limitExceeded("over " + limits.allocatedBytes() + " bytes allocated");
    }
  }

  /**
   * Marks the transaction as aborted, whatever its handlers do, and returns what to throw. If it
   * has been aborted already, this returns the first reason.
   */
  public Abort limitExceeded(String message) {
    return abortWith(new LimitExceeded(message));
  }

  /**
   * Marks the transaction as aborted, whatever its handlers do, and returns what to throw. If it
   * has been aborted already, this returns the first reason.
   */
  public Abort unsupported(String message) {
    return abortWith(new Unsupported(message));
  }

  public Abort tooDeep() {
    return limitExceeded("a call depth over " + depthLimit);
  }

  /** The abort that was raised in this visit, even if the JDK has since swallowed or wrapped it. */
  public Abort pending() {
    return pending;
  }

  /** Lets the transaction go on after an abort that only Baton's own trial of a method has met. */
  public void withdraw(Abort raised) {
    pending = pending == raised ? null : pending;
  }

  /** The abort that takes the place of whatever was thrown (perhaps nothing), or else null. */
  public Abort verdict(Throwable thrown) {
    if (pending == null && thrown instanceof StackOverflowError) {
      return tooDeep();
    }
    return pending == null && thrown instanceof Abort abort ? abort : pending;
  }

  private Abort abortWith(Abort reason) {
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
