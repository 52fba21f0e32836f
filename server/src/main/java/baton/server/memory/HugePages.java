package baton.server.memory;

import java.lang.foreign.MemorySegment;

/**
 * Has a mapped file that is being appended to cached in pages of 2 MB, which halves the time of a
 * random read in a virtual machine.
 */
public final class HugePages {
  static final int PAGE_BYTES = 2 << 20;

  private final MemorySegment file;
  private long preparedBytes;

  public HugePages(MemorySegment file) {
    this.file = file;
    Advice.HUGE_PAGES.give(file.address(), file.byteSize());
  }

  /** Call it before writing up to there, since a write would get small pages. */
  public void prepare(long endBytes) {
    for (; preparedBytes < endBytes; preparedBytes += PAGE_BYTES) {
      long length = Math.min(PAGE_BYTES, file.byteSize() - preparedBytes);
      Advice.POPULATE_FOR_READING.give(file.address() + preparedBytes, length);
    }
  }

  /** Keeps the pages. If memory runs short and they go, one key must not cost a read of 2 MB. */
  public void finish() {
    Advice.NO_MORE_HUGE_PAGES.give(file.address(), file.byteSize());
  }
}
