package baton.engine.scheduler.host;

import baton.engine.run.Growth;
import baton.engine.run.StepExecutor;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.PeerMemory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Weighs what one request on a large worker leaves each owner to hold until a snapshot. */
final class OwnerLoads {
  private OwnerLoads() {}

  /** It goes by the sizes after the request, so what that deletes or empties weighs nothing. */
  static boolean isAnyTooLarge(
      ActorContext context, StepExecutor executor, List<HostedSlot> touched) {
    PeerMemory peers = context.peers();
    List<HostedSlot> changed = touched.stream().filter(HostedSlot::isChanged).toList();
    double boundBytes =
        changed.stream()
            .mapToDouble(slot -> Math.max(slot.sizeBytes(), executor.sizeBound(slot)))
            .sum();
    if (peers.smallerHeapBytes() == PeerMemory.NONE_SMALLER
        || boundBytes <= peers.maxWrittenBytes()) {
      return false;
    }
    Map<Integer, Long> loads = new HashMap<>();
    for (HostedSlot slot : changed) {
      int owner = context.topology().ownerOf(slot.key);
      long measuredBytes = executor.measure(slot);
      long keptBytes = Math.min(measuredBytes, slot.sizeBytes());
      long grownBytes = Growth.beyondItsShare(slot, measuredBytes);
      if (loads.merge(owner, keptBytes + grownBytes, Long::sum) > peers.maxWrittenBytes()) {
        return true;
      }
    }
    return false;
  }
}
