package baton.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import baton.server.http.exchange.AccessLevel;
import baton.server.http.exchange.Refusal;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.net.InetSocketAddress;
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
          0.0.0.0,   10.0.0.9,  CALLERS,   10.0.0.2:80, Origin, http://evil.test,      false
          0.0.0.0,   10.0.0.9,  CALLERS,   evil.test,   Origin, http://evil.test,      false
          0.0.0.0,   10.0.0.9,  CALLERS,   evil.test,   User-Agent, Mozilla/5.0,       false
          0.0.0.0,   10.0.0.9,  OPERATORS, localhost,   X, y,                          false
          0.0.0.0,   127.0.0.1, OPERATORS, localhost,   X, y,                          true
          0.0.0.0,   127.0.0.1, OPERATORS, evil.test,   X, y,                          false
          0.0.0.0,   127.0.0.1, OPERATORS, localhost,   X-Forwarded-For, 10.0.0.9,     false
          127.0.0.1, 127.0.0.1, CALLERS,   [::1]:80,    X, y,                          true
          127.0.0.1, 127.0.0.1, CALLERS,   127.0.0.1.evil.test:80, X, y,               false
          """)
  void allowsOnlyWhatNoOtherSiteCouldHaveSent(
      String listener,
      String client,
      AccessLevel accessLevel,
      String host,
      String header,
      String value,
      boolean isAllowed) {
    TokenlessAccess access = new TokenlessAccess(new InetSocketAddress(listener, 80));
    HttpHeaders headers = new DefaultHttpHeaders().add("Host", host).add(header, value);
    Refusal refusal =
        catchThrowableOfType(
            Refusal.class,
            () -> access.check(accessLevel, headers, new InetSocketAddress(client, 1), () -> true));

    assertThat(refusal == null).isEqualTo(isAllowed);
  }
}
