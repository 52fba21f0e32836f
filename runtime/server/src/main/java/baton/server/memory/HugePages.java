package baton.server.memory;

/**
 * Has a mapped file that is being appended to cached in pages of 2 MB, which halves the time of a
 * random read in a virtual machine.
 */
public final class HugePages {
  static final int PAGE_BYTES = 2 << 20;

  private final MappedFile file;
  private long preparedBytes;

  public HugePages(MappedFile file) {
    this.file = file;
    file.advise(Madvise.HUGE_PAGES, 0, file.sizeBytes());
  }

  /** Call it before writing up to there, since a write would get small pages. */
  public void prepare(long endBytes) {
    for (; preparedBytes < endBytes; preparedBytes += PAGE_BYTES) {
      file.advise(Madvise.POPULATE_FOR_READING, preparedBytes, PAGE_BYTES);
    }
  }

  /** Keeps the pages. If memory runs short and they go, one key must not cost a read of 2 MB. */
  public void finish() {
    file.advise(Madvise.NO_MORE_HUGE_PAGES, 0, file.sizeBytes());
  }
}
