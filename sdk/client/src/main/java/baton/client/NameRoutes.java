package baton.client;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.SocketAddress;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Sends a URL's requests to the next address of its name once one has failed.
 *
 * <p>The JDK's HTTP client connects only to a name's first address. An address in the URL would
 * change the {@code Host} header and the certificate that is expected, so the others are given to
 * it as proxies. A server takes a plain request in that form itself, and TLS takes a {@link
 * Tunnel}. A proxy that the JVM is set to use comes before all this.
 */
final class NameRoutes extends ProxySelector implements AutoCloseable {
  interface Resolver {
    InetAddress[] addressesOf(String host) throws IOException;
  }

  /** Both the address and the tunnel may be null. With no address, the JDK chooses. */
  private record Route(InetAddress address, Proxy proxy, Tunnel tunnel, long sinceNanos) {
    void close() {
      if (tunnel != null) {
        tunnel.close();
      }
    }
  }

  private final Resolver resolver;
  private final Map<String, Route> routes = new HashMap<>();
  private boolean isClosed;

  NameRoutes(Resolver resolver) {
    this.resolver = resolver;
  }

  @Override
  public List<Proxy> select(URI uri) {
    ProxySelector ofTheJvm = getDefault();
    List<Proxy> proxies = ofTheJvm == null ? List.of() : ofTheJvm.select(uri);
    if (!proxies.isEmpty() && proxies.get(0).type() == Proxy.Type.HTTP) {
      return proxies;
    }
    synchronized (this) {
      Route route = routes.get(originOf(uri));
      return List.of(route == null ? Proxy.NO_PROXY : route.proxy);
    }
  }

  @Override
  public void connectFailed(URI uri, SocketAddress proxy, IOException failure) {
    // The JDK's HTTP client never calls this. Whoever sent the request calls passOver.
  }

  /**
   * Takes the next address, unless that has been done since the failed attempt began. An address
   * that answered leads only to one of its own family, since a worker may not listen on the other.
   */
  void passOver(URI worker, long startNanos, boolean hasAnswered) {
    try {
      List<InetAddress> all = List.of(resolver.addressesOf(worker.getHost()));
      synchronized (this) {
        Route old = routes.get(originOf(worker));
        if (isClosed || (old != null && old.sinceNanos - startNanos > 0)) {
          return;
        }
        InetAddress failed = old == null || old.address == null ? all.get(0) : old.address;
        List<InetAddress> choices =
            all.stream()
                .filter(each -> !hasAnswered || each.getClass() == failed.getClass())
                .toList();
        InetAddress next =
            choices.isEmpty()
                ? all.get(0)
                : choices.get((choices.indexOf(failed) + 1) % choices.size());
        if (!next.equals(failed)) {
          routes.put(originOf(worker), routeTo(next.equals(all.get(0)) ? null : next, worker));
          if (old != null) {
            old.close();
          }
        }
      }
    } catch (IOException unavailable) {
      // The route stays, and the next attempt reports what is wrong with it.
    }
  }

  private static Route routeTo(InetAddress address, URI worker) throws IOException {
    if (address == null) {
      return new Route(null, Proxy.NO_PROXY, null, System.nanoTime());
    }
    boolean isSecure = worker.getScheme().equals("https");
    int port = worker.getPort() >= 0 ? worker.getPort() : isSecure ? 443 : 80;
    InetSocketAddress target = new InetSocketAddress(address, port);
    Tunnel tunnel = isSecure ? Tunnel.to(target) : null;
    Proxy proxy = new Proxy(Proxy.Type.HTTP, isSecure ? tunnel.entrance() : target);
    return new Route(address, proxy, tunnel, System.nanoTime());
  }

  private static String originOf(URI uri) {
    return uri.getScheme() + "://" + uri.getRawAuthority();
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    routes.values().forEach(Route::close);
  }
}
