package baton.server.tls;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The credentials that are in force for some {@link TlsFiles}, which are read again for as long as
 * the process lives. New connections use renewed files, and open ones go on.
 *
 * <p>Wrong dates give a warning and never stop a process, since its own clock may be what is wrong.
 */
public final class WatchedCredentials {
  private static final Logger LOG = LoggerFactory.getLogger(WatchedCredentials.class);

  /** Polling also sees a swapped link, as in Kubernetes, and a change on a network's disk. */
  private static final Duration POLL_PERIOD = Duration.ofSeconds(1);

  private static final Duration REMINDER_PERIOD = Duration.ofHours(1);

  /** Kafka makes its TLS from settings that can hold only names, so those must lead back here. */
  private static final Map<TlsFiles, WatchedCredentials> ALL = new ConcurrentHashMap<>();

  /** The files' contents, or else why they cannot be used. */
  private record Look(Credentials credentials, String problem) {}

  /** Something that is made from credentials, such as a TLS context. */
  public interface Maker<T> {
    T make(Credentials credentials) throws IOException;
  }

  private final Map<String, Instant> warnedAt = new HashMap<>();
  private volatile Credentials inForce;
  private Look previous;

  WatchedCredentials(Credentials first) {
    inForce = first;
  }

  /** Reads the files now, and fails with a message that names the one at fault. */
  public static synchronized WatchedCredentials load(TlsFiles files) throws IOException {
    Credentials read = files.read();
    WatchedCredentials watched = ALL.get(files);
    if (watched == null) {
      watched = new WatchedCredentials(read);
      ALL.put(files, watched);
      read.warningOfSigner().ifPresent(LOG::warn);
      watched.warnOfDates(Instant.now());
      Thread.ofPlatform().name("certificates").daemon().start(watched::watch);
    }
    watched.inForce = read;
    return watched;
  }

  /** Those that this process has loaded, whatever state their files are in now. */
  public static WatchedCredentials loaded(TlsFiles files) throws IOException {
    return ALL.get(files) instanceof WatchedCredentials watched ? watched : load(files);
  }

  /** Gives what the maker makes of the credentials in force. It never waits for a disk. */
  public <T> Supplier<T> follow(Maker<T> maker) throws IOException {
    Credentials first = inForce;
    T madeFirst = maker.make(first);
    return new Supplier<>() {
      private Credentials source = first;
      private T made = madeFirst;

      @Override
      public synchronized T get() {
        Credentials current = inForce;
        if (!current.equals(source)) {
          try {
            made = maker.make(current);
          } catch (IOException unusable) {
            throw new UncheckedIOException(unusable);
          }
          source = current;
        }
        return made;
      }
    };
  }

  /** Registers the dates of every file that this process has loaded. */
  public static void addMetricsTo(MeterRegistry registry) {
    for (WatchedCredentials watched : ALL.values()) {
      for (int index = 0; index < watched.inForce.validities().size(); index++) {
        watched.addGauge(registry, index, "expiry", "expires", Validity::until);
        watched.addGauge(registry, index, "renewal", "is due for renewal", Validity::renewalDue);
      }
    }
  }

  private void addGauge(
      MeterRegistry registry,
      int index,
      String name,
      String event,
      Function<Validity, Instant> date) {
    Supplier<Validity> validity = () -> inForce.validities().get(index);
    Gauge.builder(
            "baton.certificate." + name,
            () -> Duration.between(Instant.now(), date.apply(validity.get())).toSeconds())
        .baseUnit("seconds")
        .description("The time until the certificate in use " + event)
        .tag("file", validity.get().file().toString())
        .register(registry);
  }

  private void watch() {
    boolean canBeReadAgain = inForce.files().canBeReadAgain();
    try {
      while (true) {
        Thread.sleep(POLL_PERIOD);
        if (canBeReadAgain) {
          poll(Instant.now());
        }
        warnOfDates(Instant.now());
      }
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
    }
  }

  /** Files count only when two polls in a row have seen them, since they are written one by one. */
  void poll(Instant now) {
    Look look = look(now);
    if (!look.equals(previous)) {
      previous = look;
    } else if (look.problem != null) {
      warn(look.problem + " The earlier certificates stay in use.", now);
    } else if (!look.credentials.equals(inForce)) {
      inForce = look.credentials;
      LOG.info("Read the certificates of {} again.", inForce.files().certificates());
    }
  }

  private Look look(Instant now) {
    try {
      Credentials read = inForce.files().read();
      if (read.equals(inForce)) {
        return new Look(read, null);
      } else if (read.warningOfSigner().isPresent() && inForce.warningOfSigner().isEmpty()) {
        return new Look(null, read.warningOfSigner().get());
      }
      List<Validity> known = inForce.validities();
      for (Validity validity : read.validities()) {
        if (!validity.includes(now) && !known.contains(validity)) {
          return new Look(null, validity.warningAt(now).orElseThrow());
        }
      }
      return new Look(read, null);
    } catch (IOException unusable) {
      return new Look(null, "Cannot read the certificates again: " + unusable.getMessage());
    }
  }

  private void warnOfDates(Instant now) {
    for (Validity validity : inForce.validities()) {
      validity.warningAt(now).ifPresent(warning -> warn(warning, now));
    }
  }

  private void warn(String warning, Instant now) {
    warnedAt.values().removeIf(then -> now.isAfter(then.plus(REMINDER_PERIOD)));
    if (warnedAt.putIfAbsent(warning, now) == null) {
      LOG.warn(warning);
    }
  }
}
