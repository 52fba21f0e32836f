package baton.server.disk;

import baton.engine.state.DatedIds;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Estimates how many stored bytes are records of expired requests, which decides only when to
 * compact. The dated records of each stretch of the segments are all taken to expire at their
 * median date, so that a few IDs with wild dates change nothing.
 */
final class ExpiringBytes {
  private static final int SAMPLE_SIZE = 31;

  private record Stretch(long end, long bytes, long medianMillis) {}

  private final long stretchBytes;
  private final ArrayDeque<Stretch> stretches = new ArrayDeque<>();
  private final SplittableRandom random = new SplittableRandom();
  private final long[] sample = new long[SAMPLE_SIZE];
  private long openEnd;
  private long openBytes;
  private int openCount;

  ExpiringBytes(long stretchBytes) {
    this.stretchBytes = stretchBytes;
  }

  /** Entries come in the order of their addresses. */
  void add(StoreEntry entry) {
    if (entry.address() >= openEnd) {
      closeStretch();
      openEnd = (entry.address() / stretchBytes + 1) * stretchBytes;
    }
    long dateMillis = entry.change().dateMillis();
    if (dateMillis != DatedIds.UNDATED) {
      int place = openCount < SAMPLE_SIZE ? openCount : random.nextInt(openCount + 1);
      if (place < SAMPLE_SIZE) {
        sample[place] = dateMillis;
      }
      openCount++;
      openBytes += entry.liveBytes();
    }
  }

  /** Takes over what another one has been given, which is one stretch that follows all of ours. */
  void addAll(ExpiringBytes later) {
    closeStretch();
    System.arraycopy(later.sample, 0, sample, 0, SAMPLE_SIZE);
    openEnd = later.openEnd;
    openBytes = later.openBytes;
    openCount = later.openCount;
  }

  /** Of the stretches that end after that address. Those that do not are forgotten. */
  long expiredAfter(long address, long horizonMillis) {
    while (!stretches.isEmpty() && stretches.getFirst().end() <= address) {
      stretches.removeFirst();
    }
    long bytes = 0;
    for (Stretch stretch : stretches) {
      bytes += stretch.medianMillis() < horizonMillis ? stretch.bytes() : 0;
    }
    return bytes;
  }

  private void closeStretch() {
    if (openCount > 0) {
      int size = Math.min(openCount, SAMPLE_SIZE);
      Arrays.sort(sample, 0, size);
      stretches.add(new Stretch(openEnd, openBytes, sample[size / 2]));
    }
    openCount = 0;
    openBytes = 0;
  }
}
