package baton.benchmarks.bench;

import baton.benchmarks.cluster.BatonCommand;
import baton.benchmarks.cluster.DevServer;
import baton.benchmarks.cluster.FreePortFinder;
import baton.benchmarks.cluster.TargetCluster;
import baton.benchmarks.report.BenchSettings;
import baton.workloads.DriverShare;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.List;

/**
 * Has the JIT compile the driver before an opening, by a small benchmark of the same profile on a
 * {@code baton dev} that is then thrown away. The measured cluster sees none of it.
 */
final class DriverWarmUp {
  private static final double MAX_SCALE = 0.001;
  private static final int MAX_RATE = 100_000;

  /** One process may be unable to keep up, and must then be done with its backlog soon. */
  private static final int MAX_IN_FLIGHT = 5_000;

  private DriverWarmUp() {}

  static void run(BenchSettings measured, int seconds) throws IOException, InterruptedException {
    BenchSettings.Driver driver = measured.driver();
    BenchSettings small =
        new BenchSettings(
            measured.profile(),
            measured.seed() + 1,
            Math.min(measured.scale(), MAX_SCALE),
            measured.hotPercent(),
            List.of(Math.min(measured.rates().getFirst(), MAX_RATE)),
            List.of(seconds),
            0,
            measured.batchSize(),
            null,
            null,
            1,
            new BenchSettings.Driver(
                driver.threads(),
                Math.min(driver.inFlight(), MAX_IN_FLIGHT),
                driver.bulk(),
                0,
                driver.datesIds(),
                driver.usesHttp2(),
                driver.streams()));
    LoadSchedule schedule = new LoadSchedule(small, DriverShare.WHOLE);
    Path home = BatonCommand.home();
    Path app = BatonCommand.example(schedule.workload().application());
    ProgressListener silence = new ProgressListener.Lines(new PrintWriter(Writer.nullWriter()));
    try (TargetCluster scratch =
        DevServer.start(home, app, null, FreePortFinder.freeBlock(), List.of())) {
      List<String> problems =
          new Bench(schedule, scratch, new Redeployment(home, app), silence).run().problems();
      if (!problems.isEmpty()) {
        throw new IOException("The driver's warm-up failed: " + problems.getFirst());
      }
    }
  }
}
