package baton.engine.scheduler.host;

import java.util.Arrays;

/**
 * A heuristic: keeps one room of a host's memory free for fetching, by giving back residents that
 * are not among the latest used. A sample says how recent those are. It takes the others in turn
 * and not the oldest, or a cycle over a little more than fits would always miss. Its gain is in
 * journal page 244.
 */
final class Eviction {
  private static final int SAMPLE_COUNT = 64;

  /** It frees this fraction of the memory at a time. */
  private static final int SLACK_FRACTION = 32;

  /** It spares this fraction of the residents if it can. */
  private static final int SPARED_FRACTION = 4;

  private final long roomBytes;
  private final long maxBytes;
  private final Residents residents;
  private final UnsavedWrites unsaved;
  private final Fetcher fetcher;
  private long bytesAfterEviction;
  private int index;

  /** One object that is larger than a room stays, or each of its requests would decode it. */
  private HostedSlot huge;

  Eviction(long roomBytes, Residents residents, UnsavedWrites unsaved, Fetcher fetcher) {
    this.fetcher = fetcher;
    this.roomBytes = roomBytes;
    maxBytes = (Fetcher.ROOMS - 1) * roomBytes;
    this.residents = residents;
    this.unsaved = unsaved;
  }

  double fullness() {
    return (double) residents.bytes() / maxBytes;
  }

  void evictIfCrowded() {
    long slackBytes = maxBytes / SLACK_FRACTION;
    bytesAfterEviction = Math.min(bytesAfterEviction, residents.bytes());
    if (residents.bytes() > Math.max(maxBytes, bytesAfterEviction + slackBytes)) {
      long[] samples = new long[SAMPLE_COUNT];
      Arrays.setAll(samples, i -> recencyOf(residents.get(i * residents.count() / SAMPLE_COUNT)));
      Arrays.sort(samples);
      evictDownTo(
          maxBytes - slackBytes, samples[SAMPLE_COUNT - SAMPLE_COUNT / SPARED_FRACTION] - 1);
      evictDownTo(maxBytes - slackBytes, residents.useClock() - 1);
      evictDownTo(maxBytes - slackBytes, Long.MAX_VALUE);
      endOverdraft();
      bytesAfterEviction = residents.bytes();
      huge = null;
    }
  }

  /** A pinned object stays, but only in its stored form. */
  private void evictDownTo(long bytes, long maxRecency) {
    for (int left = residents.count(); left > 0 && bytesButTheHuge() > bytes; left--) {
      index = (index == 0 ? residents.count() : Math.min(index, residents.count())) - 1;
      HostedSlot slot = residents.get(index);
      huge = huge == null && slot.residence.countedBytes > roomBytes ? slot : huge;
      if (slot == huge || !slot.allows(false) || recencyOf(slot) > maxRecency) {
        continue;
      } else if (slot.residence.pins.isEmpty()) {
        residents.giveBack(slot);
      } else {
        unsaved.save(slot);
        slot.dropDecoded();
        residents.recount(slot);
      }
    }
  }

  /**
   * What one request has overdrawn and used may be pinned by others that wait for room. It would
   * then stay while the next request overdraws, and so on without bound.
   */
  private void endOverdraft() {
    for (int i = residents.count() - 1;
        i >= 0 && bytesButTheHuge() > Fetcher.ROOMS * roomBytes;
        i--) {
      HostedSlot slot = residents.get(i);
      if (slot != huge
          && slot.allows(false)
          && slot.residence.useCount > 0
          && slot.residence.pins.stream().allMatch(pin -> fetcher.waitsForRoom(pin.parcel))) {
        residents.giveBack(slot);
      }
    }
  }

  private long bytesButTheHuge() {
    return residents.bytes() - (huge == null ? 0 : huge.residence.countedBytes);
  }

  /** What is pinned, or was read ahead and not used yet, counts as used just now. */
  private long recencyOf(HostedSlot slot) {
    Residence residence = slot.residence;
    boolean isAwaited =
        !residence.pins.isEmpty() || (residence.useCount == 0 && residence.expectedSweeps > 0);
    return isAwaited ? residents.useClock() : residence.lastUse;
  }
}
