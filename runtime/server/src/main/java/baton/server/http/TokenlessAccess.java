package baton.server.http;

import baton.server.http.exchange.AccessLevel;
import baton.server.http.exchange.Refusal;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.function.BooleanSupplier;

/**
 * The rules for a request that needed no token. Only the network guards such a route, and a browser
 * is inside the network: any web page can post to it (cross-site request forgery), or point its own
 * host name at it and read the answers too (DNS rebinding).
 */
final class TokenlessAccess {
  private final InetSocketAddress listener;

  TokenlessAccess(InetSocketAddress listener) {
    this.listener = listener;
  }

  /** Throws a 403 unless the request is allowed. */
  void check(
      AccessLevel accessLevel,
      HttpHeaders headers,
      SocketAddress client,
      BooleanSupplier isOwnUser) {
    boolean isForOperators =
        accessLevel == AccessLevel.OPERATORS
            || accessLevel == AccessLevel.FEED_READERS_AND_OPERATORS;
    if (isForOperators && !isLocal(client, headers)) {
      throw forbidden("from another host this needs an admin token, and the worker has none");
    } else if (isForOperators && !isOwnUser.getAsBoolean()) {
      throw forbidden("without an admin token, only the user who runs the worker may do this");
    }
    String host = headers.get(HttpHeaderNames.HOST, "localhost");
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    if (origin != null && !origin.endsWith("://" + host)) {
      throw forbidden("without a token, requests from other sites are refused");
    }
    // A worker that serves other hosts cannot know all of its names, so programs may use any.
    boolean mayUseAnyName =
        !listener.getAddress().isLoopbackAddress()
            && !isForOperators
            && origin == null
            && !headers.get(HttpHeaderNames.USER_AGENT, "").startsWith("Mozilla/");
    if (!mayUseAnyName && mayBeRebound(host)) {
      throw forbidden("without a token, name this worker as localhost or by its IP address");
    }
  }

  /** A proxy on this host connects from loopback for clients that are elsewhere. */
  private static boolean isLocal(SocketAddress client, HttpHeaders headers) {
    return client instanceof InetSocketAddress address
        && address.getAddress().isLoopbackAddress()
        && !ProxyHeaders.areIn(headers);
  }

  private boolean mayBeRebound(String host) {
    int colon = host.lastIndexOf(':');
    String name = colon > host.lastIndexOf(']') ? host.substring(0, colon) : host;
    return !NetUtil.isValidIpV4Address(name)
        && !name.equalsIgnoreCase("localhost")
        && !name.equalsIgnoreCase(listener.getHostString())
        && !NetUtil.isValidIpV6Address(name);
  }

  private static Refusal forbidden(String why) {
    return new Refusal(Refusal.Kind.FORBIDDEN, why);
  }
}
