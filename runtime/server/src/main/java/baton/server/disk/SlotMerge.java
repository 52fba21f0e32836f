package baton.server.disk;

import static baton.server.disk.IndexSlot.NO_ADDRESS;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;

/**
 * Joins a table's older slots with its recent ones. It leaves out those that have ended, and those
 * that are outdated or that a blind slot has replaced.
 */
final class SlotMerge implements SlotFile.Visitor {
  /**
   * The entries that blind slots have replaced.
   *
   * @param addresses of those that compaction has not passed since
   */
  record Replaced(LongArrayList addresses, long liveBytes, long lastingBytes) {}

  private final long[] added;
  private final RecentSummaries recent;
  private final long start;
  private final SlotFileWriter writer;
  private final LongArrayList replacedAddresses = new LongArrayList();
  private SummaryFile.Reader summaries;

  /**
   * By the place of the blind slot. A merge in the midst of compaction keeps both an entry and its
   * copy, of which only the later one counts as live.
   */
  private final Int2IntMap replacedSizes = new Int2IntOpenHashMap();

  private int next;

  /**
   * @param added the recent slots, in order
   * @param recent null if they have no summaries
   * @param start that of the segments
   */
  SlotMerge(long[] added, RecentSummaries recent, long start, SlotFileWriter writer) {
    this.added = added;
    this.recent = recent;
    this.start = start;
    this.writer = writer;
  }

  /** Gives the writer every slot that is left. The older ones may be null. */
  Replaced run(SlotFile older, BitSet outdatedPlaces) throws IOException {
    if (older != null) {
      summaries = older.summaries().new Reader();
      older.visitAll(outdatedPlaces, this);
      summaries.requireSound();
    }
    addBefore(Long.MAX_VALUE);
    return new Replaced(
        replacedAddresses, sumOf(EntrySizes::liveBytesIn), sumOf(EntrySizes::lastingBytesIn));
  }

  @Override
  public void visit(long slot) throws IOException {
    addBefore(slot);
    int tag = IndexSlot.tagIn(slot);
    long address = IndexSlot.addressIn(slot, start);
    if (IndexSlot.isOfAName(tag)) {
      if (address != NO_ADDRESS) {
        writer.add(slot);
      }
      return;
    }
    summaries.advance();
    int replacing = placeOfReplacement(tag);
    if (replacing != RecentSummaries.NO_PLACE) {
      replacedSizes.put(replacing, summaries.sizes());
      if (address != NO_ADDRESS) {
        replacedAddresses.add(address);
      }
    } else if (address != NO_ADDRESS) {
      writer.add(slot, summaries.fingerprint(), summaries.sizes());
    }
  }

  @Override
  public void skip(long slot) {
    if (!IndexSlot.isOfAName(IndexSlot.tagIn(slot))) {
      summaries.advance();
    }
  }

  /** Addresses wrap around, so a recent slot with that tag may sort on either side. */
  private int placeOfReplacement(int tag) {
    return (isAdded(next, tag) || isAdded(next - 1, tag)) && summaries.sizes() != EntrySizes.NONE
        ? recent.blindPlaceOf(tag, summaries.fingerprint())
        : RecentSummaries.NO_PLACE;
  }

  private long sumOf(IntUnaryOperator part) {
    return replacedSizes.values().intStream().map(part).asLongStream().sum();
  }

  private boolean isAdded(int index, int tag) {
    return index >= 0 && index < added.length && IndexSlot.tagIn(added[index]) == tag;
  }

  private void addBefore(long limit) throws IOException {
    for (; next < added.length && added[next] <= limit; next++) {
      long slot = added[next];
      if (IndexSlot.addressIn(slot, start) == NO_ADDRESS) {
        continue;
      } else if (recent == null) {
        writer.add(slot);
      } else {
        int place = recent.placeOf(slot);
        writer.add(slot, recent.fingerprintAt(place), recent.sizesAt(place));
      }
    }
  }
}
