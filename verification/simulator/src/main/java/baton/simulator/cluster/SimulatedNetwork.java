package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/** Carries peer messages in order between machines, unless it is told to misbehave. */
final class SimulatedNetwork {
  /** One direction between two machines. */
  private static final class Path {
    long lastArrival;
    long cutUntil;

    /** Whether a cut only delays peer messages, as it does while a connection survives it. */
    boolean holds;
  }

  private final EventLoop eventLoop;
  private final Map<String, SimulatedMachine> machines = new HashMap<>();
  private final Map<Long, Path> paths = new HashMap<>();

  long maxDelayMicros;
  long minDelayMicros = 20;

  /**
   * The chance that a peer message is lost, and that it is repeated (maybe cut short), and that it
   * is overtaken.
   */
  double flakiness;

  /** Picks peer messages that never arrive. */
  Predicate<byte[]> loses = _ -> false;

  NarrowPaths narrowPaths = NarrowPaths.NONE;

  SimulatedNetwork(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
    maxDelayMicros = eventLoop.span(100, 5 * MILLI);
  }

  void attach(SimulatedMachine machine) {
    machines.put(machine.address(), machine);
  }

  SimulatedMachine machineAt(String address) {
    return machines.get(address);
  }

  /** How many others that machine has sent to, or heard from. */
  long peerCount(SimulatedMachine machine) {
    return machines.values().stream()
        .filter(
            other ->
                paths.containsKey(keyOf(machine, other))
                    || paths.containsKey(keyOf(other, machine)))
        .count();
  }

  void forgetPaths() {
    paths.values().removeIf(path -> path.lastArrival < eventLoop.now());
  }

  void cut(SimulatedMachine from, SimulatedMachine to, long micros, boolean holds) {
    Path path = path(from, to);
    path.cutUntil = Math.max(path.cutUntil, eventLoop.now() + micros);
    path.holds = holds;
  }

  void heal(SimulatedMachine from, SimulatedMachine to) {
    path(from, to).cutUntil = 0;
  }

  void send(SimulatedMachine from, String address, byte[] peerMessage) {
    SimulatedMachine to = machines.get(address);
    Path path = path(from, to);
    from.traffic.accept(peerMessage.length);
    to.traffic.accept(peerMessage.length);
    if ((eventLoop.now() < path.cutUntil && !path.holds) || loses.test(peerMessage)) {
      return;
    }
    NarrowPaths.Arrival arrival = narrowPaths.send(from, to, peerMessage, eventLoop.now());
    if (arrival == NarrowPaths.Arrival.NOTHING) {
      return;
    }
    long delay =
        minDelayMicros + eventLoop.random.nextLong(maxDelayMicros) + from.lagMicros + to.lagMicros;
    path.lastArrival = Math.max(path.lastArrival, Math.max(eventLoop.now(), path.cutUntil) + delay);
    if (eventLoop.chance(flakiness)) {
      eventLoop.count("frames_repeated", 1);
      byte[] again =
          eventLoop.chance(0.2)
              ? Arrays.copyOf(peerMessage, eventLoop.random.nextInt(peerMessage.length))
              : peerMessage;
      eventLoop.at(
          path.lastArrival + eventLoop.span(10, 3_000 * MILLI),
          () -> to.deliver(from, again, true));
    }
    if (eventLoop.chance(flakiness)) {
      eventLoop.count("frames_lost", 1);
      if (eventLoop.chance(0.5)) {
        eventLoop.at(path.lastArrival, () -> to.deliver(from, peerMessage, false));
      }
    } else if (arrival == NarrowPaths.Arrival.PING_TO_WORKER_ONLY) {
      eventLoop.at(
          path.lastArrival,
          () ->
              to.process()
                  .ifPresent(
                      each -> each.post(worker -> worker.receive(from.address(), peerMessage))));
    } else {
      long overtaken = eventLoop.chance(flakiness) ? eventLoop.span(10, 50 * MILLI) : 0;
      eventLoop.at(
          path.lastArrival + overtaken,
          () -> to.deliver(from, peerMessage, arrival == NarrowPaths.Arrival.WHOLE));
    }
  }

  private Path path(SimulatedMachine from, SimulatedMachine to) {
    return paths.computeIfAbsent(keyOf(from, to), _ -> new Path());
  }

  private static long keyOf(SimulatedMachine from, SimulatedMachine to) {
    return from.number * 65_537L + to.number;
  }
}
