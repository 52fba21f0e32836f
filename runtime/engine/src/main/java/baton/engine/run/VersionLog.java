package baton.engine.run;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayDeque;

/**
 * The latest versions that one thread of a host has let out, so that a failover need not compute
 * them again. It keeps at least two epochs, since a snapshot holds all before those, or else as
 * much as fits.
 *
 * <p>One thread writes it, and another may read it once that has stopped. Its pages are used again,
 * so the garbage collector has nothing to copy.
 */
public final class VersionLog {
  /** In place of the number of an entity's class, for the record of a request ID. */
  public static final int RECORD = -1;

  private static final int MAX_PAGE_BYTES = 64 << 10;
  private static final int MIN_PAGE_COUNT = 4;

  /**
   * The most that an entry takes beyond its value and three bytes for each character of its key.
   */
  private static final int MAX_EXTRA_BYTES = 48;

  public interface Visitor {
    void visit(int typeNumber, String key, long position, byte[] stored);
  }

  private static final class Page {
    final ByteWriter out;
    long lastPosition;
    int lastEpoch;

    Page(ByteWriter out) {
      this.out = out;
    }

    int capacity() {
      return out.array().length;
    }
  }

  private final long maxBytes;
  private final int pageBytes;
  private final ArrayDeque<Page> pages = new ArrayDeque<>();
  private long bytes;
  private volatile long keptFrom;

  /** With no room it keeps nothing, and costs next to nothing. */
  public VersionLog(long maxBytes) {
    this.maxBytes = maxBytes;
    pageBytes = (int) Math.min(MAX_PAGE_BYTES, maxBytes / MIN_PAGE_COUNT);
    keptFrom = maxBytes == 0 ? Long.MAX_VALUE : 0;
  }

  public void add(int typeNumber, String key, long position, int epoch, byte[] stored) {
    long neededBytes = MAX_EXTRA_BYTES + 3L * key.length() + stored.length;
    if (neededBytes > maxBytes / MIN_PAGE_COUNT) {
      lose(position);
      return;
    }
    Page page = pages.peekLast();
    if (page == null || page.capacity() - page.out.size() < neededBytes) {
      page = turnPage((int) Math.max(pageBytes, neededBytes), epoch);
    }
    ValueSlot.writeStored(
        page.out.writeUnsigned(position).writeSigned(typeNumber).writeString(key), stored);
    page.lastPosition = Math.max(page.lastPosition, position);
    page.lastEpoch = Math.max(page.lastEpoch, epoch);
  }

  /** It has every version that it was given from this position on. Any thread may ask. */
  public long keptFrom() {
    return keptFrom;
  }

  /** In no particular order. A version may come twice. */
  public void forEachFrom(long firstPosition, Visitor visitor) {
    for (Page page : pages) {
      int size = page.lastPosition < firstPosition ? 0 : page.out.size();
      for (ByteReader in = new ByteReader(page.out.array(), 0, size); in.hasMore(); ) {
        long position = in.readUnsigned();
        int typeNumber = (int) in.readSigned();
        String key = in.readString();
        byte[] stored = ValueSlot.readStored(in);
        if (position >= firstPosition) {
          visitor.visit(typeNumber, key, position, stored);
        }
      }
    }
  }

  /** An outdated page waits for its next use, unless it has not been needed for two more epochs. */
  private Page turnPage(int capacity, int epoch) {
    ByteWriter spare = null;
    while (!pages.isEmpty()
        && (pages.getFirst().lastEpoch < epoch - (spare == null ? 1 : 3)
            || bytes + capacity > maxBytes)) {
      Page oldest = pages.remove();
      lose(oldest.lastPosition);
      bytes -= oldest.capacity();
      spare = oldest.capacity() == capacity ? oldest.out : spare;
    }
    Page page = new Page(spare == null ? new ByteWriter(capacity) : spare.clear());
    pages.add(page);
    bytes += page.capacity();
    return page;
  }

  private void lose(long position) {
    if (position >= keptFrom) {
      keptFrom = position + 1;
    }
  }
}
