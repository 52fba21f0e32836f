package baton.cli.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;

class SilenceLimitedClientTest {
  private static final String PASSWORD = "password";

  /** Far more than the sockets' buffers hold. */
  private static final int UPLOAD_BYTES = 40 << 20;

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void anUploadOverTlsEndsIfTheServiceStopsReading(@TempDir Path folder) throws Exception {
    KeyStore keys = selfSigned(folder.resolve("keys.p12"));
    KeyManagerFactory own = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    own.init(keys, PASSWORD.toCharArray());
    TrustManagerFactory trust =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(keys);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(own.getKeyManagers(), null, null);
    try (ServerSocket service =
            tls.getServerSocketFactory()
                .createServerSocket(0, 1, InetAddress.getByName("127.0.0.1"));
        SdkHttpClient client =
            new SilenceLimitedClient(
                Apache5HttpClient.builder().tlsTrustManagersProvider(trust::getTrustManagers),
                Duration.ofSeconds(6))) {
      Future<SSLSocket> stalled = acceptAndReadOneByte(service);
      HttpExecuteRequest upload =
          HttpExecuteRequest.builder()
              .request(
                  SdkHttpRequest.builder()
                      .method(SdkHttpMethod.PUT)
                      .uri(URI.create("https://127.0.0.1:" + service.getLocalPort() + "/file"))
                      .putHeader("Content-Length", Integer.toString(UPLOAD_BYTES))
                      .build())
              .contentStreamProvider(() -> new ByteArrayInputStream(new byte[UPLOAD_BYTES]))
              .build();

      assertThatThrownBy(() -> client.prepareRequest(upload).call())
          .isInstanceOf(SocketTimeoutException.class)
          .hasMessageContaining("stalled");

      stalled.get().close();
    }
  }

  private static Future<SSLSocket> acceptAndReadOneByte(ServerSocket service) {
    FutureTask<SSLSocket> task =
        new FutureTask<>(
            () -> {
              SSLSocket socket = (SSLSocket) service.accept();
              assertThat(socket.getInputStream().read()).isEqualTo('P');
              return socket;
            });
    Thread.ofPlatform().daemon().start(task);
    return task;
  }

  private static KeyStore selfSigned(Path file) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-dname", "CN=bucket"));
    command.addAll(
        List.of("-ext", "san=ip:127.0.0.1", "-keystore", file.toString(), "-storepass", PASSWORD));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    return KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
  }
}
