package baton.engine.schedule;

import baton.engine.grid.Grid;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.List;
import java.util.stream.DoubleStream;

/**
 * Picks the policy that recent batches found cheapest, and now and then tries another. It sees only
 * tallies, so every worker picks the same one.
 */
final class PolicyChooser {
  /** Trials are slow batches, so they must be too rare to show at the 99th percentile. */
  private static final int SHORTEST_TRIAL_GAP = 16;

  private static final int LONGEST_TRIAL_GAP = 4096;
  private static final int TRIAL_GAP_GROWTH = 16;

  /** A budget is checked only between rounds, and one round of a large bad trial takes seconds. */
  private static final int LARGEST_TRIAL_COUNT = 4096;

  /** A new generation starts with a backlog, and a trial in the middle of that prolongs it. */
  private static final int PREFIXES_WITHOUT_TRIALS_ON_RESUMING = 128;

  private static final double SMOOTHING = 0.25;
  private static final double CLEAR_WIN = 0.9;

  /** Repair can take a hundred times its usual cost once the traffic changes. */
  private static final double REPAIR_ALLOWANCE = 2.5;

  /** A trial gives way to the favourite once it has cost as much as that would have. */
  record Choice(Policy first, Policy fallback, double budget, double workPerRound) {
    Policy policyAfter(int rounds, long work) {
      return rounds * workPerRound + work > budget ? fallback : first;
    }
  }

  private static final class Candidate {
    final Policy policy;
    double rounds;
    double workPerTransaction;
    long trialGap = SHORTEST_TRIAL_GAP;
    long nextTrial = SHORTEST_TRIAL_GAP;

    /** What the favourite cost when this one lost. If that changes, so has the traffic. */
    double rivalRounds;

    double rivalWorkPerTransaction;

    Candidate(Policy policy) {
      this.policy = policy;
    }

    void writeTo(ByteWriter out) {
      out.writeLong(trialGap).writeLong(nextTrial);
      DoubleStream.of(rounds, workPerTransaction, rivalRounds, rivalWorkPerTransaction)
          .forEach(figure -> out.writeLong(Double.doubleToLongBits(figure)));
    }

    void readFrom(ByteReader in) {
      trialGap = in.readLong();
      nextTrial = in.readLong();
      rounds = Double.longBitsToDouble(in.readLong());
      workPerTransaction = Double.longBitsToDouble(in.readLong());
      rivalRounds = Double.longBitsToDouble(in.readLong());
      rivalWorkPerTransaction = Double.longBitsToDouble(in.readLong());
    }
  }

  private final List<Candidate> candidates;
  private final int smallestTellingCount;
  private final double workPerRound;
  private Candidate favourite;
  private Candidate running;
  private long prefixNumber;
  private long firstPrefixForTrials;

  /** The size of prefix that the running trial stands for. */
  private int wantedCount;

  PolicyChooser(List<Policy> policies, int smallestTellingCount, int workerCount) {
    this.smallestTellingCount = smallestTellingCount;
    candidates = policies.stream().map(Candidate::new).toList();
    favourite = candidates.getFirst();
    // A round's packets grow with the grid's side, and a grid of several rows spans machines.
    workPerRound = (Grid.isOneRow(workerCount) ? 100 : 1000) * Math.sqrt(workerCount);
  }

  /** All that it has learnt, which is nothing until there has been a trial. */
  byte[] lessons() {
    ByteWriter out = new ByteWriter();
    if (candidates.stream().anyMatch(candidate -> candidate.rivalRounds > 0)) {
      out.writeLong(prefixNumber).writeByte(candidates.indexOf(favourite));
      candidates.forEach(candidate -> candidate.writeTo(out));
    }
    return out.toByteArray();
  }

  void resume(byte[] lessons) {
    ByteReader in = new ByteReader(lessons);
    if (in.hasMore()) {
      prefixNumber = in.readLong();
      firstPrefixForTrials = prefixNumber + PREFIXES_WITHOUT_TRIALS_ON_RESUMING;
      favourite = candidates.get(in.readBelow(candidates.size()));
      candidates.forEach(candidate -> candidate.readFrom(in));
    }
  }

