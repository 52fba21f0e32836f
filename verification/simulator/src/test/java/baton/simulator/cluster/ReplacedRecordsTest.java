package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.Submission;
import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.settings.Settings;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Under load, old disks take one stream back at a random moment, and other records fill it before
 * anybody looks. The cluster must report the loss, unless the log can still restore it.
 */
class ReplacedRecordsTest {
  private static final int WORKER_COUNT = 3;
  private static final int SEED_COUNT = 100;

  @Test
  void noClusterServesOnOverALogThatCouldNotRestoreIt() {
    long reportedCount =
        LongStream.range(0, SEED_COUNT).filter(seed -> new Run(seed).reportsALoss()).count();
    assertThat(reportedCount).isGreaterThan(SEED_COUNT / 2);
  }

  private static final class Run {
    private final long seed;
    private final EventLoop eventLoop;
    private final SimulatedCluster cluster;
    private int sentCount;

    Run(long seed) {
      this.seed = seed;
      eventLoop = new EventLoop(seed, null);
      Settings settings =
          Settings.DEFAULT
              .with("coldStartMillis", 0)
              .with("snapshotMillis", 200)
              .with("minBytesBetweenBases", eventLoop.chance(0.3) ? 65_536 : 1 << 28)
              .with("keepFeedSeconds", eventLoop.chance(0.3) ? 60 : 0)
              .with("maxManifestInputBytes", eventLoop.chance(0.5) ? 0 : 4_096);
      cluster =
          new SimulatedCluster(
              eventLoop, settings, new SimulatedReleases(List.of(new RelayProgram(0, 0))));
    }

    boolean reportsALoss() {
      for (int i = 0; i < WORKER_COUNT; i++) {
        cluster.addMachine().start();
      }
      assertThat(eventLoop.runUntil(cluster::isWhole, 20 * SECOND)).isTrue();
      load(eventLoop.span(SECOND, 2 * SECOND));
      int stream =
          eventLoop.chance(0.25) ? Streams.CATALOG : Streams.state(eventLoop.random.nextInt());
      cluster.log.replaceLastRecords(stream, 1 + eventLoop.random.nextInt(3));
      try {
        if (eventLoop.chance(0.5)) {
          SimulatedMachine restarted = cluster.machines.get(eventLoop.random.nextInt(WORKER_COUNT));
          restarted.stop();
          restarted.start();
        }
        load(3 * SECOND);
        eventLoop.runFor(10 * SECOND);
      } catch (FatalException loss) {
        assertThat(loss).as("seed %d", seed).hasMessageContaining("stream %d had reached", stream);
        return true;
      }
      cluster.machines.forEach(SimulatedMachine::stop);
      cluster.addMachine().start();
      assertThat(eventLoop.runUntil(cluster::isWhole, 30 * SECOND))
          .as("seed %d is restored from the log", seed)
          .isTrue();
      return false;
    }

    private void load(long micros) {
      for (long end = eventLoop.now() + micros; eventLoop.now() < end; sentCount++) {
        byte[] message = RelayProgram.message(sentCount, List.of("post-" + sentCount % 30));
        Submission call = new Submission.Call("call-" + sentCount, message);
        cluster
            .machines
            .get(sentCount % WORKER_COUNT)
            .process()
            .ifPresent(process -> process.post(worker -> worker.submit(0, List.of(call), _ -> {})));
        eventLoop.runFor(eventLoop.span(MILLI, 60 * MILLI));
      }
    }
  }
}
