package baton.lognode;

import static org.assertj.core.api.Assertions.assertThat;

import baton.server.kafka.Topic;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class StarvedNodeTest {
  private static final long MILLI = 1_000_000;

  private final Starvation starvation = new Starvation();

  @Test
  void onePauseCountsForNothingHoweverLong() {
    for (int tick = 0; tick < 100; tick++) {
      assertThat(starvation.tick(tick < 50 ? 0 : 60_000 * MILLI)).isZero();
    }
  }

  @Test
  void pausesCountOnceTheyHaveComeInThreeSecondsInARow() {
    for (int tick = 1; tick <= 10; tick++) {
      assertThat(starvation.tick(tick * 60 * MILLI)).isZero();
    }
    for (int tick = 11; tick < 15; tick++) {
      assertThat(starvation.tick(tick * 60 * MILLI)).isLessThan(300);
    }
    assertThat(starvation.tick(15 * 60 * MILLI)).isEqualTo(300);
  }

  /** No stop is as long as a write of a slow disk. */
  @Test
  @Tag("processes")
  @Timeout(300)
  void aNodeThatIsOftenStoppedStandsAsideAndComesBack(@TempDir Path folder) throws Exception {
    try (LogNodes nodes = new LogNodes(folder)) {
      nodes.startAll();
      Topic.prepare(nodes.settings());
      nodes.awaitReady(0, 1, 2);

      while (!nodes.output().contains("stands aside")) {
        nodes.signal(1, "STOP");
        Thread.sleep(60);
        nodes.signal(1, "CONT");
        Thread.sleep(40);
      }

      nodes.awaitOutput("takes part again");
      nodes.awaitInSync(0, 1, 2);
    }
  }
}
