package baton.server.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Streams;
import java.time.Duration;
import java.util.Properties;
import java.util.concurrent.Semaphore;
import org.apache.kafka.common.utils.Time;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class DateWatchTest {
  /** Its monotonic clock stands still. */
  private static final class MovableDate implements Time {
    private final Semaphore readings = new Semaphore(0);
    private volatile long millis;

    /** Returns once the watch has acted on it. */
    void moveTo(Duration date) throws InterruptedException {
      millis = date.toMillis();
      readings.drainPermits();
      readings.acquire(2);
    }

    @Override
    public long milliseconds() {
      readings.release();
      return millis;
    }

    @Override
    public long nanoseconds() {
      return 0;
    }

    @Override
    public void sleep(long sleepMillis) {
      throw new UnsupportedOperationException();
    }
  }

  @Test
  void aWorkerReplacesItsClientsOnceForEachTimeThatTheDateIsSetFarBack() throws Exception {
    MovableDate date = new MovableDate();
    KafkaSettings settings = new KafkaSettings("127.0.0.1:1", "baton", new Properties());
    try (KafkaLog log = new KafkaLog(settings, date)) {
      KafkaClients first = log.clients();
      date.moveTo(Duration.ofDays(1));
      date.moveTo(Duration.ofDays(1).minusMillis(900));
      assertThat(log.clients()).isSameAs(first);

      date.moveTo(Duration.ZERO);
      KafkaClients second = log.clients();
      assertThat(second).isNotSameAs(first);
      assertThatThrownBy(() -> first.appenderFor(Streams.CONTROL).producer())
          .isInstanceOf(LogUnavailable.class);

      date.moveTo(Duration.ZERO);
      assertThat(log.clients()).isSameAs(second);
    }
  }
}
