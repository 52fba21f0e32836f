package baton.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import baton.command.TokenFiles;
import baton.command.UsageException;
import baton.server.http.AdminSecret;
import baton.server.http.backend.Backend;
import baton.server.tls.AnyCertificate;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * Replaces an application that an earlier Baton compiled, for {@code cluster up}. The deploy has no
 * consent to anything, so the cluster accepts only the class files that it had.
 *
 * @param workerFlags those that the worker was started with, which name its token and certificate
 */
record OutdatedCode(NodeEntry worker, List<String> workerFlags, Duration timeout) {
  private static final Duration PAUSE = Duration.ofMillis(200);

  /** Returns whether it had to. */
  boolean replaceBy(Path jar) throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(timeout);
    if (!isRunning(deadline)) {
      return false;
    }
    // The new compiler needs the newest cluster version. If that cannot rise, the deploy says so.
    bodyOf(postUntilServed("/v1/admin/raise-version", new byte[0], deadline));
    HttpURLConnection deploy =
        postUntilServed("/v1/admin/deploy?replaces=any", Files.readAllBytes(jar), deadline);
    String answer = bodyOf(deploy);
    // Another host's `cluster up` may have come first.
    if (deploy.getResponseCode() != HttpURLConnection.HTTP_OK && isRunning(deadline)) {
      throw new UsageException(
          "The nodes run, but take no calls until `baton deploy` succeeds. "
              + new ObjectMapper().readTree(answer).at("/error/message").asText());
    }
    return true;
  }

  private HttpURLConnection postUntilServed(String path, byte[] body, Instant deadline)
      throws IOException, InterruptedException {
    HttpURLConnection post = post(path, body);
    while (post.getResponseCode() == HttpURLConnection.HTTP_UNAVAILABLE
        && Instant.now().isBefore(deadline)) {
      post.disconnect();
      Thread.sleep(PAUSE);
      post = post(path, body);
    }
    return post;
  }

  private HttpURLConnection post(String path, byte[] body) throws IOException {
    HttpURLConnection post = open(path);
    if (post instanceof HttpsURLConnection secure) {
      trustOnly(fileOf("--tls-cert"), secure);
    }
    adminToken().ifPresent(token -> post.setRequestProperty("Authorization", "Bearer " + token));
    post.setRequestProperty("Content-Type", "application/java-archive");
    post.setDoOutput(true);
    try (OutputStream out = post.getOutputStream()) {
      out.write(body);
    }
    return post;
  }

  private Optional<String> adminToken() throws IOException {
    Path secret = Path.of(worker.data(), AdminSecret.FILE_NAME);
    List<String> given = TokenFiles.read(fileOf("--admin-token-file"), TokenFiles.ADMIN_VARIABLE);
    return given.isEmpty() && Files.exists(secret)
        ? Optional.of(AdminSecret.read(secret).token())
        : given.stream().findFirst();
  }

  /** Only a worker that serves can tell, and it stops serving briefly whenever another joins. */
  private boolean isRunning(Instant deadline) throws IOException, InterruptedException {
    do {
      HttpURLConnection probe = open("/readyz?once");
      AnyCertificate.accept(probe);
      String answer = bodyOf(probe);
      if (probe.getResponseCode() == HttpURLConnection.HTTP_OK) {
        return answer.equals(Backend.READY_FOR_A_DEPLOY);
      }
      Thread.sleep(PAUSE);
    } while (Instant.now().isBefore(deadline));
    throw new UsageException("The nodes run, but " + worker.name() + " has stopped serving.");
  }

  private HttpURLConnection open(String path) throws IOException {
    var connection = (HttpURLConnection) URI.create(worker.http() + path).toURL().openConnection();
    connection.setConnectTimeout(Math.clamp(timeout.toMillis(), 1, Integer.MAX_VALUE));
    connection.setReadTimeout(connection.getConnectTimeout());
    return connection;
  }

  private static String bodyOf(HttpURLConnection connection) throws IOException {
    boolean isOk = connection.getResponseCode() == HttpURLConnection.HTTP_OK;
    try (InputStream body = isOk ? connection.getInputStream() : connection.getErrorStream()) {
      return body == null ? "" : new String(body.readAllBytes(), UTF_8);
    }
  }

  /** Null if the flag was not given. */
  private Path fileOf(String flag) {
    int index = workerFlags.lastIndexOf(flag);
    return index < 0 ? null : Path.of(workerFlags.get(index + 1));
  }

  /** The certificate need not name our address, so it is pinned instead. */
  private static void trustOnly(Path certificate, HttpsURLConnection connection)
      throws IOException {
    try (InputStream pem = Files.newInputStream(certificate)) {
      KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      trusted.setCertificateEntry(
          "worker", CertificateFactory.getInstance("X.509").generateCertificate(pem));
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(trusted);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      connection.setSSLSocketFactory(context.getSocketFactory());
      connection.setHostnameVerifier((_, _) -> true);
    } catch (GeneralSecurityException unreadable) {
      throw new UsageException(certificate + " holds no readable certificate.", unreadable);
    }
  }
}
