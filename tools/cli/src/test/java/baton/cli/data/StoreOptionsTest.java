package baton.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.services.s3.S3Client;

class StoreOptionsTest {
  /** The SDK reads each from a variable or a property, and a test can set only the latter. */
  @ParameterizedTest
  @CsvSource({
    "AWS_USE_DUALSTACK_ENDPOINT, true",
    "AWS_USE_FIPS_ENDPOINT, true",
    "AWS_AUTH_SCHEME_PREFERENCE, 'sigv4a,noAuth'",
    "AWS_RETRY_MODE, adaptive",
    "AWS_MAX_ATTEMPTS, 1",
    "AWS_DEFAULTS_MODE, mobile",
    "AWS_REQUEST_CHECKSUM_CALCULATION, when_supported",
    "AWS_DISABLE_REQUEST_COMPRESSION, maybe",
    "AWS_REQUEST_MIN_COMPRESSION_SIZE_BYTES, few",
    "AWS_S3_DISABLE_EXPRESS_SESSION_AUTH, maybe"
  })
  void whatOtherProgramsAreToldChangesNothing(SdkSystemSetting setting, String value)
      throws IOException {
    List<String> signatures = new CopyOnWriteArrayList<>();
    HttpServer bucket =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    bucket.createContext(
        "/bucket/key",
        exchange -> {
          try (exchange) {
            signatures.add(exchange.getRequestHeaders().getFirst("Authorization"));
            exchange.sendResponseHeaders(signatures.size() == 1 ? 500 : 204, -1);
          }
        });
    bucket.start();
    StoreOptions options = new StoreOptions();
    options.endpoint = URI.create("http://127.0.0.1:" + bucket.getAddress().getPort());
    System.setProperty(setting.property(), value);
    try (S3Client client = options.client(AwsBasicCredentials.create("id", "secret"))) {
      client.deleteObject(request -> request.bucket("bucket").key("key"));
    } finally {
      System.clearProperty(setting.property());
      bucket.stop(0);
    }

    assertThat(signatures).hasSize(2).allMatch(each -> each.startsWith("AWS4-HMAC-SHA256 "));
  }
}
