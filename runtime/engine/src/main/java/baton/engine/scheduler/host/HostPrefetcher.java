package baton.engine.scheduler.host;

import baton.Entity;
import baton.engine.batch.Submission;
import baton.engine.run.SlotPrefetcher;
import baton.engine.run.SlotTable;
import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.scheduler.wire.Need;
import baton.engine.scheduler.wire.PackedLoans;
import java.util.ArrayList;
import java.util.List;

/**
 * Brings what a host's next requests will use into the processor's cache, a group at a time, so
 * that the misses overlap. They have waited for their positions, and most residents were last used
 * thousands of requests ago. Its gain is in journal page 251.
 */
final class HostPrefetcher {
  static final int REQUESTS_IN_A_GROUP = 16;

  private static final int MAX_SUCCESSORS = 4;

  private final SlotPrefetcher<HostedSlot> residents;
  private final List<HostedSlot> slots = new ArrayList<>();
  private final List<byte[]> arrays = new ArrayList<>();

  /** Written only so that the JIT compiler cannot remove the reads that prefetch. */
  @SuppressWarnings("unused")
  private long prefetched;

  HostPrefetcher(SlotPrefetcher<HostedSlot> residents) {
    this.residents = residents;
  }

  void beforeAdmitting(List<Parcel> parcels) {
    long sum = 0;
    for (int i = 0; i < parcels.size(); i++) {
      sum += parcels.get(i).rank + parcels.get(i).arrivedAtSeal + parcels.get(i).needCount;
    }
    String lastKey = null;
    for (int i = 0; i < parcels.size(); i++) {
      if (parcels.get(i).firstNeed instanceof Need need && !need.key().equals(lastKey)) {
        lastKey = need.key();
        residents.add(SlotTable.hashOf(need.type(), lastKey));
      }
    }
    for (HostedSlot slot : residents.run()) {
      sum += slot.residence.expectedSweeps + slot.residence.recallAge;
    }
    prefetched = sum;
  }

  void beforeRunning(List<Parcel> parcels) {
    long sum = 0;
    for (int i = 0; i < parcels.size(); i++) {
      if (parcels.get(i).anchor instanceof HostedSlot anchor
          && (slots.isEmpty() || slots.getLast() != anchor)) {
        slots.add(anchor);
      }
    }
    sum += prefetchResidents();
    sum += prefetchRequests(parcels);
    for (int i = 0; i < slots.size(); i++) {
      sum += slots.get(i).entity instanceof Entity entity ? entity.key().length() : 0;
    }
    slots.clear();
    prefetched = sum;
  }

  private long prefetchRequests(List<Parcel> parcels) {
    long sum = 0;
    for (int i = 0; i < parcels.size(); i++) {
      sum += parcels.get(i).rank + parcels.get(i).attemptCount + parcels.get(i).join.age();
    }
    for (int i = 0; i < parcels.size(); i++) {
      ActorMessage.Join join = parcels.get(i).join;
      sum += parcels.get(i).firstKey instanceof Need first && first.writes() ? 1 : 0;
      if (join.submission() instanceof Submission.Call call) {
        arrays.add(call.call());
        sum += call.requestId().length();
      }
      if (join.luggage() instanceof PackedLoans packed && packed.bytes() instanceof byte[] bytes) {
        arrays.add(bytes);
      }
    }
    for (int i = 0; i < arrays.size(); i++) {
      sum += arrays.get(i).length;
    }
    for (int i = 0; i < arrays.size(); i++) {
      sum += touch(arrays.get(i));
    }
    arrays.clear();
    return sum;
  }

  /** Reads each cache line of a short array. The result is of no other use. */
  static int touch(byte[] bytes) {
    int last = bytes.length - 1;
    return last < 0 ? 0 : bytes[last / 3] + bytes[last - last / 3] + bytes[last];
  }

  /** The slots are anchors, to which it adds the residents that last followed them. */
  private long prefetchResidents() {
    for (int step = 0, from = 0; step < MAX_SUCCESSORS; step++) {
      for (int end = slots.size(); from < end; from++) {
        if (slots.get(from).successor instanceof HostedSlot next) {
          slots.add(next);
        }
      }
    }
    long sum = 0;
    for (int i = 0; i < slots.size(); i++) {
      HostedSlot slot = slots.get(i);
      sum += slot.residence.useCount + slot.residence.countedBytes + slot.key.length();
    }
    return sum;
  }
}
