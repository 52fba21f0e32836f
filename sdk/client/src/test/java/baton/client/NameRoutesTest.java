package baton.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Here "localhost" has three addresses, and only the last has a worker that serves. */
@EnabledOnOs(OS.LINUX)
class NameRoutesTest {
  private static final String READ = "{\"status\":\"read\",\"asOf\":1,\"time\":2,\"result\":7}";

  private final List<HttpServer> servers = new ArrayList<>();
  private final Set<String> hostHeaders = ConcurrentHashMap.newKeySet();

  @TempDir Path folder;

  private static InetAddress[] addresses(String... literals) throws IOException {
    InetAddress[] all = new InetAddress[literals.length];
    for (int i = 0; i < all.length; i++) {
      all[i] = InetAddress.getByName(literals[i]);
    }
    return all;
  }

  @AfterEach
  void stop() {
    servers.forEach(server -> server.stop(0));
  }

  @ParameterizedTest
  @CsvSource({"http,call", "https,call", "http,watch", "https,watch"})
  void aRequestGetsPastAnAddressThatRefusesAndOneThatIsDead(String scheme, String use)
      throws Exception {
    SSLContext tls = scheme.equals("https") ? certifyLocalhost() : null;
    int port = serve("127.0.0.1", 0, 503, tls);
    serve("127.0.0.3", port, 200, tls);
    ClientSettings settings =
        ClientSettings.of(List.of(scheme + "://localhost:" + port))
            .withDeadline(Duration.ofSeconds(40));
    settings = tls == null ? settings : settings.withTrusted(folder.resolve("certificate"));
    var call = Call.named("Shop", null, "count", ClientJson.MAPPER.createArrayNode()).withId("r");

    try (BatonClient client =
        new BatonClient(settings, host -> addresses("127.0.0.1", "127.0.0.2", "127.0.0.3"))) {
      assertThat(use.equals("call") ? client.call(call) : client.watch(call).next())
          .hasToString("7");
    }
    assertThat(hostHeaders).containsExactly("localhost:" + port);
  }

  @Test
  void attemptsThatFailTogetherMoveOnOnceAndAnAnswerKeepsTheFamily() {
    URI worker = URI.create("http://localhost:1");
    long before = System.nanoTime() - 1;
    try (NameRoutes routes = new NameRoutes(host -> addresses("127.0.0.1", "::1"))) {
      routes.passOver(worker, before, true);
      assertThat(routes.select(worker)).containsExactly(Proxy.NO_PROXY);

      routes.passOver(worker, before, false);
      routes.passOver(worker, before, false);
      assertThat(routes.select(worker).get(0).address()).isEqualTo(new InetSocketAddress("::1", 1));

      routes.passOver(worker, System.nanoTime(), false);
      assertThat(routes.select(worker)).containsExactly(Proxy.NO_PROXY);
    }
  }

  private int serve(String address, int port, int status, SSLContext tls) throws IOException {
    InetSocketAddress place = new InetSocketAddress(address, port);
    HttpServer server = tls == null ? HttpServer.create(place, 0) : HttpsServer.create(place, 0);
    if (tls != null) {
      ((HttpsServer) server).setHttpsConfigurator(new HttpsConfigurator(tls));
    }
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            hostHeaders.add(exchange.getRequestHeaders().getFirst("Host"));
            exchange.getRequestBody().readAllBytes();
            boolean isWatch = exchange.getRequestURI().getPath().startsWith("/v1/watch");
            String body =
                status != 200
                    ? "{}"
                    : isWatch
                        ? "data: " + READ + "\n\n"
                        : "[{\"id\":\"r\"," + READ.substring(1) + "]";
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write(body.getBytes(UTF_8));
          }
        });
    server.start();
    servers.add(server);
    return server.getAddress().getPort();
  }

  /** The certificate has the name, and no address. */
  private SSLContext certifyLocalhost() throws Exception {
    keytool("-genkeypair -keyalg EC -dname CN=test -ext SAN=dns:localhost");
    keytool("-exportcert -rfc -file certificate");
    char[] password = "password".toCharArray();
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(KeyStore.getInstance(folder.resolve("keys").toFile(), password), password);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), null, null);
    return context;
  }

  private void keytool(String words) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of((words + " -keystore keys -storepass password").split(" ")));
    Path output = folder.resolve("output");
    ProcessBuilder builder = new ProcessBuilder(command).directory(folder.toFile());
    int status =
        builder.redirectErrorStream(true).redirectOutput(output.toFile()).start().waitFor();
    assertThat(status).as(Files.readString(output)).isZero();
  }
}