  /** Picks the next prefix's policy, and returns how many of those transactions it should take. */
  int pick(int transactionCount) {
    wantedCount = transactionCount;
    running = favourite;
    if (transactionCount >= smallestTellingCount
        && favourite.rounds > 0
        && prefixNumber >= firstPrefixForTrials) {
      for (Candidate candidate : candidates) {
        if (candidate != favourite && isDue(candidate, transactionCount)) {
          running = candidate;
          break;
        }
      }
    }
    int mostInTrial = Math.max(LARGEST_TRIAL_COUNT, smallestTellingCount);
    return running == favourite ? transactionCount : Math.min(transactionCount, mostInTrial);
  }

  double workPerRound() {
    return workPerRound;
  }

  boolean favoursRepair() {
    return favourite.policy.isRepair();
  }

  /** What was last picked, for a prefix of that size. */
  Choice choice(int transactionCount) {
    double usualCost = cost(favourite, transactionCount);
    return favourite.policy.isRepair()
        ? new Choice(running.policy, safest().policy, REPAIR_ALLOWANCE * usualCost, workPerRound)
        : new Choice(running.policy, favourite.policy, usualCost, workPerRound);
  }

  /** {@code work} adds up, round by round, the work of the busiest worker. */
  void learn(int transactionCount, int rounds, long work, boolean hasHuddled) {
    if (running == favourite && !favourite.policy.isRepair() && !hasHuddled) {
      return; // Without a conflict all policies do the same, so a trial would be won by luck.
    }
    if (running == favourite
        && favourite.policy.isRepair()
        && rounds * workPerRound + work > REPAIR_ALLOWANCE * cost(favourite, transactionCount)) {
      favourite.trialGap = SHORTEST_TRIAL_GAP;
      favourite.nextTrial = prefixNumber + SHORTEST_TRIAL_GAP;
      favourite = safest();
      favourite.rounds = 0; // What it cost before says nothing about this traffic.
      return;
    }
    if (transactionCount < smallestTellingCount) {
      return;
    }
    prefixNumber++;
    double weight = running == favourite && running.rounds > 0 ? SMOOTHING : 1;
    running.rounds += weight * (rounds - running.rounds);
    running.workPerTransaction +=
        weight * ((double) work / transactionCount - running.workPerTransaction);
    if (running != favourite) {
      judgeTrial(wantedCount);
    }
  }

  private Candidate safest() {
    return candidates.getFirst();
  }

  private void judgeTrial(int transactionCount) {
    double ratio = cost(running, transactionCount) / cost(favourite, transactionCount);
    Candidate loser = running;
    if (ratio < CLEAR_WIN) {
      loser = favourite;
      favourite = running;
      loser.trialGap = SHORTEST_TRIAL_GAP;
    } else {
      loser.trialGap =
          (long) Math.min(LONGEST_TRIAL_GAP, loser.trialGap * TRIAL_GAP_GROWTH * ratio * ratio);
    }
    loser.nextTrial = prefixNumber + loser.trialGap;
    loser.rivalRounds = favourite.rounds;
    loser.rivalWorkPerTransaction = favourite.workPerTransaction;
  }

  private boolean isDue(Candidate candidate, int transactionCount) {
    double costThen =
        cost(candidate.rivalRounds, candidate.rivalWorkPerTransaction, transactionCount);
    boolean trafficChanged =
        differsTwofold(cost(favourite, transactionCount), costThen)
            || differsTwofold(favourite.rounds, candidate.rivalRounds);
    long lastTrial = candidate.nextTrial - candidate.trialGap;
    return prefixNumber >= (trafficChanged ? lastTrial + SHORTEST_TRIAL_GAP : candidate.nextTrial);
  }

  private static boolean differsTwofold(double first, double second) {
    return first > 2 * second || second > 2 * first;
  }

  private double cost(Candidate candidate, int transactionCount) {
    return cost(candidate.rounds, candidate.workPerTransaction, transactionCount);
  }

  private double cost(double rounds, double workPerTransaction, int transactionCount) {
    return rounds * workPerRound + workPerTransaction * transactionCount;
  }
}
