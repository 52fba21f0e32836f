package baton.cli.worker;

import baton.command.Flags;
import baton.command.Protections;
import baton.command.TokenFiles;
import baton.command.UsageException;
import baton.server.http.AdminSecret;
import baton.server.http.HttpLimits;
import baton.server.http.HttpSettings;
import baton.server.http.Tokens;
import baton.server.http.signin.IssuerKeys;
import baton.server.http.signin.TokenVerifier;
import baton.server.net.Address;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The flags that say how a worker serves its clients. */
final class HttpOptions {
  @Option(
      names = "--port",
      paramLabel = "P",
      converter = Flags.PortConverter.class,
      description = "The port for HTTP. Default: 8080.")
  int port = 8080;

  @Option(
      names = "--listen",
      paramLabel = "ADDRESS",
      description =
          "Where to serve HTTP. Default: every interface with --open, or with both a call token"
              + " and TLS, and otherwise loopback.")
  String listen;

  @Option(
      names = "--open",
      description =
          "Take calls from other hosts without a token. To inspect or deploy from there still needs an admin token.")
  boolean isOpen;

  @Option(
      names = "--host-names",
      split = ",",
      paramLabel = "NAME",
      description = "Names in the public DNS by which calls without a token may reach this worker.")
  List<String> hostNames = List.of();

  // It gives the Java client HTTP/2 without TLS, which saves connections and some CPU. It is off
  // because a proxy that relays the upgrade no longer sees the requests. Turn it on where no proxy
  // stands in front. See journal/442-slips-and-tunnels.md.
  @Option(
      names = "--h2c-upgrade",
      description =
          "Let a connection without TLS upgrade to HTTP/2. Behind a proxy, that can bypass its rules.")
  boolean allowsH2cUpgrade;

  @Option(
      names = "--call-token-file",
      paramLabel = "FILE",
      description =
          "Tokens that may call workflows, one a line. [Class.method, ...] before a token limits it to those. Or set BATON_CALL_TOKEN.")
  Path callTokenFile;

  @Option(
      names = "--admin-token-file",
      paramLabel = "FILE",
      description = "Tokens that may inspect and deploy, one a line. Or set BATON_ADMIN_TOKEN.")
  Path adminTokenFile;

  @Option(
      names = "--monitor-token-file",
      paramLabel = "FILE",
      description = "Tokens that may only read /metrics, one a line. Or set BATON_MONITOR_TOKEN.")
  Path monitorTokenFile;

  @Option(
      names = "--feed-token-file",
      paramLabel = "FILE",
      description = "Tokens that may only read the feed, one a line. Or set BATON_FEED_TOKEN.")
  Path feedTokenFile;

  @Option(
      names = "--oidc-issuer",
      paramLabel = "URL",
      description = "Admit signed-in users whose tokens this OpenID Connect issuer has signed.")
  String issuer;

  @Option(
      names = "--oidc-audience",
      paramLabel = "NAME",
      description = "The audience that their tokens must name.")
  String audience;

  @Option(
      names = "--had-no-token",
      description =
          "Say, at the first start on a folder of 0.2.0, that it was served with no token.")
  boolean hadNoToken;

  @Option(
      names = "--tls-cert",
      paramLabel = "FILE",
      description = "Serve HTTPS, with this PEM certificate chain.")
  Path certificates;

  @Option(names = "--tls-key", paramLabel = "FILE", description = "Its PEM key, in PKCS #8.")
  Path key;

  private IssuerKeys issuerKeys;

