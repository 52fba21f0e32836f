package baton.lognode;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Streams;
import baton.server.kafka.KafkaLog;
import baton.server.kafka.Topic;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("processes")
@Timeout(300)
@EnabledIfSystemProperty(named = "baton.long", matches = "true")
class SlowLogTest {
  /** Followers get records only every 2.5 s, which delays appends as slow disks would. */
  private static final String SLOW_REPLICATION =
      """
      replica.fetch.min.bytes=5000000
      replica.fetch.wait.max.ms=2500
      replica.lag.time.max.ms=60000
      replica.socket.timeout.ms=60000
      request.timeout.ms=60000
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void appendsComeToWaitForASlowLogAndAreNotSentAgain() throws Exception {
    try (LogNodes nodes = new LogNodes(folder)) {
      Path config = Files.writeString(folder.resolve("slow.properties"), SLOW_REPLICATION);
      nodes.flags.addAll(List.of("--kafka-config", config.toString()));
      nodes.startAll();
      Topic.prepare(nodes.settings());
      try (KafkaLog log = new KafkaLog(nodes.settings())) {
        int inARow = 0;
        long next = -1;
        List<Long> epochs = log.epochs();
        int electionCount = 0;
        for (int tries = 1; tries <= 30 && inARow < 2; tries++) {
          boolean isElecting = false;
          try {
            long offset = log.append(Streams.CONTROL, List.of(new byte[1]))[0];
            inARow = offset == next ? inARow + 1 : 0;
            next = offset + 1;
          } catch (LogUnavailable late) {
            inARow = 0;
            isElecting = late.getMessage().contains("have no leader");
          }
          // After a failover appends begin to learn anew, so only the tries since then count.
          List<Long> earlier = epochs;
          epochs = log.epochs();
          electionCount += epochs.equals(earlier) ? 0 : 1;
          assertThat(electionCount).as("failovers of a log that is only slow").isLessThan(10);
          if (isElecting || !epochs.equals(earlier)) {
            tries = 0;
          }
        }
        assertThat(inARow).as("appends in a row that landed only once").isEqualTo(2);
      }
    }
  }
}
