package baton.server.http;

import baton.server.http.exchange.AccessLevel;
import baton.server.http.exchange.Refusal;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The rules for a request on a route for which the worker was given no token.
 *
 * <p>An operator needs the worker's {@link AdminSecret}, even to read. The user who owns the
 * connection shows nothing, since a proxy of the worker's own user connects for everybody.
 *
 * <p>Only the network guards the rest, and a browser is inside the network: any web page can post
 * to it (cross-site request forgery), or point its own host name at it and read the answers too
 * (DNS rebinding).
 */
final class TokenlessAccess {
  /** The public DNS has no such names, so no web page can own one. */
  private static final List<String> PRIVATE_SUFFIXES =
      List.of(".localhost", ".local", ".internal", ".home.arpa", ".svc", ".test");

  private final Optional<AdminSecret> secret;
  private final Set<String> ownNames;
  private final boolean servesOtherHosts;

  TokenlessAccess(HttpSettings settings) {
    secret = settings.secret();
    ownNames =
        Stream.concat(
                settings.hostNames().stream(),
                Stream.of("localhost", settings.address().getHostString()))
            .map(name -> name.toLowerCase(Locale.ROOT))
            .collect(Collectors.toUnmodifiableSet());
    servesOtherHosts = !settings.address().getAddress().isLoopbackAddress();
  }

  /** Throws a 401 or a 403 unless the request is allowed. */
  void check(
      AccessLevel accessLevel, HttpRequest request, SocketAddress client, SocketAddress server) {
    HttpHeaders headers = request.headers();
    boolean isForOperators =
        accessLevel == AccessLevel.OPERATORS
            || accessLevel == AccessLevel.FEED_READERS_AND_OPERATORS;
    if (!isForOperators) {
      requireNoOtherSite(headers, servesOtherHosts);
      return;
    } else if (secret.isPresent()
        && secret.get().isIn(headers.get(HttpHeaderNames.AUTHORIZATION), server)) {
      return;
    } else if (!isLocal(client, headers)) {
      throw forbidden("from another host this needs an admin token, and the worker has none");
    }
    requireNoOtherSite(headers, /* mayUsePrivateName= */ false);
    throw needsSecret();
  }

  /** Only such a client is told where the secret is. A proxy connects from loopback too. */
  private static boolean isLocal(SocketAddress client, HttpHeaders headers) {
    return client instanceof InetSocketAddress address
        && address.getAddress().isLoopbackAddress()
        && !ProxyHeaders.areIn(headers);
  }

  private void requireNoOtherSite(HttpHeaders headers, boolean mayUsePrivateName) {
    String host = headers.get(HttpHeaderNames.HOST, "localhost");
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    if (origin != null && !origin.endsWith("://" + host)) {
      throw forbidden("without a token, requests from other sites are refused");
    }
    int colon = host.lastIndexOf(':');
    String name = colon > host.lastIndexOf(']') ? host.substring(0, colon) : host;
    if (!NetUtil.isValidIpV4Address(name)
        && !ownNames.contains(name.toLowerCase(Locale.ROOT))
        && !NetUtil.isValidIpV6Address(name)
        && !(mayUsePrivateName && isPrivate(name.toLowerCase(Locale.ROOT)))) {
      throw forbidden(
          "without a token, name this worker as localhost, by its IP address, or as in its --host-names");
    }
  }

  private static boolean isPrivate(String name) {
    return !name.contains(".") || PRIVATE_SUFFIXES.stream().anyMatch(name::endsWith);
  }

  private Refusal needsSecret() {
    if (secret.isEmpty()) {
      return new Refusal(
          Refusal.Kind.UNAUTHORIZED, "this needs an admin token, and the worker has none");
    }
    String file = secret.get().file().toString();
    return new Refusal(
        Refusal.Kind.UNAUTHORIZED, "this needs the admin token that is in " + file, file);
  }

  private static Refusal forbidden(String why) {
    return new Refusal(Refusal.Kind.FORBIDDEN, why);
  }
}
