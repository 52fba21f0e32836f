package baton.engine.schedule;

import baton.engine.batch.Batch;
import baton.engine.batch.Piece;
import baton.engine.batch.Reply;
import baton.engine.grid.Delivery;
import baton.engine.grid.Exchange;
import baton.engine.grid.Grid;
import baton.engine.state.Change;
import baton.engine.state.Overlay;
import baton.engine.state.Placement;
import baton.engine.state.Store;
import baton.steps.Program;
import baton.steps.Runner;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;

/**
 * One worker's part in running batches, for one generation. It has no way to survive a lost packet
 * or a lost worker: a new generation makes a new scheduler, and replays.
 */
public final class Scheduler {
  public interface Effects {
    /** Never to this worker. The packet must arrive exactly once, in any order. */
    void send(int worker, byte[] packet);

    /** The batch is probably within three rounds of its end: a good moment to seal the next. */
    default void closing() {}

    default void roundEnded() {}

    /** How slow this worker is, in any unit that all share. Empty if it should host no more. */
    default OptionalLong sluggishness() {
      return OptionalLong.empty();
    }

    default void hostsLargeHuddle() {}

    /**
     * Offers work to one other thread, which alone uses the spare runner, and may never come to it.
     */
    default <T> Errand<T> assist(Function<Runner, T> work, Runner spare) {
      return Errand.unshared(work);
    }

    /** May call {@link #begin} and {@link #cut}. */
    void settled(Settlement settlement);
  }

  private static final int PREFIXES_WITHOUT_COPIES = 64;
  private static final int ROUNDS_TO_SETTLE = 2;

  private final Tuning tuning;
  private final Effects effects;
  private final SchedulerCounters counters = new SchedulerCounters();
  private final Exchange exchange;
  private final PolicyChooser chooser;
  private final PrefixSizer sizer;
  private final Horizon horizon;
  private final Finale finale = new Finale();
  private final Worksite site;
  private int prefixesUntilCopies;
  private boolean isAdvancing;

  // The running batch. The prefix is null between batches.
  private Prefix prefix;
  private Window window;
  private long digest;
  private int roundCount;
  private long work;
  private int fittingCount;
  private boolean isClosing;

  public Scheduler(
      Tuning tuning, Program program, Placement placement, int self, Store store, Effects effects) {
    this.tuning = tuning;
    this.effects = effects;
    Grid grid = Grid.of(placement.workerCount(), tuning.mostWorkersWithoutHubs);
    exchange = new Exchange(grid, self, this::send, reports -> prefix.drawPlan(reports));
    chooser = new PolicyChooser(tuning.policies, tuning.tellingCount, placement.workerCount());
    sizer = new PrefixSizer(tuning.prefixCount, tuning.tellingCount, placement.workerCount());
    horizon = new Horizon(tuning.tellingCount / 4);
    site = Worksite.of(program, self, placement, new Overlay(store), tuning, effects, counters);
  }

  /**
   * Every worker begins the same batch, with whichever of its pieces it holds. With one worker, the
   * batch has settled by the time this returns.
   */
  public void begin(Batch batch, List<Piece> pieces) {
    requireBetweenBatches();
    int count = Math.toIntExact(batch.endPosition() - batch.firstPosition());
    digest = 0;
    roundCount = 0;
    work = 0;
    isClosing = false;
    window = new Window(batch, pieces, new ByTransaction<>(count), batch.firstPosition(), 0);
    fittingCount = count;
    startPrefix(batch.firstPosition(), sizer.nextCount(count));
    advance();
  }

  /** The packet may be for a batch that has not begun here yet. */
  public void receive(int fromWorker, byte[] packet) {
    exchange.receive(packet);
    advance();
  }

  /** Between batches: all that changed here since the last cut. Another thread may read it. */
  public List<Change> cut() {
    requireBetweenBatches();
    site.timelines().flushAndEvictIdle();
    return site.overlay().cut();
  }

  /** The store now has the oldest cut that it lacked, so memory can let go of it. */
  public void stored() {
    site.overlay().dropOldestCut();
  }

  /** Roughly the size of the next cut, leaving out busy entities that are held decoded. */
  public long uncutBytes() {
    return site.overlay().uncutBytes();
  }

  /** Frees what the running batch has parked. The scheduler cannot be used afterwards. */
  public void discard() {
    if (prefix != null) {
      prefix.discard();
      prefix = null;
    }
  }

  /** What it has learnt about the traffic, for the next generation. */
  public byte[] lessons() {
    ByteWriter out = new ByteWriter().writeBytes(chooser.lessons());
    horizon.writeTo(out);
    out.writeUnsigned(sizer.lesson());
    out.writeBytes(site.timelines().changedTypes().toByteArray());
    return out.writeSigned(finale.expectedRound()).toByteArray();
  }

