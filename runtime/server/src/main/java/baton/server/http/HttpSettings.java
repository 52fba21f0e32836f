package baton.server.http;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Where the HTTP API listens, whom it admits, and how much it takes on.
 *
 * @param secret stands for an admin token, if there are no tokens
 * @param hostNames by which a request without a token may name this worker
 * @param allowsH2cUpgrade whether a connection in the clear may switch to HTTP/2 by a header
 */
public record HttpSettings(
    InetSocketAddress address,
    Tokens tokens,
    Optional<Tls> tls,
    HttpLimits limits,
    Optional<AdminSecret> secret,
    List<String> hostNames,
    boolean allowsH2cUpgrade) {

  public HttpSettings(
      InetSocketAddress address, Tokens tokens, Optional<Tls> tls, HttpLimits limits) {
    this(address, tokens, tls, limits, Optional.empty(), List.of(), false);
  }

  /** PEM files: the certificate chain, and its key in PKCS #8 with no password. */
  public record Tls(Path certificates, Path key) {}

  /** No credentials and no TLS. Port 0 picks a free one. */
  public static HttpSettings loopback(int port) {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    return new HttpSettings(address, Tokens.NONE, Optional.empty(), HttpLimits.forThisMachine());
  }

  public String scheme() {
    return tls.isPresent() ? "https" : "http";
  }
}
