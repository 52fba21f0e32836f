package baton.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import baton.server.http.exchange.AccessLevel;
import baton.server.http.exchange.Refusal;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TokenlessAccessTest {
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          0.0.0.0,   10.0.0.9,  CALLERS,   host2:80,    X, y,                          true
          0.0.0.0,   10.0.0.9,  FEED_READERS_AND_OPERATORS, 10.0.0.1:80, X, y,         false
          0.0.0.0,   10.0.0.9,  MONITORS_AND_OPERATORS, host2:80, X, y,                true
          0.0.0.0,   10.0.0.9,  CALLERS,   10.0.0.2:80, Origin, http://10.0.0.2:80,    true
          0.0.0.0,   10.0.0.9,  CALLERS,   10.0.0.2:80, Origin, http://evil.example,      false
          0.0.0.0,   10.0.0.9,  CALLERS,   evil.example,   Origin, http://evil.example,      false
          0.0.0.0,   10.0.0.9,  CALLERS,   evil.example,   User-Agent, Mozilla/5.0,       false
          0.0.0.0,   10.0.0.9,  CALLERS,   evil.example,   User-Agent, page,           false
          0.0.0.0,   10.0.0.9,  CALLERS,   local.evil.example, X, y,                   false
          0.0.0.0,   10.0.0.9,  CALLERS,   w.shop.svc.cluster.local:80, X, y,          true
          0.0.0.0,   10.0.0.9,  CALLERS,   Shop.example:80, X, y,                      true
          0.0.0.0,   10.0.0.9,  OPERATORS, localhost,   X, y,                          false
          0.0.0.0,   127.0.0.1, OPERATORS, localhost,   X, y,                          false
          0.0.0.0,   127.0.0.1, OPERATORS, evil.example,   X, y,                          false
          0.0.0.0,   127.0.0.1, OPERATORS, localhost,   X-Forwarded-For, 10.0.0.9,     false
          127.0.0.1, 127.0.0.1, CALLERS,   [::1]:80,    X, y,                          true
          127.0.0.1, 127.0.0.1, CALLERS,   127.0.0.1.evil.example:80, X, y,               false
          """)
  void allowsOnlyWhatNoOtherSiteCouldHaveSent(
      String listener,
      String client,
      AccessLevel accessLevel,
      String host,
      String header,
      String value,
      boolean isAllowed) {
    var settings =
        new HttpSettings(
            new InetSocketAddress(listener, 80),
            Tokens.NONE,
            Optional.empty(),
            HttpLimits.forThisMachine(),
            Optional.empty(),
            List.of("shop.example"),
            false);
    HttpHeaders headers = new DefaultHttpHeaders().add("Host", host).add(header, value);
    var request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/", headers);
    Refusal refusal =
        catchThrowableOfType(
            Refusal.class,
            () ->
                new TokenlessAccess(settings)
                    .check(
                        accessLevel,
                        request,
                        new InetSocketAddress(client, 1),
                        settings.address()));

    assertThat(refusal == null).isEqualTo(isAllowed);
  }
}
