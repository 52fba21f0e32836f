package baton;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EffectIdsTest {
  @Test
  void keysThatCannotBeSignedAsTheyAreGetDistinctDigests() {
    assertThat(
            Stream.of("a.1700000000.{}", "a \uD800", "a \uD801", "a ?").map(EffectIds::keyAsSent))
        .doesNotHaveDuplicates()
        .allMatch(key -> key.matches("[0-9a-f]{64}"));
  }
}
