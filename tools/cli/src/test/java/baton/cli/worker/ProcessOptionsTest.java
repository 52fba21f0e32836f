package baton.cli.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProcessOptionsTest {
  @ParameterizedTest
  @CsvSource({"2, 8, 1", "7, 32, 1", "32, 128, 8", "96, 384, 24", "96, 16, 8", "8, 1, 1"})
  void autoGivesAWorkerFourCoresAndAtLeastTwoGigabytes(int cores, long gigabytes, int count) {
    assertThat(ProcessOptions.countFor(cores, gigabytes << 30)).isEqualTo(count);
  }
}
