package baton.server.kafka;

import baton.server.kafka.status.StatusServer;
import baton.server.net.Address;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The median of the log nodes' clocks, against which a worker that hears no other checks its own.
 * Baton's log nodes give their time with their status, and any other Kafka stamps a {@link
 * ClockProbe}. A reading counts from when it arrives, so a delay can only make it earlier. Safe for
 * several threads.
 */
public final class LogClock {
  private static final long FRESH_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int FIRST_ATTEMPTS = 3;

  private final KafkaSettings settings;
  private final ClockProbe probe;
  private final AtomicBoolean isReading = new AtomicBoolean();

  /** A time of day, less this process's monotonic time. */
  private volatile OptionalLong offset = OptionalLong.empty();

  private volatile long readNanos;
  private boolean hasHeardALogNode;
  private boolean hasHeardAProbe;

  private LogClock(KafkaSettings settings) {
    this.settings = settings;
    probe = new ClockProbe(settings);
  }

  /** Blocks for a first reading, so that even a worker's first batch is checked. */
  public static LogClock read(KafkaSettings settings) {
    LogClock clock = new LogClock(settings);
    for (int attempt = 0; attempt < FIRST_ATTEMPTS && clock.offset.isEmpty(); attempt++) {
      clock.readAgain();
    }
    return clock;
  }

  /** Never blocks. It reads the clocks again only while somebody keeps asking. */
  public OptionalLong millis() {
    if (System.nanoTime() - readNanos > FRESH_NANOS && isReading.compareAndSet(false, true)) {
      Thread.ofPlatform().name("log-clock").daemon().start(this::readAgain);
    }
    OptionalLong known = offset;
    return known.isPresent() ? OptionalLong.of(monotonicMillis() + known.getAsLong()) : known;
  }

  static long offsetOf(long timeMillis) {
    return timeMillis - monotonicMillis();
  }

  /** Of two in the middle it takes the earlier, since a late timer can still be woken. */
  static long medianOf(List<Long> offsets) {
    return offsets.stream().sorted().toList().get((offsets.size() - 1) / 2);
  }

  private synchronized void readAgain() {
    try {
      List<Long> offsets = hasHeardAProbe ? List.of() : askLogNodes();
      hasHeardALogNode |= !offsets.isEmpty();
      if (!hasHeardALogNode) {
        offsets = probe.offsets();
        hasHeardAProbe |= !offsets.isEmpty();
      }
      if (!offsets.isEmpty()) {
        offset = OptionalLong.of(medianOf(offsets));
      }
    } finally {
      readNanos = System.nanoTime();
      isReading.set(false);
    }
  }

  private List<Long> askLogNodes() {
    return StatusPorts.askAll(settings, this::ask).values().stream().flatMap(List::stream).toList();
  }

  private List<Long> ask(Address port) {
    return StatusServer.askForTime(port, settings.checksListeners()).stream()
        .mapToObj(LogClock::offsetOf)
        .toList();
  }

  private static long monotonicMillis() {
    return MonotonicTime.INSTANCE.hiResClockMs();
  }
}
