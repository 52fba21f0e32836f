package baton.simulator.cluster;

import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The simulation's clock and queue of events. It also holds the seeded random generator, and counts
 * the rare things that happened.
 */
public final class EventLoop {
  public static final long MILLI = 1_000;
  public static final long SECOND = 1_000 * MILLI;

  private record Event(long atMicros, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int byTime = Long.compare(atMicros, other.atMicros);
      return byTime != 0 ? byTime : Long.compare(order, other.order);
    }
  }

  final long seed;
  public final SplittableRandom random;
  public final Map<String, Long> counters = new TreeMap<>();

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Consumer<String> trace;
  private long nowMicros;
  private long scheduled;

  public EventLoop(long seed, Consumer<String> trace) {
    this.seed = seed;
    random = new SplittableRandom(seed);
    this.trace = trace;
  }

  /** The true time of day. */
  long wallMillis() {
    return 1_700_000_000_000L + now() / MILLI;
  }

  public long now() {
    return nowMicros;
  }

  public void after(long micros, Runnable action) {
    at(nowMicros + micros, action);
  }

  public void at(long atMicros, Runnable action) {
    events.add(new Event(Math.max(nowMicros, atMicros), scheduled++, action));
  }

  public void runFor(long micros) {
    long end = nowMicros + micros;
    while (!events.isEmpty() && events.peek().atMicros() <= end) {
      Event event = events.remove();
      nowMicros = event.atMicros();
      event.action().run();
    }
    nowMicros = end;
  }

  /** Returns whether it came true in time. */
  public boolean runUntil(BooleanSupplier condition, long maxMicros) {
    for (long end = nowMicros + maxMicros; nowMicros < end; runFor(100 * MILLI)) {
      if (condition.getAsBoolean()) {
        return true;
      }
    }
    return false;
  }

  public boolean chance(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  /** Spread evenly over the orders of magnitude between the two. */
  public long span(long minMicros, long maxMicros) {
    return (long) (minMicros * Math.pow((double) maxMicros / minMicros, random.nextDouble()));
  }

  public void count(String what, long amount) {
    counters.merge(what, amount, Long::sum);
  }

  public void trace(String who, String what) {
    if (trace != null) {
      trace.accept("%9.3f %-9s %s".formatted((double) nowMicros / SECOND, who, what));
    }
  }
}
