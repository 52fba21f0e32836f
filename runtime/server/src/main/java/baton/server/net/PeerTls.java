package baton.server.net;

import baton.server.files.PemFiles;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Path;

/** Mutual TLS between workers. Whoever holds a certificate signed by the authority is a worker. */
public record PeerTls(SslContext caller, SslContext callee) {
  private static final String PROTOCOL = "TLSv1.3";

  /** All three are PEM files, and the key is in PKCS #8 form without a password. */
  public static PeerTls load(Path certificate, Path key, Path authority) throws IOException {
    try {
      return new PeerTls(
          SslContextBuilder.forClient()
              .keyManager(PemFiles.open(certificate), PemFiles.open(key))
              .trustManager(PemFiles.open(authority))
              .endpointIdentificationAlgorithm(null)
              .protocols(PROTOCOL)
              .build(),
          SslContextBuilder.forServer(PemFiles.open(certificate), PemFiles.open(key))
              .trustManager(PemFiles.open(authority))
              .clientAuth(ClientAuth.REQUIRE)
              .protocols(PROTOCOL)
              .build());
    } catch (IllegalArgumentException unreadable) {
      throw new IOException(
          "%s and %s must be valid PEM certificates, and %s a PKCS #8 key with no password."
              .formatted(certificate, authority, key),
          unreadable);
    }
  }
}
