package baton.server.outbound;

import baton.server.names.ProcessResolver;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ProxySelector;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.hc.client5.http.SystemDefaultDnsResolver;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.LenientHttpResponseParser;
import org.apache.hc.client5.http.impl.io.ManagedHttpClientConnectionFactory;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpResponse;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.io.HttpMessageParser;
import org.apache.hc.core5.http.io.SessionInputBuffer;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;

/**
 * Posts over HTTP/1.1 with Apache's client, which tries each of a host's addresses where the JDK's
 * tries only the first. It sends a request once: it follows no redirect, and keeps no cookie.
 */
public final class HttpPoster {
  private static final int MAX_BODY_BYTES = 256 << 10;

  /** The library's defaults are unlimited, and a server's bytes must not fill the heap. */
  private static final Http1Config HEAD_LIMITS =
      Http1Config.custom().setMaxLineLength(32 << 10).setMaxHeaderCount(256).build();

  /** An address that does not answer may take this part of the time, before the next is tried. */
  private static final int CONNECT_TIME_DIVISOR = 3;

  private static final TimeValue MAX_IDLE_TIME = TimeValue.ofSeconds(30);

  /**
   * What came back.
   *
   * @param head null if not even the status came
   * @param body as much as came
   * @param fault why the response is not whole, or null
   */
  public record Outcome(HttpResponse head, byte[] body, String fault) {
    public int status() {
      return head.getCode();
    }

    public Optional<String> header(String name) {
      return Optional.ofNullable(head.getFirstHeader(name)).map(Header::getValue);
    }
  }

  private final Duration timeout;
  private final CloseableHttpClient http;

  /** The timeout is for a whole exchange, the body of the response included. */
  public HttpPoster(Duration timeout) {
    this.timeout = timeout;
    var connections =
        PoolingHttpClientConnectionManagerBuilder.create()
            .setMaxConnTotal(Integer.MAX_VALUE) // Callers limit their own exchanges.
            .setMaxConnPerRoute(Integer.MAX_VALUE)
            .setDnsResolver(new ConfirmedAddresses())
            .setTlsSocketStrategy(DefaultClientTlsStrategy.createSystemDefault())
            .setConnectionFactory(
                ManagedHttpClientConnectionFactory.builder()
                    .http1Config(HEAD_LIMITS)
                    .responseParserFactory(_ -> new WholeHeadParser())
                    .build())
            .setDefaultConnectionConfig(
                ConnectionConfig.custom()
                    .setConnectTimeout(Timeout.of(timeout.dividedBy(CONNECT_TIME_DIVISOR)))
                    .setSocketTimeout(Timeout.of(timeout.multipliedBy(2)))
                    .setValidateAfterInactivity(TimeValue.ZERO_MILLISECONDS)
                    .build())
            .build();
    http =
        HttpClients.custom()
            .setConnectionManager(connections)
            .evictIdleConnections(MAX_IDLE_TIME)
            .setProxySelector(ProxySelector.getDefault())
            .setDefaultRequestConfig(
                RequestConfig.custom()
                    .setAuthenticationEnabled(false)
                    .setProtocolUpgradeEnabled(false)
                    .build())
            .setUserAgent("Baton")
            .disableAutomaticRetries()
            .disableRedirectHandling()
            .disableContentCompression()
            .disableCookieManagement()
            .disableConnectionState()
            .build();
  }

  /** Blocks for the timeout at most. Of two headers with one name, the later counts. */
  public Outcome post(URI url, Map<String, String> headers, byte[] body) {
    return send("POST", url, headers, body);
  }

  /** The same with any method. */
  public Outcome send(String method, URI url, Map<String, String> headers, byte[] body) {
    HttpUriRequestBase request = new HttpUriRequestBase(method, url);
    headers.forEach(request::setHeader);
    if (body.length > 0) {
      request.setEntity(new ByteArrayEntity(body, null));
    }
    Reception reception = new Reception(request);
    // A thread of its own, since a look-up cannot be cancelled.
    FutureTask<Void> exchange = new FutureTask<>(() -> http.execute(request, reception::read));
    Thread.startVirtualThread(exchange);
    try {
      exchange.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
      return reception.outcome(null);
    } catch (TimeoutException | InterruptedException late) {
      request.cancel();
      return reception.outcome("no answer within " + timeout.toMillis() + " ms");
    } catch (ExecutionException failure) {
      return reception.outcome(failure.getCause().toString());
    }
  }

  /** A post fails rather than go to an address that its name may no longer have. */
  private static final class ConfirmedAddresses extends SystemDefaultDnsResolver {
    @Override
    public InetAddress[] resolve(String host) throws UnknownHostException {
      return ProcessResolver.confirm(host, super.resolve(host));
    }
  }

  /** Apache's takes the end of the stream for the end of the head, and so finds an empty body. */
  private static final class WholeHeadParser implements HttpMessageParser<ClassicHttpResponse> {
    private final HttpMessageParser<ClassicHttpResponse> lenient =
        new LenientHttpResponseParser(HEAD_LIMITS);

    @Override
    public ClassicHttpResponse parse(SessionInputBuffer buffer, InputStream connection)
        throws IOException, HttpException {
      return lenient.parse(
          buffer,
          new FilterInputStream(connection) {
            @Override
            public int read(byte[] bytes, int offset, int length) throws IOException {
              int count = super.read(bytes, offset, length);
              if (count < 0) {
                throw new EOFException(
                    "the connection closed before the response's head was whole");
              }
              return count;
            }
          });
    }
  }

  /** What has come of one response so far. */
  private static final class Reception {
    private final HttpUriRequestBase request;
    private final ByteArrayOutputStream body = new ByteArrayOutputStream();
    private volatile HttpResponse head;

    Reception(HttpUriRequestBase request) {
      this.request = request;
    }

    Void read(ClassicHttpResponse response) throws IOException {
      head = response;
      if (response.getEntity() != null) {
        InputStream in = response.getEntity().getContent();
        byte[] part = new byte[8 << 10];
        for (int count; (count = in.read(part)) >= 0; ) {
          body.write(part, 0, count);
          if (body.size() > MAX_BODY_BYTES) {
            request.cancel(); // Or closing the response would read the rest.
            throw new IOException("the body is over " + MAX_BODY_BYTES + " bytes");
          }
        }
      }
      return null;
    }

    Outcome outcome(String fault) {
      return new Outcome(head, body.toByteArray(), fault);
    }
  }
}
