package baton.simulator.cluster;

import java.util.ArrayList;
import java.util.List;

/** Holds back the ends of one machine's jobs of some kind, for as long as it lasts. */
final class JobStall {
  private final List<Runnable> heldEnds = new ArrayList<>();
  private boolean isOn;

  void begin() {
    isOn = true;
  }

  void end() {
    isOn = false;
    heldEnds.forEach(Runnable::run);
    heldEnds.clear();
  }

  /** Ends that job now, or when the stall is over. */
  void pass(Runnable jobEnd) {
    if (isOn) {
      heldEnds.add(jobEnd);
    } else {
      jobEnd.run();
    }
  }

  boolean holdsAny() {
    return !heldEnds.isEmpty();
  }

  void processEnded() {
    heldEnds.clear();
  }
}