  /** Before the first batch, and with the same lessons, or none, on every worker. */
  public void resume(byte[] lessons) {
    ByteReader in = new ByteReader(lessons);
    if (in.hasMore()) {
      chooser.resume(in.readBytes());
      horizon.readFrom(in);
      sizer.resume(in.readBelow(Integer.MAX_VALUE));
      site.timelines().changedTypes().or(BitSet.valueOf(in.readBytes()));
      finale.expect((int) in.readSigned());
    }
  }

  public SchedulerCounters counters() {
    return counters;
  }

  private void advance() {
    if (isAdvancing) {
      return; // The effects called back, and the loop below will carry on.
    }
    isAdvancing = true;
    while (prefix != null && advanceOnce()) {}
    isAdvancing = false;
  }

  private boolean advanceOnce() {
    if (exchange.pollAtOnce() instanceof ByteReader sprint) {
      prefix.sprint(sprint);
      return true;
    }
    if (exchange.poll() instanceof Delivery delivery) {
      roundCount++;
      counters.increment(Counter.ROUNDS);
      effects.roundEnded();
      react(prefix.advance(delivery));
      return true;
    }
    return false;
  }

  private void react(Prefix.Progress progress) {
    switch (progress) {
      case RUNNING -> {}
      case CLOSING -> {
        if (window.endsBatch() && !isClosing) {
          isClosing = true;
          effects.closing();
        }
      }
      case SPOILED -> {
        counters.increment(Counter.SPOILED_PREFIXES);
        horizon.failed();
        prefixesUntilCopies = PREFIXES_WITHOUT_COPIES;
        startPrefix(window.firstPosition(), window.count());
      }
      case OVERFULL -> {
        counters.increment(Counter.OVERFULL_PREFIXES);
        sizer.overfilled(window.count());
        fittingCount = window.count() / 2;
        startPrefix(window.firstPosition(), fittingCount);
      }
      case SETTLED -> settlePrefix();
    }
  }

  private void startPrefix(long position, int mostTransactions) {
    window = window.startingAt(position, mostTransactions);
    window = window.startingAt(position, chooser.pick(window.count()));
    Approach approach =
        new Approach(
            chooser.choice(window.count()),
            horizon.newGuess(window.count()),
            finale.expectedRound(),
            prefixesUntilCopies == 0);
    prefix = new Prefix(site, window, exchange, tuning, approach);
    prefix.start();
  }

  private void settlePrefix() {
    finale.learn(prefix.lastBusyRound());
    // Whether an early offer saved one is luck, and no merit of the policy or the guess.
    int rounds = prefix.lastBusyRound() + ROUNDS_TO_SETTLE;
    chooser.learn(window.count(), rounds, prefix.labour().total(), prefix.guess().hasHuddled());
    counters.add(Counter.CRITICAL_PATH_WORK, prefix.labour().total());
    prefixesUntilCopies = Math.max(0, prefixesUntilCopies - 1);
    sizer.learn(
        window.count(), prefix.wasTiedByChance(), prefix.labour(), rounds * chooser.workPerRound());
    if (!prefix.beganWithRepair()) { // That comes to objects in other rounds than a guess does.
      horizon.learn(prefix.guess(), window.count(), rounds);
    }
    counters.add(Counter.SHORT_GUESSES, prefix.guess().wasCutShort() ? 1 : 0);
    counters.add(Counter.SHORTCUTS, prefix.guess().tookShortcut() ? 1 : 0);
    site.wanderers().prefixSettled();
    site.replicas().prefixSettled();
    digest += prefix.digest();
    work += prefix.labour().total();
    if (!window.endsBatch()) {
      int remainingCount = (int) (window.batch().endPosition() - window.endPosition());
      startPrefix(window.endPosition(), Math.min(fittingCount, sizer.nextCount(remainingCount)));
      return;
    }
    List<List<Reply>> replies = window.pieces().stream().map(this::repliesTo).toList();
    Settlement.Effort effort = new Settlement.Effort(work, chooser.favoursRepair());
    Settlement settlement = new Settlement(window.batch(), replies, digest, roundCount, effort);
    prefix = null;
    window = null;
    counters.increment(Counter.BATCHES);
    effects.settled(settlement);
  }

  /** {@link List#of} refuses nulls, so a missing reply stops the worker here. */
  private List<Reply> repliesTo(Piece piece) {
    int from = (int) (piece.firstPosition() - window.batch().firstPosition());
    Reply[] replies = new Reply[piece.submissions().size()];
    Arrays.setAll(replies, index -> window.batchReplies().get(from + index));
    return List.of(replies);
  }

  private void send(int worker, byte[] packet) {
    counters.increment(Counter.PACKETS_SENT);
    counters.add(Counter.PACKET_BYTES_SENT, packet.length);
    effects.send(worker, packet);
  }

  private void requireBetweenBatches() {
    if (prefix != null) {
      throw new IllegalStateException("a batch is running");
    }
  }
}
