package baton.server.archive;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogReaderTest {
  @Test
  void itGivesNoHeadUnlessTheLogConfirmsItsEnd() {
    LogReader reader = new LogReader(new DeposedBroker(), Duration.ZERO);

    assertThatThrownBy(reader::head).hasMessage("cut off");
    assertThatThrownBy(reader::poll).hasMessage("cut off");
    assertThatThrownBy(reader::awaitSnapshot).hasMessage("cut off");
  }

  private static final class DeposedBroker implements Log {
    @Override
    public void confirmEnd(int stream) {
      throw new LogUnavailable("cut off");
    }

    @Override
    public List<Entry> readFrom(int stream, long offset) {
      return List.of();
    }

    @Override
    public List<byte[]> read(int stream, long[] offsets) {
      throw new UnsupportedOperationException();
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
