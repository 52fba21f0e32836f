package baton.server.kafka;

import baton.engine.cluster.port.LogUnavailable;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * A Kafka client that is made when it is first used, and made anew after a log node has moved, or
 * when its calls keep failing. A client that loses its brokers goes back to the addresses that it
 * was made with, and cannot be given others. Safe for several threads.
 */
final class RenewableClient<T> implements AutoCloseable {
  /** Longer than Kafka takes to replace a leader, which a client follows by itself. */
  static final long FAILING_MILLIS = 3_000;

  private static final long MAX_FAILING_MILLIS = 8 * FAILING_MILLIS;

  /** As long as any call may take, so that a renewal cuts none short. */
  private static final Duration GRACE = Duration.ofSeconds(6);

  private final LogAddresses addresses;
  private final LongSupplier monotonicMillis;
  private final Supplier<T> maker;
  private final BiConsumer<T, Duration> closer;
  private T client;
  private int moveCount;
  private OptionalLong failingSinceMillis = OptionalLong.empty();
  private long toleratedMillis = FAILING_MILLIS;
  private boolean closed;

  /**
   * @param closer closes a client once its calls have ended, or after the given time
   */
  RenewableClient(
      LogAddresses addresses,
      LongSupplier monotonicMillis,
      Supplier<T> maker,
      BiConsumer<T, Duration> closer) {
    this.addresses = addresses;
    this.monotonicMillis = monotonicMillis;
    this.maker = maker;
    this.closer = closer;
  }

  synchronized T get() {
    if (closed) {
      throw new LogUnavailable("The connections to the log were closed");
    }
    if (client != null && moveCount != addresses.moveCount()) {
      retire();
    }
    if (client == null) {
      moveCount = addresses.moveCount();
      failingSinceMillis = OptionalLong.empty();
      client = maker.get();
    }
    return client;
  }

  /** False once that client has been told to close. */
  synchronized boolean isCurrent(T used) {
    return !closed && used.equals(client);
  }

  synchronized void succeeded() {
    toleratedMillis = FAILING_MILLIS;
    failingSinceMillis = OptionalLong.empty();
  }

  synchronized void failed() {
    long now = monotonicMillis.getAsLong();
    if (failingSinceMillis.isEmpty()) {
      failingSinceMillis = OptionalLong.of(now);
    } else if (client != null && now - failingSinceMillis.getAsLong() >= toleratedMillis) {
      // The next gets longer, since on a busy machine it may need that much just to connect.
      toleratedMillis = Math.min(2 * toleratedMillis, MAX_FAILING_MILLIS);
      retire();
    }
  }

  private void retire() {
    T retired = client;
    client = null;
    Thread.ofPlatform().name("client-closer").daemon().start(() -> closer.accept(retired, GRACE));
  }

  @Override
  public synchronized void close() {
    closed = true;
    discard();
  }

  /** Makes the calls that are under way fail at once. The next gets a new client. */
  synchronized void discard() {
    if (client != null) {
      closer.accept(client, Duration.ZERO);
      client = null;
    }
  }
}
