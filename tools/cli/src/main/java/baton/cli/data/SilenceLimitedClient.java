package baton.cli.data;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.time.Duration;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;

/**
 * Ends a request once it has been silent for a while, however long it has taken. A socket's timeout
 * covers only reads, so an upload that the service stops taking is aborted from another thread.
 * Apache's client then closes the socket beneath TLS, whereas the JDK's waits for the stalled
 * write.
 */
final class SilenceLimitedClient implements SdkHttpClient {
  private final Duration limit;
  private final SdkHttpClient client;

  SilenceLimitedClient(Apache5HttpClient.Builder builder, Duration limit) {
    this.limit = limit;
    client = builder.socketTimeout(limit).connectionTimeout(limit.dividedBy(6)).build();
  }

  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
    return request.contentStreamProvider().isPresent()
        ? new WatchedUpload(request)
        : client.prepareRequest(request);
  }

  @Override
  public void close() {
    client.close();
  }

  private final class WatchedUpload implements ExecutableHttpRequest {
    private final ExecutableHttpRequest request;
    private volatile long activeNanos;
    private volatile boolean hasStalled;

    WatchedUpload(HttpExecuteRequest plain) {
      request =
          client.prepareRequest(
              HttpExecuteRequest.builder()
                  .request(plain.httpRequest())
                  .contentStreamProvider(
                      () -> watched(plain.contentStreamProvider().orElseThrow().newStream()))
                  .build());
    }

    @Override
    public HttpExecuteResponse call() throws IOException {
      activeNanos = System.nanoTime();
      Thread watcher = Thread.startVirtualThread(this::abortOnceSilent);
      try {
        return request.call();
      } catch (IOException | RuntimeException failure) {
        if (hasStalled) {
          IOException timeout =
              new SocketTimeoutException("an upload stalled for " + limit.toSeconds() + " s");
          timeout.addSuppressed(failure);
          throw timeout;
        }
        throw failure;
      } finally {
        watcher.interrupt();
      }
    }

    @Override
    public void abort() {
      request.abort();
    }

    private void abortOnceSilent() {
      try {
        while (System.nanoTime() - activeNanos < limit.toNanos()) {
          Thread.sleep(limit.minusNanos(System.nanoTime() - activeNanos));
        }
        hasStalled = true;
        request.abort();
      } catch (InterruptedException _) {
        // The request has ended.
      }
    }

    /** The client reads the body a few kilobytes at a time, as the socket takes them. */
    private InputStream watched(InputStream body) {
      return new FilterInputStream(body) {
        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
          activeNanos = System.nanoTime();
          return in.read(bytes, offset, length);
        }
      };
    }
  }
}
