package baton.engine.cluster.support;

import java.util.ArrayDeque;

/** Events that run after the present one, so that no part of a worker is entered twice at once. */
public final class DeferredEvents {
  private final ArrayDeque<Runnable> events = new ArrayDeque<>();

  public void add(Runnable event) {
    events.add(event);
  }

  public boolean isEmpty() {
    return events.isEmpty();
  }

  /** Also runs those that are added meanwhile. */
  public void runAll() {
    for (Runnable event = events.poll(); event != null; event = events.poll()) {
      event.run();
    }
  }
}
