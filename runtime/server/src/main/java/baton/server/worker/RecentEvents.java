package baton.server.worker;

import java.util.ArrayDeque;
import java.util.List;

/** This worker's last few lifecycle events, such as elections and restores, for the console. */
final class RecentEvents {
  private static final int MAX_KEPT = 100;

  record Event(long timeMillis, String what, String detail) {}

  private final ArrayDeque<Event> events = new ArrayDeque<>();

  synchronized void add(String what, String detail) {
    if (events.size() == MAX_KEPT) {
      events.removeFirst();
    }
    events.add(new Event(System.currentTimeMillis(), what, detail));
  }

  /** The oldest first. */
  synchronized List<Event> list() {
    return List.copyOf(events);
  }
}
