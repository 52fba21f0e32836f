package baton.benchmarks.study;

import baton.benchmarks.study.SerialStore.Trace;
import baton.engine.state.Placement;
import baton.steps.Cell;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * Aria with an ordered-lock fallback, as in Styx. Every transaction runs against the state before
 * the batch. Those that conflict with an earlier one run again, taking their locks in order.
 *
 * <p>It runs the real compiled code, but works out the rounds from traces instead of sending
 * messages. Every doubt goes its way: the fallback knows each transaction's true keys, a lock
 * passes to the next holder in one round, and returns to a caller cost no hop.
 */
final class Textbook {
  /** To exchange the read and write sets, and then the verdicts. */
  private static final int CONFLICT_ROUNDS = 2;

  private final Placement placement;
  private final Map<Long, int[]> workByRound = new HashMap<>();
  private long calls;

  private Textbook(Placement placement) {
    this.placement = placement;
  }

  /**
   * @param rehearse runs that transaction and takes it back
   * @param commit runs that transaction for good
   */
  static Cost run(
      Placement placement, int count, IntFunction<Trace> rehearse, IntFunction<Trace> commit) {
    Textbook textbook = new Textbook(placement);
    Set<Cell> writtenEarlier = new HashSet<>();
    List<Integer> winners = new ArrayList<>();
    List<Integer> losers = new ArrayList<>();
    long rounds = 0;
    for (int transaction = 0; transaction < count; transaction++) {
      Trace trace = rehearse.apply(transaction);
      rounds = Math.max(rounds, textbook.travel(trace, 0));
      (trace.path().stream().anyMatch(writtenEarlier::contains) ? losers : winners)
          .add(transaction);
      writtenEarlier.addAll(trace.written());
    }
    for (int winner : winners) {
      Trace _ = commit.apply(winner); // Its first run stands, so this one is free.
    }
    rounds =
        textbook.fallBack(losers.stream().map(commit::apply).toList(), rounds + CONFLICT_ROUNDS);
    return new Cost(rounds, textbook.calls, textbook.criticalPathWork());
  }

  private long fallBack(List<Trace> traces, long firstRound) {
    Map<Cell, Long> writableAt = new HashMap<>();
    Map<Cell, Long> readableAt = new HashMap<>();
    long lastRound = firstRound;
    for (Trace trace : traces) {
      long start = firstRound;
      for (Cell cell : trace.path()) {
        Map<Cell, Long> freeAt = trace.written().contains(cell) ? writableAt : readableAt;
        start = Math.max(start, freeAt.getOrDefault(cell, 0L));
      }
      long end = travel(trace, start) + 1;
      trace.path().forEach(cell -> writableAt.merge(cell, end, Math::max));
      trace.written().forEach(cell -> readableAt.put(cell, end));
      lastRound = Math.max(lastRound, end);
    }
    return lastRound;
  }

  /** Charges each step to its worker and round, and returns the round of the last. */
  private long travel(Trace trace, long firstRound) {
    calls += trace.calls();
    long round = firstRound;
    int worker = -1;
    for (Cell cell : trace.path()) {
      int owner = placement.ownerOf(cell.key);
      int messages = owner == worker ? 0 : 2;
      round += owner == worker ? 0 : 1;
      worker = owner;
      workByRound.computeIfAbsent(round, _ -> new int[placement.workerCount()])[owner] +=
          Math.max(1, messages);
    }
    return round;
  }

  private long criticalPathWork() {
    return workByRound.values().stream()
        .mapToLong(work -> Arrays.stream(work).max().orElseThrow())
        .sum();
  }
}
