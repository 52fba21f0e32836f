package baton.server.disk;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.BitSet;

/**
 * One bit for each region of the segments, which says whether an entry that begins there has been
 * replaced. Most never are, so a scan or a compaction need not look them up, which would miss the
 * processor's cache, or wait for the disk if the index is larger than memory.
 *
 * <p>A region holds about one small entry while the bits fit their share of the heap, and a
 * kilobyte after that.
 */
final class OutdatedRegions {
  private static final int FINE_BITS = 5;
  private static final int COARSE_BITS = 10;

  /** The bits come in pages, which can be dropped as the start of the segments moves. */
  private static final int PAGE_BITS = 26;

  private static final int FINE_PAGE_BYTES = (1 << PAGE_BITS - FINE_BITS) / Byte.SIZE;

  private record Page(int regionBits, BitSet regions) {
    int regionOf(long address) {
      return (int) (address & (1 << PAGE_BITS) - 1) >>> regionBits;
    }
  }

  private final Long2ObjectMap<Page> pages = new Long2ObjectOpenHashMap<>();
  private final long maxFinePages;

  OutdatedRegions(long heapBytes) {
    maxFinePages = heapBytes / FINE_PAGE_BYTES;
  }

  void add(long address) {
    Page page = pages.get(address >>> PAGE_BITS);
    if (page == null) {
      long fineCount = pages.values().stream().filter(it -> it.regionBits() == FINE_BITS).count();
      int regionBits = fineCount < maxFinePages ? FINE_BITS : COARSE_BITS;
      page = new Page(regionBits, new BitSet(1 << PAGE_BITS - regionBits));
      pages.put(address >>> PAGE_BITS, page);
    }
    page.regions().set(page.regionOf(address));
  }

  boolean contains(long address) {
    return pages.get(address >>> PAGE_BITS) instanceof Page page
        && page.regions().get(page.regionOf(address));
  }

  void forgetBefore(long address) {
    pages.keySet().removeIf(page -> page < address >>> PAGE_BITS);
  }
}
