package baton.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The parser's limits apply to each entry of a batch, as they would to that call alone. */
class BatchLimitsTest extends ServerFixture {
  static Stream<String> unreadableValues() {
    return Stream.of(
        "{\"half an emoji \\ud83c\":1}",
        "{\"" + "k".repeat(60_000) + "\":1}",
        "9".repeat(10_001),
        nested(300),
        nested(200_000));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("unreadableValues")
  void anEntryThatTheParserRefusesIsRejectedAlone(String value) throws IOException {
    assertThat(batchAround(value).json())
        .map(reply -> reply.path("result").asText(reply.path("status").asText()))
        .containsExactly("é]\"\\", "rejected", "é]\"\\");
  }

  @Test
  void theBatchsOwnLevelsDoNotCount() throws IOException {
    assertThat(batchAround(nested(255)).json().at("/1/status").asText()).isEqualTo("aborted");
  }

  private static String nested(int levels) {
    return "[".repeat(levels) + "]".repeat(levels);
  }

  private RawClient.Answer batchAround(String value) throws IOException {
    String batch =
        """
        [{"id":"a","class":"Echo","method":"say","args":["é]\\"\\\\"]},
         {"id":"b","class":"Echo","method":"fail","args":[%s]},
         {"id":"c","class":"Echo","method":"say","args":["é]\\"\\\\"]}]
        """;
    return connect().ask(RawClient.post("/v1/batch", batch.formatted(value)));
  }
}