  /** For a worker in that folder, which also goes by those names. */
  HttpSettings settings(Path folder, String... ownNames) {
    if ((certificates == null) != (key == null)) {
      throw new UsageException("Give both --tls-cert and --tls-key, or neither.");
    }
    Tokens tokens = TokenSources.follow(tokenSources());
    if ((issuer == null) != (audience == null)) {
      throw new UsageException("Give both --oidc-issuer and --oidc-audience, or neither.");
    } else if (issuer != null) {
      admitUsers(tokens, folder);
    }
    return new HttpSettings(
        address(tokens.guardsCalls()),
        tokens,
        Optional.ofNullable(key).map(_ -> new HttpSettings.Tls(certificates, key)),
        HttpLimits.forThisMachine(),
        hasToken() ? Optional.empty() : Optional.of(AdminSecret.newIn(folder)),
        Stream.concat(hostNames.stream(), Stream.of(ownNames)).toList(),
        allowsH2cUpgrade);
  }

  private void admitUsers(Tokens tokens, Path folder) {
    try {
      issuerKeys = new IssuerKeys(issuer, folder);
    } catch (IllegalArgumentException problem) {
      throw new UsageException("--oidc-issuer is wrong: " + problem.getMessage() + ".", problem);
    }
    tokens.admitUsers(new TokenVerifier(issuerKeys, audience));
  }

  /** Only {@code baton dev} may go without, since nobody but its developer reaches it. */
  void requireCallTokenBesideUsers() {
    if (issuer != null && !TokenFiles.isGiven(callTokenFile, TokenFiles.CALL_VARIABLE)) {
      throw new UsageException(
          "--oidc-issuer needs --call-token-file, or a request with no token could call anything.");
    }
  }

  /** Refuses what a worker would as it reads its tokens, and starts nothing. */
  void requireProperTokens() {
    requireCallTokenBesideUsers();
    tokenSources().forEach(TokenSources::requireProper);
  }

  /** The caller holds the lock of the folder that it gave to {@link #settings}. */
  void followIssuer() {
    if (issuerKeys != null) {
      issuerKeys.start();
    }
  }

  boolean hasToken() {
    return tokenSources().stream().anyMatch(TokenSources.Source::isGiven);
  }

  private List<TokenSources.Source> tokenSources() {
    return List.of(
        new TokenSources.Source(Tokens.Kind.CALL, callTokenFile, TokenFiles.CALL_VARIABLE),
        new TokenSources.Source(Tokens.Kind.ADMIN, adminTokenFile, TokenFiles.ADMIN_VARIABLE),
        new TokenSources.Source(Tokens.Kind.MONITOR, monitorTokenFile, TokenFiles.MONITOR_VARIABLE),
        new TokenSources.Source(Tokens.Kind.FEED, feedTokenFile, TokenFiles.FEED_VARIABLE));
  }

  Protections protections() {
    return new Protections()
        .with("a call token", TokenFiles.isGiven(callTokenFile, TokenFiles.CALL_VARIABLE))
        .with("an admin token", TokenFiles.isGiven(adminTokenFile, TokenFiles.ADMIN_VARIABLE))
        .with("a monitor token", TokenFiles.isGiven(monitorTokenFile, TokenFiles.MONITOR_VARIABLE))
        .with("a feed token", TokenFiles.isGiven(feedTokenFile, TokenFiles.FEED_VARIABLE))
        .with("--tls-cert", certificates != null);
  }

  static Address addressOf(HttpSettings settings) {
    return new Address(settings.address().getHostString(), settings.address().getPort());
  }

  /** Tokens cross the network in the clear only if the operator has asked for that. */
  private InetSocketAddress address(boolean hasCallToken) {
    boolean servesOthers = isOpen || (hasCallToken && certificates != null);
    String host = listen != null ? listen : servesOthers ? "0.0.0.0" : "127.0.0.1";
    InetSocketAddress address = new InetSocketAddress(host, port);
    if (address.isUnresolved()) {
      throw new UsageException("There is no address called " + host + " to listen on.");
    }
    if (!isOpen && !hasCallToken && !address.getAddress().isLoopbackAddress()) {
      throw new UsageException(
          "To listen on " + host + ", give --call-token-file, or --open to let anyone call.");
    }
    return address;
  }
}
