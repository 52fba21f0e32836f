package baton.engine.scheduler.host;

import baton.Entity;
import baton.engine.batch.Submission;
import java.util.ArrayList;
import java.util.List;

/**
 * Brings what an encoder reads of some finished requests into the processor's cache. They have run
 * on another core, or a whole batch ago. Each loop follows one pointer further for all of them, so
 * that the misses overlap. Its gain is in journal page 521.
 */
final class EncoderPrefetcher {
  static final int REQUESTS_IN_A_GROUP = 16;

  /** Written only so that the JIT compiler cannot remove the reads that prefetch. */
  @SuppressWarnings("unused")
  private long prefetched;

  void beforeEncoding(List<Parcel> parcels) {
    long sum = 0;
    for (int i = 0; i < parcels.size(); i++) {
      sum += parcels.get(i).usefulClasses + (parcels.get(i).isLogged ? 1 : 0);
    }
    for (int i = 0; i < parcels.size(); i++) {
      Parcel parcel = parcels.get(i);
      sum += parcel.join.age() + parcel.luggage.inOrder().size();
      sum += parcel.reply == null ? 0 : parcel.reply.position();
    }
    List<HostedSlot> slots = new ArrayList<>(4 * parcels.size());
    for (int i = 0; i < parcels.size(); i++) {
      List<HostedSlot> luggage = parcels.get(i).luggage.inOrder();
      for (int j = 0; j < luggage.size(); j++) {
        slots.add(luggage.get(j));
      }
    }
    for (int i = 0; i < slots.size(); i++) {
      HostedSlot slot = slots.get(i);
      sum += slot.type.number() + slot.lastRun + slot.unsavedEpoch;
    }
    for (int i = 0; i < parcels.size(); i++) {
      Parcel parcel = parcels.get(i);
      sum += parcel.reply == null ? 0 : HostPrefetcher.touch(parcel.reply.body());
      if (parcel.join.submission() instanceof Submission.Call call) {
        sum += call.requestId().length() + HostPrefetcher.touch(call.call());
      }
    }
    for (int i = 0; i < slots.size(); i++) {
      HostedSlot slot = slots.get(i);
      sum += slot.key.length() + (slot.entity instanceof Entity entity ? entity.key().length() : 0);
    }
    prefetched = sum;
  }
}
