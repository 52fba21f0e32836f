package baton.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.server.archive.LogReader;
import baton.server.feed.Feed;
import baton.server.feed.LargeValues;
import baton.server.filelog.FileLog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A reader outlives the last records that it has read, which were never acknowledged. */
class ReplacedRecordTest {
  @TempDir Path folder;

  private FileLog before;
  private FileLog after;
  private Log shown;
  private final LogReader reader = new LogReader(new ShownLog(), Duration.ZERO);

  @BeforeEach
  void open() throws IOException {
    before = new FileLog(folder.resolve("before"));
    after = new FileLog(folder.resolve("after"));
    shown = before;
  }

  @AfterEach
  void close() throws IOException {
    before.close();
    after.close();
  }

  @Test
  void theHeadHasWhatTookTheirPlace() {
    new MadeHistory(before).batch(10, 1).batch(5, 2);
    new MadeHistory(after).batch(10, 1).batch(7, 3);
    assertThat(reader.head().endPosition()).isEqualTo(15);

    shown = after;

    assertThat(reader.head().endPosition()).isEqualTo(17);
  }

  /** The next delta would begin at 17, and the feed would never have positions 10 to 16. */
  @Test
  void aFeedBreaksIfItsLastSnapshotIsNowCutElsewhere() {
    new MadeHistory(before).batch(10, 1).cut();
    new MadeHistory(after).batch(10, 1).batch(7, 3).cut();
    Feed feed =
        Feed.open(reader, reader.head(), 9, EnumSet.allOf(Feed.Kind.class), Feed.shard(0, 1));

    shown = after;

    assertThatThrownBy(() -> feed.writeTo(new OnePoll(), new LargeValues(1 << 30)))
        .isInstanceOf(LogUnavailable.class);
  }

  private static final class OnePoll implements Feed.Output {
    private int pollCount;

    @Override
    public void write(byte[] bytes, int length) {}

    @Override
    public boolean isOpen() {
      return pollCount++ == 0;
    }
  }

  private final class ShownLog implements Log {
    @Override
    public List<Entry> readFrom(int stream, long offset) {
      return shown.readFrom(stream, offset);
    }

    @Override
    public List<byte[]> read(int stream, long[] offsets) {
      return shown.read(stream, offsets);
    }

    @Override
    public long[] append(int stream, List<byte[]> records) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void trim(int stream, long beforeOffset) {
      throw new UnsupportedOperationException();
    }
  }
}
