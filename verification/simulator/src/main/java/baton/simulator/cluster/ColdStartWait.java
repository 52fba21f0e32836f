package baton.simulator.cluster;

import baton.engine.cluster.port.LifecycleEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Follows a leader's wait for members whose disks could object to the log. A member that stays away
 * is a fault that lasts for as long as the others must wait for it, and no longer.
 */
final class ColdStartWait {
  private final EventLoop eventLoop;
  private final List<SimulatedMachine> absent = new ArrayList<>();
  private long claimedAt;
  private long endsAt;

  ColdStartWait(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** When the latest such wait has ended, or must. Zero if there has been none. */
  long endsAt() {
    return endsAt;
  }

  void claimWon() {
    claimedAt = eventLoop.now();
    end();
  }

  /**
   * The detail of {@link LifecycleEvent#AWAITING_WORKERS}. A wait for a live worker is no excuse.
   */
  void announced(String detail, List<SimulatedMachine> machines, long limitMicros) {
    machines.stream()
        .filter(machine -> machine.process().isEmpty())
        .filter(machine -> Pattern.compile(machine.name() + "\\b").matcher(detail).find())
        .forEach(absent::add);
    if (!absent.isEmpty()) {
      endsAt = claimedAt + limitMicros;
    }
  }

  void started(SimulatedMachine machine) {
    if (absent.remove(machine) && absent.isEmpty()) {
      end();
    }
  }

  void end() {
    absent.clear();
    endsAt = Math.min(endsAt, eventLoop.now());
  }
}
