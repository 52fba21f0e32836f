package baton.engine.replay;

import baton.abi.EntityType;
import baton.engine.batch.BatchPart;
import baton.engine.run.RunAhead;
import baton.engine.run.SlotTable;
import baton.engine.run.StepExecutor;
import baton.engine.run.ValueSlot;
import baton.engine.run.VisitFailure;
import baton.steps.Facts;
import baton.steps.Limits;
import baton.steps.program.Program;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Guesses which objects a {@link ReplayHost} will need next, so that it does not wait a round trip
 * for each. It runs the next calls ahead on scratch copies and placeholders, and throws the results
 * away. It looks further ahead the more use its last guesses were.
 */
final class ReplayScout {
  /** Keys are seldom more than a few references deep, so each of a call's first misses is used. */
  private static final int EAGER_MISSES = 4;

  private static final int MAX_CALLS_AHEAD = 1_024;

  /** What one look ahead may do beyond twice the work of the waiting call so far. */
  private static final long SPARE_TURNS = 1_000_000;

  private static final int LOOKS_IN_A_BUDGET = 4;
  private static final long MIN_ROOM_BYTES = 1 << 16;

  private final Program program;
  private final long roomBytes;
  private final BiFunction<EntityType, String, byte[]> lentValues;
  private final Function<BatchPart.LoggedCall, Facts> facts;
  private RunAhead<ReplaySlot> runAhead;
  private int usesSinceMiss;

  // Of the call in progress.
  private int missCount;
  private int useCount;

  /** {@code lentValues} gives null for an object that the host lacks. */
  ReplayScout(
      Program program,
      long budgetBytes,
      BiFunction<EntityType, String, byte[]> lentValues,
      Function<BatchPart.LoggedCall, Facts> facts) {
    this.program = program;
    roomBytes = Math.max(MIN_ROOM_BYTES, budgetBytes / LOOKS_IN_A_BUDGET);
    this.lentValues = lentValues;
    this.facts = facts;
    runAhead = new RunAhead<>(program.entityTypes().size(), ReplaySlot::new);
  }

  void offerSample(ReplaySlot copy) {
    runAhead.offerSample(copy.type, copy.storedOrNull());
  }

  /** The host has used a loan for the first time. */
  void noteUse() {
    usesSinceMiss++;
    useCount++;
  }

  /** The host has ended a call. */
  void noteEnd() {
    missCount = 0;
    useCount = 0;
  }

  /**
   * The names to fetch, with the missing one first. The first of the calls is waiting for that,
   * after so many turns. Looking ahead repeats it, so along a chain that is done ever more rarely.
   */
  List<ReplaySlot> find(ReplaySlot missing, long turns, List<BatchPart.LoggedCall> calls) {
    SlotTable<ReplaySlot> wanted = new SlotTable<>();
    wanted.add(missing);
    boolean hasPaid = usesSinceMiss > EAGER_MISSES + useCount / 8;
    if (++missCount <= EAGER_MISSES || Integer.bitCount(missCount) == 1 || hasPaid) {
      int count = Math.min(calls.size(), Math.min(MAX_CALLS_AHEAD, 2 + 2 * usesSinceMiss));
      try {
        new Look(wanted).run(calls.subList(0, count), 2 * turns + SPARE_TURNS);
      } catch (VisitFailure onAStateThatNeverWas) {
        runAhead =
            new RunAhead<>(
                program.entityTypes().size(), ReplaySlot::new); // Only the guesses are lost.
      }
    }
    usesSinceMiss = 0;
    return wanted.inOrder();
  }

  private final class Look implements StepExecutor.Scope<ReplaySlot> {
    private final SlotTable<ReplaySlot> wanted;
    private final SlotTable<ReplaySlot> scratch = new SlotTable<>();
    private final StepExecutor guesser = new StepExecutor(program, 0);
    private long heldBytes;

    Look(SlotTable<ReplaySlot> wanted) {
      this.wanted = wanted;
    }

    void run(List<BatchPart.LoggedCall> calls, long turns) {
      long turnsLeft = turns;
      for (int i = 0; i < calls.size() && turnsLeft > 0 && heldBytes < roomBytes; i++) {
        if (calls.get(i).imposedError() != null) {
          continue;
        }
        guesser.runWhole(this, within(facts.apply(calls.get(i)), turnsLeft), calls.get(i).call());
        guesser.undo().revert(0, guesser.undo().savepoint());
        guesser.undo().clear();
        turnsLeft -= guesser.usage().turns();
        runAhead.finish(
            (type, key, _) -> {
              if (lentValues.apply(type, key) == null) {
                wanted.findOrAdd(type, key, ReplaySlot::new);
              }
            });
      }
    }

    private Facts within(Facts real, long turns) {
      Limits full = real.limits();
      Limits lower =
          new Limits(
              full.calls(),
              full.depth(),
              Math.min(full.loopTurns(), turns),
              Math.min(full.allocatedBytes(), roomBytes),
              full.valueBytes());
      return new Facts(real.position(), real.timeMillis(), real.seedHigh(), real.seedLow(), lower);
    }

    @Override
    public ReplaySlot enter(EntityType type, String key, boolean creates) {
      heldBytes += guesser.takeDecodedBytes();
      if (scratch.find(type, key) instanceof ReplaySlot known) {
        return known;
      } else if (heldBytes < roomBytes && lentValues.apply(type, key) instanceof byte[] stored) {
        heldBytes += ValueSlot.memoryBytesOf(stored);
        return scratch.add(new ReplaySlot(type, key, stored));
      }
      return runAhead.placeholder(type, key, creates, scratch.size(), guesser);
    }

    @Override
    public long maxWalkedBytes(Facts within) {
      return 2 * roomBytes + within.limits().loopTurns();
    }

    @Override
    public void wrote(ReplaySlot slot, int fromSavepoint, int toSavepoint) {}
  }
}
