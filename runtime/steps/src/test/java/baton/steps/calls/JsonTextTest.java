package baton.steps.calls;

import static org.assertj.core.api.Assertions.assertThat;

import baton.Workflow;
import baton.abi.FromJson;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JsonTextTest {
  @FromJson
  public interface Depot {
    @Workflow
    static int count(Map<String, Integer> bins) {
      return bins.size();
    }

    @Workflow
    static List<Object> report() {
      return List.of();
    }
  }

  @Test
  void classesThatDoNotFitCrowdOutNoOtherDetail() {
    List<Object> result = new ArrayList<>(Collections.nCopies(100, 'c'));
    result.add(Date.from(Instant.ofEpochMilli(5)));
    Endpoint report = Catalogue.of(List.of(Depot.class), List.of()).workflows().getLast();

    assertThat(earlierDetailsIn(report.resultJson(result, 1_000)))
        .endsWith("\"details\":{\"/100\":\"5\"}");
  }

  @Test
  void manyPartsOfOneClassShareADetail() {
    Endpoint report = Catalogue.of(List.of(Depot.class), List.of()).workflows().getLast();

    assertThat(earlierDetailsIn(report.resultJson(Collections.nCopies(100, 1L), 1_000)))
        .containsOnlyOnce("Long");
  }

  private static String earlierDetailsIn(byte[] body) {
    return ResultDetails.withoutDescription(new String(body, StandardCharsets.UTF_8));
  }

  @Test
  void anAnswerKeepsHalfOfASurrogatePair() {
    assertThat(ResponseReader.answerIn(null, 200, "\"ab\\ud83d\"")).isEqualTo("\"ab\\ud83d\"");
  }

  /** Keys with a long common beginning overflow Jackson's table of names. */
  @Test
  void aMapIsReadAlikeWhateverWasReadBefore() {
    Catalogue catalogue = Catalogue.of(List.of(Depot.class), List.of());
    for (int depot = 0; depot < 200; depot++) {
      String member = "\"warehouse-%06d/%%03d-%%03d-%%03d\":1".formatted(depot);
      String json =
          IntStream.range(0, 3_000)
              .mapToObj(i -> member.formatted(i / 400 + 1, i / 20 % 20 + 1, i % 20 + 1))
              .collect(Collectors.joining(",", "[{", "}]"));

      assertThat(catalogue.encode("Depot", null, "count", json))
          .isEqualTo(catalogue.encode("Depot", null, "count", json));
    }
  }
}
