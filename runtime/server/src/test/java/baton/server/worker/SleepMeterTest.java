package baton.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SleepMeterTest {
  @TempDir private Path folder;
  private long wallMillis = 1_700_000_000_000L;

  @Test
  void onlyAJumpThatTheUptimeSharesIsSleep() throws IOException {
    Path uptime = Files.writeString(folder.resolve("uptime"), "100.00 730.25\n");
    SleepMeter meter = new SleepMeter(() -> 7, () -> wallMillis, uptime);

    wallMillis += 3_600_000;
    assertThat(meter.sleptMillis()).isZero();

    wallMillis += 60_000;
    Files.writeString(uptime, "160.00 730.25\n");
    assertThat(meter.sleptMillis()).isEqualTo(60_000);
  }

  @Test
  void withoutAnUptimeEveryJumpAheadIsSleep() {
    SleepMeter meter = new SleepMeter(() -> 7, () -> wallMillis, folder.resolve("missing"));

    wallMillis -= 5_000;
    assertThat(meter.sleptMillis()).isZero();

    wallMillis += 65_000;
    assertThat(meter.sleptMillis()).isEqualTo(60_000);
  }
}
