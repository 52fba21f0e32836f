package baton.server.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Streams;
import baton.server.archive.LogHead;
import baton.server.archive.LogReader;
import baton.server.archive.LogTrimmed;
import baton.server.feed.Feed;
import baton.server.filelog.FileLog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OvertakenFeedTest {
  @Test
  void onlyAFreshHeadSaysThatAMarkHasBeenTrimmed(@TempDir Path folder) throws IOException {
    try (FileLog log = new FileLog(folder)) {
      MadeHistory history = new MadeHistory(log).batch(10, 1).cut().batch(10, 2).cut();
      LogReader reader = new LogReader(log, Duration.ZERO);
      LogHead overtaken = reader.head();
      history.trim();
      log.trim(Streams.CATALOG, overtaken.snapshot().recentIndexes().getFirst().offsets().get(0));

      assertThatThrownBy(() -> Feed.open(reader, overtaken, 9, Set.of(), Feed.shard(0, 1)))
          .isInstanceOf(LogUnavailable.class);
      assertThatThrownBy(() -> Feed.open(reader, reader.head(), 9, Set.of(), Feed.shard(0, 1)))
          .isInstanceOf(LogTrimmed.class);
    }
  }
}
