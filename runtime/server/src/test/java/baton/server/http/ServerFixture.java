package baton.server.http;

import baton.server.http.exchange.CallRights;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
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
  HttpServer server;

  void start(Tokens tokens, Optional<HttpSettings.Tls> tls, HttpLimits limits) throws IOException {
    var settings = new HttpSettings(HttpSettings.loopback(0).address(), tokens, tls, limits);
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

  RawClient connect() throws IOException {
    if (server == null) {
      server = HttpServer.start(HttpSettings.loopback(0), backend, registry);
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
