package baton.cli;

import baton.server.archive.LogReader;
import baton.server.archive.Mark;
import baton.server.filelog.FileLogView;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/** Makes marks for positions at which no snapshot need have been cut. */
final class Marks {
  private Marks() {}

  /** Takes the data folder of {@code baton dev}. */
  static Mark at(long position, Path data) throws IOException {
    try (FileLogView log = new FileLogView(data.resolve("log"))) {
      return new LogReader(log, Duration.ofSeconds(30)).head().markAt(position);
    }
  }
}
