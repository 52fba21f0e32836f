package baton.simulator.batch;

import baton.engine.batch.Batch;
import baton.engine.batch.Piece;
import baton.engine.batch.Reply;
import baton.engine.batch.Submission;
import baton.engine.schedule.Counter;
import baton.engine.schedule.Settlement;
import baton.engine.schedule.Tuning;
import baton.engine.state.Placement;
import baton.engine.state.StateKey;
import baton.steps.Program;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Runs batches on a cluster of schedulers. Whatever is pending may happen next, by the seed. */
public final class BatchSimulator {
  public record Result(List<Reply> replies, long digest, int rounds) {}

  /** A batch took more rounds than it was allowed. */
  public static final class Unsettled extends AssertionError {
    private static final long serialVersionUID = 1;

    Unsettled() {
      super("the batch does not settle");
    }
  }

  /** Enough for the longest transaction that the default limits allow, many times over. */
  private static final long MOST_ROUNDS = 2_000_000;

  private final RandomGenerator random;
  private final Map<StateKey, byte[]> stored;
  private final List<SimulatedWorker> workers = new ArrayList<>();
  private final List<Runnable> pending = new ArrayList<>();

  /** Starts from the state in {@code stored}, and applies its snapshots there. */
  public BatchSimulator(
      Program program,
      Placement placement,
      Tuning tuning,
      Map<StateKey, byte[]> stored,
      RandomGenerator random) {
    this.random = random;
    this.stored = stored;
    for (int number = 0; number < placement.workerCount(); number++) {
      int sender = number;
      workers.add(
          new SimulatedWorker(
              tuning,
              program,
              placement,
              number,
              stored,
              (packet, to) ->
                  pending.add(() -> workers.get(to).scheduler.receive(sender, packet))));
    }
  }

  /** Deals the submissions out in pieces, and returns their replies in order. */
  public Result run(Batch batch, List<Submission> submissions) {
    return run(batch, submissions, MOST_ROUNDS);
  }

  /** The simulator cannot be used again after it has thrown {@link Unsettled}. */
  public Result run(Batch batch, List<Submission> submissions, long mostRounds) {
    List<List<Piece>> pieces = deal(batch.firstPosition(), submissions);
    for (int number = 0; number < workers.size(); number++) {
      SimulatedWorker worker = workers.get(number);
      List<Piece> own = pieces.get(number);
      pending.add(() -> worker.scheduler.begin(batch, own));
      if (random.nextBoolean()) {
        pending.add(worker::applyOldestCut);
      }
    }
    long lastRound = workers.getFirst().scheduler.counters().get(Counter.ROUNDS) + mostRounds;
    while (!pending.isEmpty()) {
      Collections.swap(pending, random.nextInt(pending.size()), pending.size() - 1);
      pending.removeLast().run();
      if (workers.getFirst().scheduler.counters().get(Counter.ROUNDS) > lastRound) {
        throw new Unsettled();
      }
    }
    return gather(batch, pieces);
  }

  public byte[] lessons() {
    return workers.getFirst().scheduler.lessons();
  }

  public void resume(byte[] lessons) {
    workers.forEach(worker -> worker.scheduler.resume(lessons));
  }

  /** Cuts a snapshot, which the stores apply at some later time. */
  public void cut() {
    workers.forEach(SimulatedWorker::cut);
  }

  /** Brings the stores up to date, and returns all that they hold. */
  public Map<StateKey, byte[]> snapshot() {
    cut();
    for (SimulatedWorker worker : workers) {
      while (worker.applyOldestCut()) {}
    }
    return stored;
  }

  public LongSummaryStatistics acrossWorkers(Counter counter) {
    return workers.stream()
        .mapToLong(worker -> worker.scheduler.counters().get(counter))
        .summaryStatistics();
  }

  public long countAt(int worker, Counter counter) {
    return workers.get(worker).scheduler.counters().get(counter);
  }

  private List<List<Piece>> deal(long firstPosition, List<Submission> submissions) {
    List<List<Piece>> pieces =
        IntStream.range(0, workers.size()).<List<Piece>>mapToObj(_ -> new ArrayList<>()).toList();
    int longestPiece = Math.ceilDiv(2 * submissions.size(), workers.size());
    int worker = random.nextInt(workers.size());
    for (int from = 0, to; from < submissions.size(); from = to) {
      to = Math.min(submissions.size(), from + 1 + random.nextInt(longestPiece));
      pieces.get(worker).add(new Piece(firstPosition + from, submissions.subList(from, to)));
      worker = (worker + 1) % workers.size();
    }
    return pieces;
  }

  private Result gather(Batch batch, List<List<Piece>> pieces) {
    Reply[] replies = new Reply[(int) (batch.endPosition() - batch.firstPosition())];
    List<Settlement> settlements = workers.stream().map(SimulatedWorker::takeSettlement).toList();
    Settlement first = settlements.getFirst();
    for (int number = 0; number < workers.size(); number++) {
      Settlement settlement = settlements.get(number);
      if (settlement.digest() != first.digest() || settlement.rounds() != first.rounds()) {
        throw new AssertionError("workers 0 and " + number + " settled differently");
      }
      for (int i = 0; i < settlement.replies().size(); i++) {
        int at = (int) (pieces.get(number).get(i).firstPosition() - batch.firstPosition());
        for (Reply reply : settlement.replies().get(i)) {
          replies[at++] = reply;
        }
      }
    }
    return new Result(Arrays.asList(replies), first.digest(), first.rounds());
  }
}
