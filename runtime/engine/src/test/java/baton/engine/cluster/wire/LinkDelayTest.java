package baton.engine.cluster.wire;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinkDelayTest {
  @ParameterizedTest
  @CsvSource({"0, 0", "90000000, 100", "-90000000, -100"})
  void onlyALateMessageIsLateWhateverTheClocksDo(long offsetMillis, long driftPerMillion) {
    LinkDelay delay = new LinkDelay();
    long hourMillis = 3_600_000;
    for (long sentAt = 0; sentAt <= hourMillis; sentAt += 1_000) {
      long arrivedAt = sentAt + offsetMillis + sentAt * driftPerMillion / 1_000_000;
      long extraMillis = sentAt == hourMillis ? 600 : 0;
      assertThat(delay.millisOf(sentAt, arrivedAt + extraMillis))
          .isBetween(extraMillis - 2, extraMillis + 2);
    }
  }
}
