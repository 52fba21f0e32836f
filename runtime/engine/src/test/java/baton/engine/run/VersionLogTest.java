package baton.engine.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VersionLogTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 1_000, 20_000, 1 << 20})
  void itHasEveryVersionFromWhereItSaysSo(long maxBytes) {
    SplittableRandom random = new SplittableRandom(maxBytes);
    VersionLog log = new VersionLog(maxBytes);
    List<Long> added = new ArrayList<>();
    for (int i = 0; i < 2_000; i++) {
      long position = Math.max(0, i - random.nextInt(50));
      log.add(0, "ключ-" + position, position, i / 300, new byte[1 << random.nextInt(13)]);
      added.add(position);

      if (i % 37 == 0) {
        long from = log.keptFrom();
        assertThat(positionsIn(log, from))
            .isEqualTo(added.stream().filter(each -> each >= from).toList());
      }
    }
  }

  @Test
  void itKeepsTwoEpochs() {
    VersionLog log = new VersionLog(1L << 30);
    for (int position = 0; position < 5_000; position++) {
      log.add(0, "ключ-" + position, position, position / 1_000, new byte[1_000]);
    }

    assertThat(log.keptFrom()).isBetween(2_900L, 3_000L);
  }

  private static List<Long> positionsIn(VersionLog log, long from) {
    List<Long> positions = new ArrayList<>();
    log.forEachFrom(
        from,
        (_, key, position, _) -> {
          assertThat(key).isEqualTo("ключ-" + position);
          positions.add(position);
        });
    return positions;
  }
}
