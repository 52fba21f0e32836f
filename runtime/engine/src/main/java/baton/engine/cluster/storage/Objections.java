package baton.engine.cluster.storage;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Streams;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The workers whose disks hold state that a log lacks. Workers meet only through the log, so this
 * is how one on an empty disk learns that it must not serve. Every method blocks.
 */
final class Objections {
  private final Log log;
  private final long firstOffset;
  private final String raised;
  private final String withdrawn;

  private Objections(Log log, long firstOffset, String subject) {
    this.log = log;
    this.firstOffset = firstOffset;
    raised = "Objection to " + subject + ", raised by ";
    withdrawn = "Objection to " + subject + ", withdrawn by ";
  }

  /**
   * Those to the log as it is. They lapse once it has another snapshot.
   *
   * <p>They have a stream of their own. Log nodes rank the copies of a stream by their last
   * records, so in a stream that has lost some, a note could outrank a whole copy that returns.
   */
  static Objections to(Snapshot latest, Log log) {
    return new Objections(
        log, latest.streamOffsets().get(Streams.OBJECTIONS), "snapshot " + latest.number());
  }

  /** The names of those whose objections stand. */
  SortedSet<String> read() {
    SortedSet<String> workers = new TreeSet<>();
    for (Log.Entry entry : log.readFrom(Streams.OBJECTIONS, firstOffset)) {
      String text = new String(entry.bytes(), StandardCharsets.UTF_8);
      if (text.startsWith(raised)) {
        workers.add(text.substring(raised.length()));
      } else if (text.startsWith(withdrawn)) {
        workers.remove(text.substring(withdrawn.length()));
      }
    }
    return workers;
  }

  void raise(String worker) {
    if (!read().contains(worker)) {
      append(raised + worker);
    }
  }

  void withdraw(String worker) {
    append(withdrawn + worker);
  }

  private void append(String note) {
    log.append(Streams.OBJECTIONS, List.of(note.getBytes(StandardCharsets.UTF_8)));
  }
}
