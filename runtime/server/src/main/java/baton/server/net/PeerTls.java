package baton.server.net;

import baton.server.tls.Credentials;
import baton.server.tls.TlsFiles;
import baton.server.tls.WatchedCredentials;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Supplier;

/** Mutual TLS between nodes. Whoever holds a certificate signed by the authority is a node. */
public final class PeerTls {
  private static final String PROTOCOL = "TLSv1.3";

  private final Supplier<SslContext> caller;
  private final Supplier<SslContext> callee;

  private PeerTls(WatchedCredentials credentials) throws IOException {
    caller = credentials.follow(PeerTls::forCaller);
    callee = credentials.follow(PeerTls::forCallee);
  }

  /** All three are PEM files, and the key is in PKCS #8 form without a password. */
  public static PeerTls load(Path certificate, Path key, Path authority) throws IOException {
    return new PeerTls(
        WatchedCredentials.load(new TlsFiles(certificate, key, Optional.of(authority))));
  }

  /** For one new connection, since the files may be renewed. */
  public SslContext caller() {
    return caller.get();
  }

  /** Likewise. */
  public SslContext callee() {
    return callee.get();
  }

  private static SslContext forCaller(Credentials own) throws IOException {
    return SslContextBuilder.forClient()
        .keyManager(own.key(), own.chain())
        .trustManager(own.authorities())
        .endpointIdentificationAlgorithm(null)
        .protocols(PROTOCOL)
        .build();
  }

  private static SslContext forCallee(Credentials own) throws IOException {
    return SslContextBuilder.forServer(own.key(), own.chain())
        .trustManager(own.authorities())
        .clientAuth(ClientAuth.REQUIRE)
        .protocols(PROTOCOL)
        .build();
  }
}
