package baton.lognode.folder;

import baton.server.kafka.status.ControllerHistory.Span;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Where and when each committed epoch of the controller's log began. Kafka trims that log after a
 * few days, and a fork may be older. One thread at a time.
 */
final class ElectionsFile {
  private static final String START = "start-";
  private static final String DATE = "date-";

  private final OffsetFile file;
  private List<Span> cached;

  ElectionsFile(KafkaFolder folder) {
    file = new OffsetFile(folder.resolve("baton-elections"));
  }

  /** An empty span at the start of each epoch, in order. None if the file is damaged. */
  List<Span> read() throws IOException {
    if (!Files.exists(file.file())) {
      cached = List.of(); // A node that starts afresh deletes it.
    } else if (cached == null) {
      Map<String, Long> notes = file.readSealed();
      cached =
          notes.keySet().stream()
              .filter(name -> name.startsWith(START))
              .map(name -> Integer.parseInt(name.substring(START.length())))
              .sorted()
              .map(epoch -> start(epoch, notes.get(DATE + epoch), notes.get(START + epoch)))
              .toList();
    }
    return cached;
  }

  /** Writes only if that changes the file. */
  void update(List<Span> epochs) throws IOException {
    List<Span> starts =
        epochs.stream()
            .map(span -> start(span.epoch(), span.electedMillis(), span.startOffset()))
            .toList();
    if (starts.equals(read())) {
      return;
    }
    Map<String, Long> notes = new HashMap<>();
    for (Span start : starts) {
      notes.put(START + start.epoch(), start.startOffset());
      notes.put(DATE + start.epoch(), start.electedMillis());
    }
    file.writeSealed(notes);
    cached = starts;
  }

  private static Span start(int epoch, long electedMillis, long offset) {
    return new Span(epoch, electedMillis, offset, offset);
  }
}
