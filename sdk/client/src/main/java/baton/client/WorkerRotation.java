package baton.client;

import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** Chooses workers round-robin, skipping those that failed lately unless no other is left. */
final class WorkerRotation {
  private final List<URI> workers;
  private final Map<URI, Long> restingUntilNanos = new HashMap<>();
  private int next;

  WorkerRotation(List<URI> workers) {
    this.workers = workers;
    next = ThreadLocalRandom.current().nextInt(workers.size());
  }

  synchronized URI pick() {
    long now = System.nanoTime();
    restingUntilNanos.values().removeIf(until -> now - until >= 0);
    int tries = 0;
    do {
      next = (next + 1) % workers.size();
    } while (restingUntilNanos.containsKey(workers.get(next)) && tries++ < workers.size());
    return workers.get(next);
  }

  synchronized void rest(URI worker, Duration duration) {
    restingUntilNanos.put(worker, System.nanoTime() + duration.toNanos());
  }
}
