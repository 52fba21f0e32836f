package baton.server.http.signin;

import baton.server.files.DurableFiles;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jose.util.ResourceRetriever;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.text.ParseException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The keys that an issuer publishes. While it cannot be read, the last ones stay, and a file keeps
 * them for the next start. So an issuer that is down stops nobody whose key is known. Any thread
 * may use this.
 */
public final class IssuerKeys implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(IssuerKeys.class);
  private static final Duration USUAL_PERIOD = Duration.ofMinutes(5);
  private static final Duration PERIOD_AFTER_A_FAILURE = Duration.ofSeconds(30);

  /** Anybody can send a token with an unknown key, and must not flood the issuer by that. */
  private static final Duration LEAST_PERIOD = Duration.ofSeconds(2);

  private static final int TIMEOUT_MILLIS = 5_000;
  private static final int MAX_DOCUMENT_BYTES = 1 << 20;
  private static final Set<String> LOOPBACK_HOSTS = Set.of("localhost", "127.0.0.1", "[::1]");

  private final String issuer;
  private final Path file;
  private final ResourceRetriever retriever =
      new DefaultResourceRetriever(TIMEOUT_MILLIS, TIMEOUT_MILLIS, MAX_DOCUMENT_BYTES);
  private final Semaphore wanted = new Semaphore(0);
  private final Thread thread = Thread.ofPlatform().name("issuer").daemon().unstarted(this::follow);
  private volatile List<JWK> keys = List.of();

  /** Whether the file has those. */
  private boolean areKept;

  private volatile boolean isReachable;

  /**
   * Throws {@link IllegalArgumentException} if the keys could be changed on their way from there.
   */
  public IssuerKeys(String issuer, Path folder) {
    requireSecure(URI.create(issuer));
    this.issuer = issuer;
    file = folder.resolve("baton-issuer-keys");
  }

  /** The caller holds the folder's lock. */
  public void start() {
    try {
      Map<String, Object> kept = JSONObjectUtils.parse(Files.readString(file));
      if (issuer.equals(kept.get("issuer"))) {
        keys = SigningKeys.in(kept, _ -> {});
        areKept = true;
      }
    } catch (NoSuchFileException firstStart) {
      // The issuer will give them.
    } catch (IOException | ParseException damage) {
      LOG.warn("Cannot read {}, so users must wait for the issuer: {}", file, damage.toString());
    }
    thread.start();
  }

  String issuer() {
    return issuer;
  }

  List<JWK> current() {
    return keys;
  }

  /** Whether the last attempt to read them succeeded. */
  boolean isReachable() {
    return isReachable;
  }

  void refreshSoon() {
    if (wanted.availablePermits() == 0) {
      wanted.release();
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void follow() {
    try {
      while (true) {
        wanted.drainPermits();
        refresh();
        Thread.sleep(LEAST_PERIOD);
        Duration pause = isReachable ? USUAL_PERIOD : PERIOD_AFTER_A_FAILURE;
        var _ = wanted.tryAcquire(pause.toMillis(), TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private void refresh() {
    try {
      URI discovery =
          URI.create(issuer.replaceFirst("/$", "") + "/.well-known/openid-configuration");
      Map<String, Object> configuration = JSONObjectUtils.parse(read(discovery));
      URI location = JSONObjectUtils.getURI(configuration, "jwks_uri");
      if (location == null || !issuer.equals(configuration.get("issuer"))) {
        throw new IOException("its configuration names another issuer, or no keys");
      }
      List<JWK> next =
          SigningKeys.in(
              JSONObjectUtils.parse(read(location)),
              reason -> LOG.warn("Cannot use {}'s key {}", issuer, reason));
      if (!areKept || !next.equals(keys)) {
        areKept = keep(next);
        keys = next;
      }
      isReachable = true;
    } catch (IOException | ParseException | RuntimeException problem) {
      isReachable = false;
      LOG.warn(
          "Cannot read the keys of {}, so the known ones stay: {}", issuer, problem.toString());
    }
  }

  /** A worker on a full disk still admits users, and keeps no withdrawn key for its next start. */
  private boolean keep(List<JWK> next) {
    try {
      DurableFiles.replace(file, new JWKSet(next, Map.of("issuer", issuer)).toString());
      return true;
    } catch (IOException failure) {
      LOG.warn("Cannot write {}: {}", file, failure.toString());
      var _ = file.toFile().delete();
      return false;
    }
  }

  private String read(URI location) throws IOException {
    requireSecure(location);
    return retriever.retrieveResource(location.toURL()).getContent();
  }

  private static void requireSecure(URI location) {
    boolean isLocal =
        "http".equals(location.getScheme())
            && LOOPBACK_HOSTS.contains(String.valueOf(location.getHost()));
    if (!isLocal && !"https".equals(location.getScheme())) {
      throw new IllegalArgumentException(location + " is neither https nor on this host");
    }
  }
}
