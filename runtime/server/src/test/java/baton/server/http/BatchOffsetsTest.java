package baton.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchOffsetsTest extends ServerFixture {
  private static final List<String> OF_EACH_WIDTH = List.of("a", "é", "€", "🎟");

  @Test
  void argumentsThatPrecedeTheirWorkflowAreFoundAgainAmongCharactersOfEveryWidth()
      throws IOException {
    Random random = new Random(1);
    List<String> texts =
        IntStream.range(0, 5_000)
            .mapToObj(
                i ->
                    i
                        + random
                            .ints(random.nextInt(i % 500 == 0 ? 9_000 : 40), 0, 4)
                            .mapToObj(OF_EACH_WIDTH::get)
                            .collect(Collectors.joining()))
            .toList();
    String entry = "{\"args\":%s[\"%s\"]%1$s,\"id\":\"%d\",\"class\":\"Echo\",\"method\":\"say\"}";
    String batch =
        IntStream.range(0, texts.size())
            .mapToObj(i -> entry.formatted("\r\n ".repeat(i % 3), texts.get(i), i))
            .collect(Collectors.joining(",", "[", "]"));

    assertThat(connect().ask(RawClient.post("/v1/batch", batch)).json())
        .map(reply -> reply.path("result").asText())
        .isEqualTo(texts);
  }
}
