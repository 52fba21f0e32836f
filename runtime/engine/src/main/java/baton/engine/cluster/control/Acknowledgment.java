package baton.engine.cluster.control;

import baton.engine.cluster.format.ProtoCodec;
import baton.engine.cluster.port.ClusterVersion;
import baton.steps.bytes.Tag;
import java.util.Comparator;

/**
 * How far the log is known to have committed, by which a worker tells one that has gone back.
 * Unlike a record that was only read, it is in every later state of a sound log.
 *
 * @param settledPosition every position before it is committed or void
 * @param unsettledCount how many batches are committed above that. Each manifest raises one of the
 *     two.
 * @param endPosition the position before it is committed. It is at least the settled one.
 * @param timeMillis no earlier than the time of any of those positions
 * @param epochId that of the {@link Timeline}'s latest epoch, or zero before cluster version 17
 */
public record Acknowledgment(
    @Tag(1) long clusterId,
    @Tag(2) long settledPosition,
    @Tag(3) int unsettledCount,
    @Tag(4) long endPosition,
    @Tag(5) long timeMillis,
    @Tag(value = 6, since = ClusterVersion.V0_4_0) long epochId) {
  public static final ProtoCodec<Acknowledgment> CODEC = ProtoCodec.of(Acknowledgment.class);

  private static final Comparator<Acknowledgment> ORDER =
      Comparator.comparingLong(Acknowledgment::settledPosition)
          .thenComparingInt(Acknowledgment::unsettledCount);

  /** Whether a log that has this must also have the other. */
  public boolean covers(Acknowledgment other) {
    return clusterId == other.clusterId && ORDER.compare(this, other) >= 0;
  }

  /** The state must be of the same cluster, and must have been read after this was made. */
  public boolean isIn(ControlLogState logState) {
    long settled = logState.settledPosition();
    boolean hasReached =
        settled == settledPosition
            ? logState.unsettledCount() >= unsettledCount
            : settled > settledPosition;
    // A log that was put back gives the lost positions out again, in another epoch.
    Timeline timeline = logState.timeline();
    return hasReached
        && (epochId == 0
            ? timeline.epochBefore(endPosition).stream()
                .allMatch(epoch -> epoch.firstTimeMillis() <= timeMillis)
            : timeline.hasFollowed(epochId, settledPosition, unsettledCount));
  }
}
