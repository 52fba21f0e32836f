package baton.engine.cluster.storage;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Streams;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The workers that know of something that a log lacks. Workers meet only through the log, so this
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

  /**
   * Those of workers that have seen the log lose records. They never lapse, since others may have
   * committed snapshots meanwhile, but they do not apply to a cluster that is restored in that log.
   */
  static Objections forLossIn(Snapshot latest, Log log) {
    return forLoss(latest.clusterId(), latest.streamOffsets().get(Streams.OBJECTIONS), log);
  }

  private static Objections forLoss(long clusterId, long firstOffset, Log log) {
    return new Objections(log, firstOffset, "a loss in cluster " + clusterId);
  }

  /** Reads nothing, and returns the objection's offset. */
  static long raiseForLoss(long clusterId, String worker, Log log) {
    Objections objections = forLoss(clusterId, 0, log);
    return objections.append(objections.raised + worker);
  }

  /** Whether the log is sure never to have had that objection. A trim may hide it. */
  static boolean lacksOneForLoss(long clusterId, String worker, long offset, Log log) {
    log.confirmEnd(Streams.OBJECTIONS);
    String note = forLoss(clusterId, offset, log).raised + worker;
    return log.readFrom(Streams.OBJECTIONS, offset).stream()
        .limit(1)
        .allMatch(first -> first.offset() == offset && !textOf(first).equals(note));
  }

  private static String textOf(Log.Entry entry) {
    return new String(entry.bytes(), StandardCharsets.UTF_8);
  }

  /** The names of those whose objections stand. */
  SortedSet<String> read() {
    SortedSet<String> workers = new TreeSet<>();
    for (Log.Entry entry : log.readFrom(Streams.OBJECTIONS, firstOffset)) {
      String text = textOf(entry);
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

  private long append(String note) {
    return log.append(Streams.OBJECTIONS, List.of(note.getBytes(StandardCharsets.UTF_8)))[0];
  }
}
