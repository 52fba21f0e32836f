package baton.server.effects;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.port.EffectReceivers.Accepted;
import baton.engine.cluster.port.EffectReceivers.Allowance;
import baton.engine.cluster.port.EffectReceivers.Failed;
import baton.engine.cluster.port.EffectReceivers.Response;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReceiverResponsesTest {
  private static final Destination PROVIDER =
      new Destination(
          URI.create("http://127.0.0.1/pay?code=hidden-in-url"),
          Map.of("Authorization", "Bearer sk_live_0123456789/abcdefghij", "Version", "2"),
          true,
          Set.of(402),
          Allowance.UNLIMITED);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          429 | 60                            | 60000    | true
          503 | Sun, 06 Nov 1994 08:50:07 GMT | 30000    | true
          503 | Sun, 06 Nov 1994 08:00:00 GMT | 0        | false
          429 | 99999999999999999999999       | 86400000 | true
          429 | soon                          | 0        | false
          500 | 1.5                           | 1500     | false
          410 | ''                            | 300000   | false
          """)
  void aReceiverSaysHowLongToWait(int status, String value, long millis, boolean isOverloaded) {
    var headers = Map.of("Retry-After", value, "Date", "Sun, 06 Nov 1994 08:49:37 GMT");
    assertThat((Failed) read(status, headers))
        .extracting(Failed::retryAfterMillis, Failed::isOverloaded)
        .containsExactly(millis, isOverloaded);
  }

  @Test
  void aNamedStatusIsAnAnswerAndARedirectShowsWhereItLeads() {
    assertThat(read(402, Map.of())).isEqualTo(new Accepted(402, "body"));
    assertThat(((Failed) read(307, Map.of("Location", "/pay/"))).reason()).contains("at /pay/");
  }

  @Test
  void anEchoedSecretIsHiddenEvenIfItIsCutOrEscaped() {
    String echo = "402: sk_live_0123456789\\/abcdefghij, sk_live_01… and hidden-in-url";
    assertThat(new Redactor(List.of(PROVIDER)).redact(echo))
        .isEqualTo("402: [secret]\\[secret], [secret]… and [secret]");
  }

  private static Response read(int status, Map<String, String> headers) {
    return ReceiverResponses.read(
        PROVIDER,
        status,
        name -> Optional.ofNullable(headers.get(name)),
        new ResponseText("body", null));
  }
}
