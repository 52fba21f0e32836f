package baton.server.files;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;

/** Sees syncs through the JDK's flight recorder, since a killed process loses no page cache. */
public final class SyncedFiles {
  public interface Action {
    void run() throws IOException;
  }

  private SyncedFiles() {}

  /** The files and folders that any thread synced meanwhile, in order. */
  public static List<Path> during(Action action) throws IOException {
    Path events = Files.createTempFile("syncs", ".jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold().withoutStackTrace();
      recording.start();
      action.run();
      recording.stop();
      recording.dump(events);
      return RecordingFile.readAllEvents(events).stream()
          .filter(event -> event.hasField("path") && event.getString("path") != null)
          .sorted(Comparator.comparing(RecordedEvent::getStartTime))
          .map(event -> Path.of(event.getString("path")))
          .toList();
    } finally {
      Files.delete(events);
    }
  }
}
