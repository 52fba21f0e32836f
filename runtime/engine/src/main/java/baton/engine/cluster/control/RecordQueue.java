package baton.engine.cluster.control;

import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.port.Log;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** The entries that wait for a record of the control stream, in order. */
public final class RecordQueue {
  /** What the manifests of one record may take. The rest is left for a snapshot's entries. */
  public static final int MAX_MANIFEST_BYTES = Log.MAX_RECORD_BYTES / 2;

  /** Entries that go into one record together. */
  public final class Waiting {
    final List<ControlEntry> entries;

    /** How many manifests this leader had recorded before. */
    final long manifestsBefore;

    final Runnable committed;

    /** What the entries rest on, which was known to be in the log at {@link #sinceMillis}. */
    final List<BlobRef> input = new ArrayList<>();

    long sinceMillis = Long.MAX_VALUE;

    /** Zero unless spools hold them, in which case no reply waits for the record. */
    private final int spooledBytes;

    private final long bytesAhead = manifestBytes;
    private int bytes;
    private boolean isTaken;

    private Waiting(
        List<ControlEntry> entries, int bytes, boolean isSpooled, long before, Runnable committed) {
      this.entries = new ArrayList<>(entries);
      this.bytes = bytes;
      this.committed = committed;
      spooledBytes = isSpooled ? bytes : 0;
      manifestsBefore = before;
    }

    public boolean isSpooled() {
      return spooledBytes > 0;
    }

    /** What the manifests took that were waiting when this came. */
    public long bytesAhead() {
      return bytesAhead;
    }

    /**
     * Unless a record has taken it, replaces the manifest by one that differs only in where its
     * input is.
     */
    public void shrinkTo(Manifest same, List<BlobRef> blobs, long blobsSinceMillis) {
      if (!isTaken) {
        entries.set(entries.size() - 1, same);
        restOn(blobs, blobsSinceMillis);
        manifestBytes -= bytes;
        bytes = new SpooledManifest(0, 0, entries).toBytes().length;
        manifestBytes += bytes;
      }
    }

    void restOn(List<BlobRef> blobs, long blobsSinceMillis) {
      input.addAll(blobs);
      sinceMillis = Math.min(sinceMillis, blobsSinceMillis);
    }
  }

  private final Queue<Waiting> waiting = new ArrayDeque<>();
  private long manifestBytes;
  private long spooledBytes;
  private int unspooledCount;

  RecordQueue() {}

  /**
   * @param bytes the room that a manifest among the entries needs, or zero
   */
  Waiting add(
      List<ControlEntry> entries, int bytes, boolean isSpooled, long before, Runnable committed) {
    Waiting added = new Waiting(entries, bytes, isSpooled, before, committed);
    waiting.add(added);
    count(added, 1);
    return added;
  }

  /** The oldest entries that fit one record. Any one manifest does. */
  List<Waiting> takeForARecord() {
    List<Waiting> taken = new ArrayList<>();
    long bytes = 0;
    while (waiting.peek() instanceof Waiting next
        && (bytes == 0 || bytes + next.bytes <= MAX_MANIFEST_BYTES)) {
      taken.add(waiting.remove());
      next.isTaken = true;
      bytes += next.bytes;
      count(next, -1);
    }
    return taken;
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  /** How many of this leader's manifests, of so many in all, records have taken. */
  long takenManifestsOf(long count) {
    return waiting.isEmpty() ? count : waiting.element().manifestsBefore;
  }

  /** False while there are only a few copies of spooled manifests. */
  boolean isUrgent() {
    return unspooledCount > 0 || manifestBytes > MAX_MANIFEST_BYTES / 2;
  }

  /** What the waiting manifests take in a spool. */
  long spooledBytes() {
    return spooledBytes;
  }

  private void count(Waiting some, int sign) {
    manifestBytes += (long) sign * some.bytes;
    spooledBytes += (long) sign * some.spooledBytes;
    unspooledCount += some.isSpooled() ? 0 : sign;
  }
}
