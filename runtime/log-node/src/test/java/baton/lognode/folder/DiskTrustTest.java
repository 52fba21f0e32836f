package baton.lognode.folder;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskTrustTest {
  private static final Instant NOW = Instant.parse("2030-01-01T00:00:00Z");

  @TempDir Path folder;

  @Test
  void onlyTheNextStartTrustsTheDisk() throws IOException {
    DiskTrust trust = new DiskTrust(folder);
    assertThat(trust.take(NOW)).isFalse();

    trust.give(NOW);
    assertThat(trust.take(NOW.plusSeconds(60))).isTrue();
    assertThat(trust.take(NOW.plusSeconds(61))).isFalse();
  }

  @Test
  void aStartThatComesADayLaterDoesNot() throws IOException {
    new DiskTrust(folder).give(NOW);

    assertThat(new DiskTrust(folder).take(NOW.plus(Duration.ofDays(1)))).isFalse();
    assertThat(folder).isEmptyDirectory();
  }
}
