package baton.benchmarks.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class NoiseTest {
  @Test
  void stopsLast20To200MillisAndFillAThirdOfTheTime() {
    SplittableRandom random = new SplittableRandom(7);
    List<Noise.Stop> stops = Stream.generate(() -> Noise.Stop.draw(random)).limit(10_000).toList();
    double stopped = stops.stream().mapToLong(stop -> stop.length().toNanos()).sum();
    double running = stops.stream().mapToLong(stop -> stop.after().toNanos()).sum();

    assertThat(stops)
        .allSatisfy(
            stop ->
                assertThat(stop.length()).isBetween(Duration.ofMillis(20), Duration.ofMillis(200)));
    assertThat(stopped / (stopped + running)).isCloseTo(1 / 3.0, within(0.01));
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  @Timeout(60)
  void aProcessIsStoppedAndGoesOnWhenTheNoiseEnds() throws Exception {
    Process victim = new ProcessBuilder("sleep", "600").start();
    try {
      Noise noise = new Noise(victim.pid(), new SplittableRandom(7));
      for (boolean stopped : new boolean[] {true, false, true}) {
        while (isStopped(victim) != stopped) {
          Thread.sleep(1);
        }
      }

      assertThat(noise.end()).isBetween(0.0, 1.0);
      assertThat(isStopped(victim)).isFalse();
    } finally {
      victim.destroyForcibly();
    }
  }

  private static boolean isStopped(Process process) throws IOException {
    return Files.readString(Path.of("/proc/" + process.pid() + "/stat")).contains(") T ");
  }
}
