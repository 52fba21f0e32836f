package baton.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** How to reach a cluster. Each {@code with} method returns a changed copy. */
public final class ClientSettings {
  static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);

  final List<URI> workers;
  final Duration deadline;
  final Consumer<BiConsumer<String, String>> tracing;
  private final Supplier<String> token;
  private final SSLContext tls;

  private ClientSettings(
      List<URI> workers,
      Duration deadline,
      Supplier<String> token,
      SSLContext tls,
      Consumer<BiConsumer<String, String>> tracing) {
    this.tracing = tracing;
    this.workers = workers;
    this.deadline = deadline;
    this.token = token;
    this.tls = tls;
  }

  /** Any number of the cluster's workers, such as "http://127.0.0.1:8080". */
  public static ClientSettings of(List<String> urls) {
    if (urls.isEmpty()) {
      throw new IllegalArgumentException("at least one worker's URL is needed");
    }
    List<URI> workers = urls.stream().map(ClientSettings::parse).toList();
    return new ClientSettings(workers, Duration.ofMinutes(1), () -> null, null, header -> {});
  }

  /** Blanks and line breaks around it are left out. Null means no token. */
  public ClientSettings withToken(String bearerToken) {
    String bare = checked(bearerToken);
    return withTokens(() -> bare);
  }

  /**
   * Asks for a token before each attempt, on any thread, so that a call can outlast one. The
   * supplier should keep each token until shortly before its end. All must be one user's, since
   * another's retry is another request.
   */
  public ClientSettings withTokens(Supplier<String> supplier) {
    return new ClientSettings(workers, deadline, supplier, tls, tracing);
  }

  private static String checked(String bearerToken) {
    String bare = bearerToken == null ? null : bearerToken.strip();
    // The JDK's own refusal of a header would quote it.
    if (bare != null && !bare.chars().allMatch(each -> each >= ' ' && each <= '~')) {
      throw new IllegalArgumentException("a token must be one line of printable ASCII");
    }
    return bare;
  }

  /** How long to keep trying a call before it is {@link InDoubt}. The default is a minute. */
  public ClientSettings withDeadline(Duration limit) {
    return new ClientSettings(workers, limit, token, tls, tracing);
  }

  /**
   * Continues the caller's trace in the cluster. The injector runs on the thread that makes each
   * call, and gives its argument the names and values of the W3C Trace Context headers.
   */
  public ClientSettings withTracing(Consumer<BiConsumer<String, String>> injector) {
    return new ClientSettings(workers, deadline, token, tls, injector);
  }

  /** Trusts the certificates in this PEM file, in place of the JDK's own. */
  public ClientSettings withTrusted(Path certificates) throws IOException {
    // The JDK skips a certificate that follows a byte-order mark. This charset keeps all bytes.
    String text = Files.readString(certificates, ISO_8859_1).replace("\u00EF\u00BB\u00BF-", "-");
    try (InputStream pem = new ByteArrayInputStream(text.getBytes(ISO_8859_1))) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
        store.setCertificateEntry("certificate-" + store.size(), each);
      }
      if (store.size() == 0) {
        throw new IOException(certificates + " has no certificate.");
      }
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return new ClientSettings(workers, deadline, token, context, tracing);
    } catch (GeneralSecurityException e) {
      throw new IOException(certificates + " is not a PEM certificate.", e);
    }
  }

  public List<URI> workers() {
    return workers;
  }

  /** An HTTP client with these settings, for routes that {@link BatonClient} does not cover. */
  public HttpClient newHttpClient() {
    return builderOf(HttpClient.Version.HTTP_1_1).build();
  }

  /** One that prefers HTTP/2 still speaks HTTP/1.1 to a worker or a proxy that declines. */
  HttpClient newHttpClient(HttpClient.Version version, NameRoutes routes) {
    return builderOf(version).proxy(routes).build();
  }

  private HttpClient.Builder builderOf(HttpClient.Version version) {
    HttpClient.Builder builder =
        HttpClient.newBuilder().version(version).connectTimeout(CONNECT_TIMEOUT);
    return tls == null ? builder : builder.sslContext(tls);
  }

  /** A request to one of the workers, with the token. */
  public HttpRequest.Builder request(URI worker, String path) {
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(worker + path));
    String bearer = checked(token.get());
    return bearer == null ? request : request.header("Authorization", "Bearer " + bearer);
  }

  private static URI parse(String url) {
    URI worker = url.matches("https?://\\S+") ? URI.create(url.replaceFirst("/+$", "")) : null;
    if (worker == null || worker.getHost() == null || worker.getPort() > 65_535) {
      throw new IllegalArgumentException(
          url
              + " is not a URL like http://127.0.0.1:8080"
              + (url.contains("_") ? "; Java's HTTP client takes no underscore in a host" : ""));
    }
    return worker;
  }
}
