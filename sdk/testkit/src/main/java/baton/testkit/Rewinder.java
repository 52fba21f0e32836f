package baton.testkit;

import baton.steps.Outcome;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Tests that a transaction survives speculation, by running it with the worst luck that the
 * scheduler could give it. Before each visit it makes two wrong runs: that visit on a state that is
 * not the true one, and a stale message in its place. After each, the workers that were misled are
 * undone, and must repeat their visits byte for byte, while the frames on the other workers stay
 * parked.
 */
final class Rewinder {
  private static final int VISITS_OF_A_WRONG_TURN = 12;

  /** Repeating costs the square of a transaction's length, so a very long one is sampled. */
  private static final int MOST_VISITS_TRIED_IN_FULL = 1_000;

  private static final int SAMPLES_OF_A_LONG_TRANSACTION = 16;

  private record Step(Visit visit, Outcome outcome) {}

  private final InProcessCluster cluster;
  private final EncodedRequest transaction;
  private List<Step> truth;
  private Map<EntityName, byte[]> afterwards = Map.of();

  Rewinder(InProcessCluster cluster, EncodedRequest transaction) {
    this.cluster = cluster;
    this.transaction = transaction;
  }

  Outcome run() {
    truth = follow(cluster.firstVisit(), null, Integer.MAX_VALUE);
    if (truth.getLast().outcome() instanceof Outcome.Committed) {
      afterwards = cluster.changes();
    }
    cluster.rewind();
    List<Step> otherRun = follow(cluster.firstVisit(), this::otherVersion, truth.size() * 2);
    cluster.rewind();

    int stride =
        truth.size() <= MOST_VISITS_TRIED_IN_FULL
            ? 1
            : truth.size() / SAMPLES_OF_A_LONG_TRANSACTION | 1;
    for (int index = 0; index < truth.size(); index++) {
      if (index % stride == 0) {
        Visit visit = truth.get(index).visit();
        boolean vanished = (index + transaction.facts().position()) % 4 == 0;
        wrongTurn(index, visit, vanished ? _ -> null : this::otherVersion);
        if (staleMessage(otherRun, visit, index) instanceof Visit stale) {
          wrongTurn(index, stale, null);
        }
      }
      repeat(index);
    }
    return truth.getLast().outcome();
  }

  /** As if this transaction had run already, or else as if the entity's last change had not. */
  private byte[] otherVersion(EntityName name) {
    byte[] other = afterwards.getOrDefault(name, cluster.storedBefore(name));
    return other != null ? other : cluster.stored().get(name);
  }

  /** The nearest different message that another run of the transaction sent to the same worker. */
  private static Visit staleMessage(List<Step> otherRun, Visit genuine, int index) {
    for (int offset = 0; genuine.message() != null && offset < otherRun.size(); offset++) {
      Visit visit = otherRun.get((index + offset) % otherRun.size()).visit();
      if (visit.worker() == genuine.worker()
          && visit.message() != null
          && !Arrays.equals(visit.message(), genuine.message())) {
        return visit;
      }
    }
    return null;
  }

  private void wrongTurn(int visitsSoFar, Visit visit, Function<EntityName, byte[]> pretended) {
    Set<InProcessWorker> misled = new HashSet<>();
    follow(visit, pretended, VISITS_OF_A_WRONG_TURN)
        .forEach(step -> misled.add(step.visit().worker()));
    misled.forEach(InProcessWorker::rewind);
    for (int index = 0; index < visitsSoFar; index++) {
      if (misled.contains(truth.get(index).visit().worker())) {
        repeat(index);
      }
    }
  }

  private List<Step> follow(Visit first, Function<EntityName, byte[]> pretended, int mostVisits) {
    List<Step> steps = new ArrayList<>();
    for (Visit visit = first; visit != null && steps.size() < mostVisits; ) {
      Outcome outcome = cluster.run(transaction, visit, pretended);
      steps.add(new Step(visit, outcome));
      visit = cluster.next(outcome);
    }
    return steps;
  }

  private void repeat(int index) {
    Outcome before = truth.get(index).outcome();
    Outcome now = cluster.run(transaction, truth.get(index).visit());
    if (!same(before, now)) {
      throw new AssertionError(
          "after a rewind, visit %d of %d gave\n  %s\ninstead of\n  %s"
              .formatted(index, truth.size(), describe(now), describe(before)));
    }
  }

  private boolean same(Outcome left, Outcome right) {
    Visit leftNext = cluster.next(left);
    return left.getClass() == right.getClass()
        && Arrays.equals(bytes(left), bytes(right))
        && (leftNext == null || leftNext.worker() == cluster.next(right).worker());
  }

  private static byte[] bytes(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Call call -> call.message();
      case Outcome.Return answer -> answer.message();
      case Outcome.Committed committed -> committed.resultJson();
      case Outcome.Aborted aborted -> aborted.errorJson();
      case Outcome.Stranded _ -> new byte[0];
    };
  }

  private static String describe(Outcome outcome) {
    StringBuilder text = new StringBuilder(outcome.getClass().getSimpleName()).append(' ');
    for (byte b : bytes(outcome)) {
      text.append(b >= ' ' && b <= '~' ? Character.toString(b) : "\\%02x".formatted(b));
    }
    return "%.600s".formatted(text);
  }
}
