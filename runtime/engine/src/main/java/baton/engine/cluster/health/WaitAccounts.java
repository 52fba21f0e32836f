package baton.engine.cluster.health;

import baton.engine.cluster.health.SlownessComparison.Finding;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides in a grid whether slow members are worth a change, which there stops all sales for about
 * a second. They are once the waiting that one has added equals that of the stop, or at once if it
 * soon would. So it never loses much more than twice what foresight would (journal page 581).
 *
 * <p>Waiting is counted as the milliseconds added to each request, times the seconds for which that
 * lasts.
 */
final class WaitAccounts {
  /** Of a stop of one second, in a cluster whose peak is 1.3 times its load. */
  private static final double WAITING_OF_A_CHANGE = 2_000;

  /** Slowness that has lasted for some windows is expected to last this much longer. */
  private static final int EXPECTED_SECONDS = 40;

  /** Pauses come in bursts, so what is expected is the mean of at least this long. */
  private static final int MIN_MEASURED_SECONDS = 3;

  private record Account(double waiting, long openedAt, long foundAt) {
    boolean isWorthAChange() {
      double meanMillis = waiting / Math.max(MIN_MEASURED_SECONDS, (foundAt - openedAt) / 1_000.0);
      return Math.max(waiting, meanMillis * EXPECTED_SECONDS) >= WAITING_OF_A_CHANGE;
    }
  }

  private final Map<Integer, Account> byWorker = new HashMap<>();
  private final long forgivenMillis;
  private long lastAt;

  /** A member that is not found slow for that long starts afresh. */
  WaitAccounts(long forgivenMillis, long now) {
    this.forgivenMillis = forgivenMillis;
    lastAt = now;
  }

  long openMillisOf(int worker) {
    return byWorker.get(worker) instanceof Account account
        ? account.foundAt() - account.openedAt()
        : 0;
  }

  /** Takes all that has been found since the last call. One change sheds them all. */
  boolean areWorthAChange(List<Finding> findings, long now) {
    double seconds = (now - lastAt) / 1_000.0;
    lastAt = now;
    byWorker.values().removeIf(account -> now - account.foundAt() >= forgivenMillis);
    Map<Integer, Double> addedMillis = new HashMap<>();
    findings.forEach(each -> addedMillis.merge(each.worker(), each.addedMillis(), Math::max));
    addedMillis.forEach(
        (worker, millis) -> {
          Account last = byWorker.getOrDefault(worker, new Account(0, now, now));
          byWorker.put(
              worker, new Account(last.waiting() + millis * seconds, last.openedAt(), now));
        });
    return addedMillis.keySet().stream().map(byWorker::get).anyMatch(Account::isWorthAChange);
  }
}
