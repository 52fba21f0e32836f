package baton.server.http;

import baton.server.http.exchange.CallRights;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;

/** A real HTTP server on a free port, in front of an {@link EchoBackend}. */
abstract class ServerFixture {
  final EchoBackend backend = new EchoBackend();
  final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final List<RawClient> clients = new ArrayList<>();
  final AdminSecret secret = AdminSecret.newIn(Path.of("/data"));
  boolean allowsH2cUpgrade;
  HttpServer server;

  void start(Tokens tokens, Optional<HttpSettings.Tls> tls, HttpLimits limits) throws IOException {
    var settings =
        new HttpSettings(
            HttpSettings.loopback(0).address(),
            tokens,
            tls,
            limits,
            Optional.of(secret),
            List.of(),
            allowsH2cUpgrade);
    server = HttpServer.start(settings, backend, registry);
  }

  /** Tokens without limits. */
  static Tokens tokens(List<String> call, List<String> admin, List<String> monitor) {
    return new Tokens(
        Map.of(
            Tokens.Kind.CALL,
            grants(call),
            Tokens.Kind.ADMIN,
            grants(admin),
            Tokens.Kind.MONITOR,
            grants(monitor)));
  }

  private static List<Tokens.Grant> grants(List<String> tokens) {
    return tokens.stream().map(token -> new Tokens.Grant(token, CallRights.ALL)).toList();
  }

  /** The header by which an operator changes a worker that has no tokens. */
  String asOperator() {
    return "Authorization: Bearer " + secret.token();
  }

  RawClient connect() throws IOException {
    if (server == null) {
      start(Tokens.NONE, Optional.empty(), HttpLimits.forThisMachine());
    }
    clients.add(new RawClient(new Socket(InetAddress.getLoopbackAddress(), server.port())));
    return clients.getLast();
  }

  @AfterEach
  void stop() throws IOException {
    for (RawClient client : clients) {
      client.close();
    }
    if (server != null) {
      server.close();
    }
  }
}
