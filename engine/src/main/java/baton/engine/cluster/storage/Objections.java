package baton.engine.cluster.storage;

import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Streams;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The workers that have found a log empty although their disks hold state. Workers meet only
 * through the log, so this is how one on an empty disk learns that it must found no cluster.
 *
 * <p>The notes are in the catalog, which nothing else reads from its start. So the control stream
 * stays empty, as a restore needs it. Every method blocks.
 */
final class Objections {
  private static final String RAISED = "Objection to a new cluster, raised by ";
  private static final String WITHDRAWN = "Objection to a new cluster, withdrawn by ";

  private final Log log;

  Objections(Log log) {
    this.log = log;
  }

  /** The names of those whose objections stand. Only for a log that has no cluster. */
  SortedSet<String> read() {
    SortedSet<String> workers = new TreeSet<>();
    for (Log.Entry entry : log.readFrom(Streams.CATALOG, 0)) {
      String text = new String(entry.bytes(), StandardCharsets.UTF_8);
      if (text.startsWith(RAISED)) {
        workers.add(text.substring(RAISED.length()));
      } else if (text.startsWith(WITHDRAWN)) {
        workers.remove(text.substring(WITHDRAWN.length()));
      }
    }
    return workers;
  }

  void raise(String worker) {
    if (!read().contains(worker)) {
      append(RAISED + worker);
    }
  }

  void withdraw(String worker) {
    append(WITHDRAWN + worker);
  }

  private void append(String note) {
    log.append(Streams.CATALOG, List.of(note.getBytes(StandardCharsets.UTF_8)));
  }
}
