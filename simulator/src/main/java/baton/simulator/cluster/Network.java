package baton.simulator.cluster;

import static baton.simulator.cluster.Timeline.MILLI;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** Carries frames in order between machines, unless it is told to misbehave. */
final class Network {
  /** One direction between two machines. */
  private static final class Path {
    long lastArrival;
    long cutUntil;

    /** Whether a cut only delays frames, as it does while a connection survives it. */
    boolean holds;
  }

  private final Timeline timeline;
  private final Map<String, Machine> machines = new HashMap<>();
  private final Map<Long, Path> paths = new HashMap<>();

  long mostDelayMicros;

  /**
   * The chance that a frame is lost, and that it is repeated (maybe cut short), and that it is
   * overtaken.
   */
  double flakiness;

  Network(Timeline timeline) {
    this.timeline = timeline;
    mostDelayMicros = timeline.span(100, 5 * MILLI);
  }

  void attach(Machine machine) {
    machines.put(machine.address(), machine);
  }

  /** How many others that machine has sent to, or heard from. */
  long peerCount(Machine machine) {
    return machines.values().stream()
        .filter(
            other ->
                paths.containsKey(keyOf(machine, other))
                    || paths.containsKey(keyOf(other, machine)))
        .count();
  }

  void forgetPaths() {
    paths.values().removeIf(path -> path.lastArrival < timeline.now());
  }

  void cut(Machine from, Machine to, long micros, boolean holds) {
    Path path = path(from, to);
    path.cutUntil = Math.max(path.cutUntil, timeline.now() + micros);
    path.holds = holds;
  }

  void send(Machine from, String address, byte[] frame) {
    Machine to = machines.get(address);
    Path path = path(from, to);

    if (timeline.now() < path.cutUntil && !path.holds) {
      return;
    }
    long delay = 20 + timeline.random.nextLong(mostDelayMicros) + from.lagMicros + to.lagMicros;
    path.lastArrival = Math.max(path.lastArrival, Math.max(timeline.now(), path.cutUntil) + delay);
    if (timeline.chance(flakiness)) {
      timeline.count("frames_repeated", 1);
      byte[] again =
          timeline.chance(0.2)
              ? Arrays.copyOf(frame, timeline.random.nextInt(frame.length))
              : frame;
      timeline.at(
          path.lastArrival + timeline.span(10, 3_000 * MILLI), () -> to.deliver(from, again, true));
    }
    if (timeline.chance(flakiness)) {
      timeline.count("frames_lost", 1);
      if (timeline.chance(0.5)) {
        timeline.at(path.lastArrival, () -> to.deliver(from, frame, false));
      }
    } else {
      long overtaken = timeline.chance(flakiness) ? timeline.span(10, 50 * MILLI) : 0;
      timeline.at(path.lastArrival + overtaken, () -> to.deliver(from, frame, true));
    }
  }

  private Path path(Machine from, Machine to) {
    return paths.computeIfAbsent(keyOf(from, to), _ -> new Path());
  }

  private static long keyOf(Machine from, Machine to) {
    return from.number * 65_537L + to.number;
  }
}
