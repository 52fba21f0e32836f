package baton.engine.scheduler.host;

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

  private static final int MAX_COMPANIONS = 4;

  private final SlotPrefetcher<HostedSlot> residents;
  private final List<HostedSlot> slots = new ArrayList<>();
  private final List<byte[]> arrays = new ArrayList<>();

  /** Written only so that the JIT compiler cannot remove the reads that prefetch. */
  @SuppressWarnings("unused")
  private long prefetched;

  HostPrefetcher(SlotPrefetcher<HostedSlot> residents) {
    this.residents = residents;
  }

  /** The next request for that anchor will most likely use the residents that this one did. */
  static void noteCompanions(HostedSlot anchor, List<HostedSlot> used) {
    Residence residence = anchor.residence;
    if (residence.companions == null) {
      residence.companions = new int[MAX_COMPANIONS];
    }
    int count = 0;
    for (int i = 0; i < used.size() && count < MAX_COMPANIONS; i++) {
      if (used.get(i) != anchor && used.get(i).residence != null) {
        residence.companions[count++] = used.get(i).hash;
      }
    }
    residence.companionCount = count;
  }

  void beforeAdmitting(List<Parcel> parcels) {
    String lastKey = null;
    for (int i = 0; i < parcels.size(); i++) {
      List<Need> needs = parcels.get(i).join.needs();
      if (!needs.isEmpty() && !needs.getFirst().key().equals(lastKey)) {
        lastKey = needs.getFirst().key();
        residents.add(SlotTable.hashOf(needs.getFirst().type(), lastKey));
      }
    }
    long sum = 0;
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
      HostedSlot slot = slots.get(i);
      sum += (slot.entity == null ? slot.key : slot.entity.key()).length();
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
      if (join.submission() instanceof Submission.Call call) {
        arrays.add(call.call());
      }
      if (join.luggage() instanceof PackedLoans packed && packed.bytes() instanceof byte[] bytes) {
        arrays.add(bytes);
      }
    }
    for (int i = 0; i < arrays.size(); i++) {
      sum += arrays.get(i).length;
    }
    for (int i = 0; i < arrays.size(); i++) {
      byte[] bytes = arrays.get(i);
      int last = bytes.length - 1;
      sum += last < 0 ? 0 : bytes[last / 3] + bytes[last - last / 3] + bytes[last];
    }
    arrays.clear();
    return sum;
  }

  /** The slots are anchors, to which it adds their companions. */
  private long prefetchResidents() {
    long sum = 0;
    for (int i = 0; i < slots.size(); i++) {
      sum += slots.get(i).residence.companions instanceof int[] hashes ? hashes[0] : 0;
    }
    for (int i = 0; i < slots.size(); i++) {
      Residence anchor = slots.get(i).residence;
      for (int k = 0; k < anchor.companionCount; k++) {
        residents.add(anchor.companions[k]);
      }
    }
    slots.addAll(residents.run());
    for (int i = 0; i < slots.size(); i++) {
      Residence residence = slots.get(i).residence;
      sum += residence.useCount + residence.countedBytes + residence.bars.size();
    }

    return sum;
  }
}
