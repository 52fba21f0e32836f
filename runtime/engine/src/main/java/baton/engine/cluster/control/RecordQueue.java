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

  /**
   * Entries that go into one record together.
   *
   * @param bytes the room that a manifest among them needs, or zero
   * @param input what they rest on, which was known to be in the log at {@code sinceMillis}
   */
  record Waiting(
      List<ControlEntry> entries,
      int bytes,
      List<BlobRef> input,
      long sinceMillis,
      Runnable committed) {
    Waiting(List<ControlEntry> entries, int bytes, Runnable committed) {
      this(entries, bytes, List.of(), Long.MAX_VALUE, committed);
    }
  }

  private final Queue<Waiting> waiting = new ArrayDeque<>();

  RecordQueue() {}

  void add(Waiting added) {
    waiting.add(added);
  }

  /** The oldest entries that fit one record. Any one manifest does. */
  List<Waiting> takeForARecord() {
    List<Waiting> taken = new ArrayList<>();
    long bytes = 0;
    while (waiting.peek() instanceof Waiting next
        && (bytes == 0 || bytes + next.bytes <= MAX_MANIFEST_BYTES)) {
      taken.add(waiting.remove());
      bytes += next.bytes;
    }
    return taken;
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }
}
