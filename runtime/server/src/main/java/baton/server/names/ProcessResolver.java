package baton.server.names;

import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.security.Security;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Gives the JDK the resolver that every library in this process then uses, Kafka's clients among
 * them. The JDK finds it on the class path, and keeps its own unless {@link #install} was called.
 */
public final class ProcessResolver extends InetAddressResolverProvider {
  /** Names move between addresses, as those of pods do. The JDK would keep an answer for 30 s. */
  public static final Duration CACHE_TIME = Duration.ofSeconds(1);

  /** How long a caller waits for a newer address than the one that is known. */
  private static final Duration PATIENCE = Duration.ofMillis(250);

  private static final Map<String, Integer> CALLED_PORTS = new ConcurrentHashMap<>();

  private static volatile boolean isInstalled;

  /** Null while the JDK has its own resolver. */
  private static volatile LastKnownAddresses inUse;

  /** Call it before the first look-up. */
  public static void install() {
    String seconds = Long.toString(CACHE_TIME.toSeconds());
    Security.setProperty("networkaddress.cache.ttl", seconds);
    Security.setProperty("networkaddress.cache.negative.ttl", seconds);
    isInstalled = true;
  }

  /**
   * For a command that will call that URL with one of the JDK's clients. A node must not use it,
   * since the order holds for all of the host's ports.
   */
  public static void preferListening(URI url) {
    int usualPort = url.getScheme().equals("https") ? 443 : 80;
    CALLED_PORTS.putIfAbsent(url.getHost(), url.getPort() < 0 ? usualPort : url.getPort());
  }

  /**
   * Takes the addresses that the JDK has just given for that host, and returns only what the name
   * server still gives. It is for a caller that can try again later, and whose callee proves
   * nothing: the name may have been removed, and its last address given to a stranger.
   */
  public static InetAddress[] confirm(String host, InetAddress[] given)
      throws UnknownHostException {
    return inUse == null
        ? given
        : inUse.confirmed(host).orElse(List.of(given)).toArray(InetAddress[]::new);
  }

  @Override
  public InetAddressResolver get(Configuration jdk) {
    if (!isInstalled) {
      return jdk.builtinResolver();
    }
    inUse =
        new LastKnownAddresses(
            new ListeningFirst(jdk.builtinResolver(), CALLED_PORTS), PATIENCE, System::nanoTime);
    return inUse;
  }

  @Override
  public String name() {
    return "Baton's last known addresses";
  }
}
