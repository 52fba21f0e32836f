package baton.engine.cluster.control;

import baton.engine.cluster.control.OpenSpools.Opened;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Streams;
import java.util.List;
import java.util.function.Supplier;

/**
 * All that had been acknowledged when a read began, of which the control stream may lack the last
 * manifests of a leader of 0.4.0. The read writes nothing, so it disturbs no leader.
 *
 * @param copied the control stream's own state
 * @param whole that with the manifests that only spools hold. The last of those may never be
 *     committed, so nobody may lead from this state, read on with it, or call its batches settled.
 */
public record AcknowledgedState(ControlLogState copied, ControlLogState whole) {
  /** Blocks. */
  public static AcknowledgedState read(Log log) {
    log.confirmEnd(Streams.CONTROL);
    return after(ControlLogState.read(log), log);
  }

  /**
   * Blocks, and may read on with that state.
   *
   * @param first read to a confirmed end. It lists every spool that an acknowledgment rested on
   */
  public static AcknowledgedState after(ControlLogState first, Log log) {
    return after(first, log, () -> first.readOn(log));
  }

  /** Likewise, for a state that is brought up to date in another way, such as an outline. */
  public static AcknowledgedState after(
      ControlLogState first, Log log, Supplier<ControlLogState> readAgain) {
    if (first.openSpools().isEmpty()) {
      return new AcknowledgedState(first, first);
    }
    SpoolReadings readings = new SpoolReadings(first.openSpools());
    String lastFailure = "";
    for (Opened opened : first.openSpools().all()) {
      try {
        readings.add(new SpoolReader(log, first.openSpools(), opened).read());
      } catch (LogUnavailable failure) {
        lastFailure = failure.getMessage();
      }
    }
    if (!readings.areEnough()) {
      throw new LogUnavailable(
          readings
              .describeLoss()
              .orElse("too few log nodes show the last manifests: " + lastFailure));
    }
    // The control stream comes last, since the spools may have been trimmed meanwhile.
    log.confirmEnd(Streams.CONTROL);
    ControlLogState copied = readAgain.get();
    List<SpooledManifest> spooled = readings.after(copied.openSpools());
    if (!spooled.isEmpty() && !readings.mayHaveCommitted(spooled.getLast())) {
      spooled.removeLast();
    }
    ControlLogState whole = copied.copy();
    whole.adopt(spooled);
    return new AcknowledgedState(copied, whole);
  }
}
