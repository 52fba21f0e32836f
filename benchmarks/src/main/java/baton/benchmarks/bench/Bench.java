package baton.benchmarks.bench;

import baton.benchmarks.bench.LoadSchedule.Stage;
import baton.benchmarks.cluster.BatonCommand;
import baton.benchmarks.cluster.HttpGets;
import baton.benchmarks.cluster.Metrics;
import baton.benchmarks.cluster.TargetCluster;
import baton.benchmarks.drive.Driver;
import baton.benchmarks.report.BenchReport;
import baton.benchmarks.report.BenchSettings;
import baton.benchmarks.report.Hardware;
import baton.benchmarks.report.MeasuredRun;
import baton.benchmarks.report.RunSamples;
import baton.benchmarks.report.TextReport;
import baton.benchmarks.report.Usage;
import baton.workloads.AuditSums;
import baton.workloads.Auditor;
import baton.workloads.SetupPhase;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** One benchmark from start to finish, on a cluster that already runs the application. */
final class Bench {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  /** The JIT has settled when no worker compiles for more than this part of the time. */
  private static final double SETTLED_COMPILING_SHARE = 0.05;

  private final LoadSchedule schedule;
  private final BenchSettings settings;
  private final TargetCluster cluster;
  private final List<URI> urls;
  private final ProgressListener progress;
  private final Auditor auditor;
  private final List<Stage> sent = new ArrayList<>();
  private final List<String> faultyAnswers = new ArrayList<>();
  private Driver viewDriver;

  Bench(LoadSchedule schedule, TargetCluster cluster, ProgressListener progress)
      throws IOException {
    this.schedule = schedule;
    this.cluster = cluster;
    this.progress = progress;
    settings = schedule.settings();
    urls = cluster.urls();
    auditor = schedule.workload().newAuditor(schedule.share());
  }

  static int usualThreads() {
    return Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);
  }

  BenchReport run() throws IOException, InterruptedException {
    HttpGets.awaitReady(urls, START_TIMEOUT);
    try (Driver driver = newDriver();
        Driver forViews = newDriver()) {
      viewDriver = forViews;
      SetupCalls setupCalls = new SetupCalls(driver, urls, schedule, progress);
      double loadSeconds = load(setupCalls);
      warmUp(driver);
      List<MeasuredRun> runs = new ArrayList<>();
      for (Stage stage : schedule.runs()) {
        if (faultyAnswers.isEmpty()) {
          schedule.warmUpsBefore(runs.size()).forEach(each -> finish(start(driver, each)));
        }
        setupCalls.meetOtherShares("run" + runs.size());
        if (faultyAnswers.isEmpty()) {
          runs.add(measure(driver, stage, settings.faultOfRun(runs.size()).map(BenchFault::parse)));
        }
      }
      setupCalls.meetOtherShares("audit");
      AuditSums books = faultyAnswers.isEmpty() ? audit(setupCalls) : new AuditSums();
      return new BenchReport(
          settings,
          List.of(schedule.share().index()),
          urls.size(),
          Hardware.here(),
          loadSeconds,
          runs,
          books.entries(),
          faultyAnswers);
    }
  }

  private Driver newDriver() {
    return new Driver(urls, settings.driver().threads(), settings.driver().usesHttp2());
  }

  private double load(SetupCalls setupCalls) throws InterruptedException {
    long start = System.nanoTime();
    for (SetupPhase phase : schedule.workload().setup()) {
      setupCalls.load(phase);
      setupCalls.meetOtherShares(phase.name());
    }
    double seconds = (System.nanoTime() - start) / 1e9;
    progress.note("Loaded in %.1f s.".formatted(seconds));
    return seconds;
  }

  private void warmUp(Driver driver) {
    for (Stage stage : schedule.warmUps()) {
      Metrics before = Metrics.scrape(urls);
      RunSamples samples = finish(start(driver, stage));
      double compiling =
          Metrics.scrape(urls).since(before).max("jvm_compilation_seconds_total") / stage.seconds();
      progress.note(
          "Warming up at %,d/s: p99 %s, JIT busy %.0f%%."
              .formatted(stage.rate(), TextReport.latency(samples.p99Millis()), 100 * compiling));
      // Shares cannot tell how far the others went, so they all go to the end.
      boolean settled =
          compiling > 0 && compiling < SETTLED_COMPILING_SHARE && settings.shares() == 1;
      if ((settled && sent.size() > 1) || !faultyAnswers.isEmpty()) {
        return;
      }
    }
  }

  private MeasuredRun measure(Driver driver, Stage stage, Optional<BenchFault> fault)
      throws IOException, InterruptedException {
    BenchFaultInjector injector =
        new BenchFaultInjector(
            cluster, BatonCommand.example(schedule.workload().application()), progress);
    if (fault.isPresent()) {
      injector.prepare(fault.get());
    }
    OpenLoopLoad traffic = start(driver, stage);
    long startMillis =
        System.currentTimeMillis() + (traffic.zeroNanos() - System.nanoTime()) / 1_000_000;
    sleepUntil(traffic, 0);
    UsageMeter meter = new UsageMeter(cluster, schedule.share().index() == 0);
    Double faultSecond = null;
    try {
      for (int second = 0; second < stage.seconds(); second++) {
        if (fault.isPresent() && fault.get().second() == second) {
          String hottestKey = schedule.workload().hottestKey(traffic.currentIndex());
          long struckNanos = injector.strike(fault.get(), hottestKey);
          faultSecond = (struckNanos - traffic.zeroNanos()) / 1e9;
        }
        sleepUntil(traffic, second + 1);
        meter.sample();
        progress.second(second, stage.rate(), traffic.second(second));
      }
      Usage usage = meter.stop();
      MeasuredRun run =
          new MeasuredRun(stage.rate(), startMillis, faultSecond, finish(traffic), usage);
      injector.mend();
      return run;
    } finally {
      injector.thaw();
    }
  }

  private OpenLoopLoad start(Driver driver, Stage stage) {
    sent.add(stage);
    return new OpenLoopLoad(driver, viewDriver, schedule, stage, auditor);
  }

  private RunSamples finish(OpenLoopLoad traffic) {
    RunSamples samples = traffic.finish();
    faultyAnswers.addAll(traffic.problems());
    return samples;
  }

  private AuditSums audit(SetupCalls setupCalls) throws InterruptedException {
    AuditSums books = new AuditSums();
    LongStream indexes = sent.stream().flatMapToLong(Stage::indexes);
    long start = System.nanoTime();
    faultyAnswers.addAll(setupCalls.read(auditor.audit(books, indexes)));
    progress.note("Audited in %.1f s.".formatted((System.nanoTime() - start) / 1e9));
    return books;
  }

  private static void sleepUntil(OpenLoopLoad traffic, int second) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(
        traffic.zeroNanos() + TimeUnit.SECONDS.toNanos(second) - System.nanoTime());
  }
}
