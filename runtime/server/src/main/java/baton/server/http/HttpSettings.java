package baton.server.http;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Optional;

/** Where the HTTP API listens, whom it admits, and how much it takes on. */
public record HttpSettings(
    InetSocketAddress address, Tokens tokens, Optional<Tls> tls, HttpLimits limits) {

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
