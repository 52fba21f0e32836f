package baton.lognode;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Streams;
import baton.server.kafka.KafkaLog;
import baton.server.kafka.KafkaSettings;
import baton.server.kafka.Topic;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Appends to every stream without a pause, and remembers what was acknowledged. */
final class Writers implements AutoCloseable {
  private record Acknowledged(long offset, long value) {}

  private volatile KafkaLog log;
  private final List<List<Acknowledged>> acknowledged = new ArrayList<>();
  private final AtomicLong values = new AtomicLong();
  private final AtomicLong longestGapNanos = new AtomicLong();
  private final Semaphore appending = new Semaphore(Streams.COUNT, true);
  private volatile boolean closed;

  Writers(KafkaSettings settings) throws InterruptedException {
    Topic.prepare(settings);
    log = new KafkaLog(settings);
    for (int stream = 0; stream < Streams.COUNT; stream++) {
      List<Acknowledged> record = new CopyOnWriteArrayList<>();
      acknowledged.add(record);
      int chosen = stream;
      Thread.ofPlatform().daemon().start(() -> write(chosen, record));
    }
  }

  /** Returns once every stream has acknowledged some more. */
  void awaitProgress() throws InterruptedException {
    List<Integer> before = acknowledged.stream().map(List::size).toList();
    for (int stream = 0; stream < Streams.COUNT; stream++) {
      while (acknowledged.get(stream).size() < before.get(stream) + 5) {
        Thread.sleep(10);
      }
    }
  }

  /** Returns once no append is under way. */
  void pause() {
    appending.acquireUninterruptibly(Streams.COUNT);
  }

  /** Call it during a pause. */
  void reconnect(KafkaSettings settings) {
    log.close();
    log = new KafkaLog(settings);
  }

  void resume() {
    appending.release(Streams.COUNT);
  }

  /** The longest that a stream of input or control has waited since the last call. */
  long takeLongestGapMillis() {
    return longestGapNanos.getAndSet(0) / 1_000_000;
  }

  void assertNothingLost() throws InterruptedException {
    awaitProgress();
    for (int stream = 0; stream < Streams.COUNT; stream++) {
      int chosen = stream;
      List<Acknowledged> expected = List.copyOf(acknowledged.get(stream));
      List<Acknowledged> found =
          patiently(() -> readToTheEnd(chosen)).stream()
              .map(e -> new Acknowledged(e.offset(), ByteBuffer.wrap(e.bytes()).getLong()))
              .toList();
      long lost = expected.stream().filter(each -> !found.contains(each)).count();
      assertThat(lost).as("lost, of %d in stream %d", expected.size(), stream).isZero();
      long[] offsets = expected.stream().mapToLong(Acknowledged::offset).toArray();
      assertThat(patiently(() -> log.read(chosen, offsets)))
          .map(bytes -> ByteBuffer.wrap(bytes).getLong())
          .isEqualTo(expected.stream().map(Acknowledged::value).toList());
    }
  }

  private List<Log.Entry> readToTheEnd(int stream) {
    log.confirmEnd(stream);
    return log.readFrom(stream, 0);
  }

  interface Attempt<T> {
    T get() throws InterruptedException;
  }

  static <T> T patiently(Attempt<T> attempt) throws InterruptedException {
    for (; ; Thread.sleep(50)) {
      try {
        return attempt.get();
      } catch (LogUnavailable notYet) {
        // The test's timeout ends this.
      }
    }
  }

  /**
   * Repeats the call until the log refuses it for that reason. Any call may also be refused for an
   * election or a timeout, so the first refusal proves nothing.
   */
  static void awaitRefusal(String reason, Runnable call) throws InterruptedException {
    for (int successCount = 0; ; Thread.sleep(100)) {
      try {
        call.run();
        assertThat(++successCount).as("calls that the log has taken").isLessThan(600);
      } catch (LogUnavailable refused) {
        if (refused.getMessage().contains(reason)) {
          return;
        }
      }
    }
  }

  private void write(int stream, List<Acknowledged> record) {
    for (long last = System.nanoTime(); !closed; LockSupport.parkNanos(20_000_000)) {
      long value = values.incrementAndGet();
      appending.acquireUninterruptibly();
      try {
        byte[] bytes = ByteBuffer.allocate(2_000).putLong(value).array();
        record.add(new Acknowledged(log.append(stream, List.of(bytes))[0], value));
        if (Streams.isReplayed(stream)) {
          longestGapNanos.accumulateAndGet(System.nanoTime() - last, Math::max);
        }
        last = System.nanoTime();
      } catch (LogUnavailable | IllegalStateException unacknowledged) {
        // It may be in the log or not.
      } finally {
        appending.release();
      }
    }
  }

  @Override
  public void close() {
    closed = true;
    log.close();
  }
}
