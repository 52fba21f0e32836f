package baton.server.effects;

import static org.assertj.core.api.Assertions.assertThat;

import baton.Http;
import baton.HttpText;
import java.net.URI;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutgoingRequestTest {
  @ParameterizedTest
  @CsvSource({
    "https://pay.test, @other.test, https://pay.test/%40other.test?a=1",
    "https://pay.test/, //other.test, https://pay.test/%2F%2Fother.test?a=1",
    "https://pay.test:8/v1/?k=2#f, ../x, https://pay.test:8/v1/..%2Fx?k=2&a=1"
  })
  void aPathGoesBeneathTheReceiversUrl(String base, String segment, String expected) {
    assertThat(beneath(base, Http.get(segment).query("a", 1)).url()).hasToString(expected);
  }

  @Test
  void withNoPathItGoesToThatUrlItself() {
    assertThat(beneath("https://pay.test/v1/", Http.patch().header("A", "").header("B", "c: d")))
        .isEqualTo(
            new OutgoingRequest(
                "PATCH", URI.create("https://pay.test/v1/"), Map.of("A", "", "B", "c: d"), ""));
  }

  private static OutgoingRequest beneath(String base, Http request) {
    return OutgoingRequest.beneath(URI.create(base), HttpText.of(request.parts()));
  }
}
