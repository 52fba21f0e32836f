package baton.server.memory;

/**
 * A few places in mapped files, to be brought into the processor's cache. Java has no instruction
 * for that, so they are read, in a loop so short that the processor waits for dozens at once.
 */
public final class Prefetch {
  private final long[] addresses;
  private int count;

  public Prefetch(int capacity) {
    addresses = new long[capacity];
  }

  public void add(MappedFile file, long position) {
    addresses[count++] = file.addressOfLong(position);
  }

  /** Has the system start to read all of them from the disk, and not one fault after another. */
  public void requestPages() {
    for (int i = 0; i < count; i++) {
      long page = addresses[i] & -MappedFile.PAGE_BYTES;
      if (i == 0 || page != (addresses[i - 1] & -MappedFile.PAGE_BYTES)) {
        Madvise.WILL_NEED.give(page, MappedFile.PAGE_BYTES);
      }
    }
  }

  /**
   * The files must still be open. The result is of no use, but must be stored so that the JIT
   * compiler cannot remove the reads.
   */
  public long run() {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += MappedFile.longAtAddress(addresses[i]);
    }
    count = 0;
    return sum;
  }
}
