package baton.benchmarks.bench;

import baton.benchmarks.bench.LoadSchedule.Stage;
import baton.benchmarks.bench.OpenLoopLoad.Drivers;
import baton.benchmarks.cluster.HttpGets;
import baton.benchmarks.cluster.Metrics;
import baton.benchmarks.cluster.TargetCluster;
import baton.benchmarks.drive.Driver;
import baton.benchmarks.drive.Protocol;
import baton.benchmarks.report.BenchReport;
import baton.benchmarks.report.BenchSettings;
import baton.benchmarks.report.BenchSettings.Opening;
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
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** One benchmark from start to finish, on a cluster that already runs the application. */
final class Bench {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final int WORKERS_FOR_ONE_AWAY = 25;

  /** The JIT has settled when no worker compiles for more than this part of the time. */
  private static final double SETTLED_COMPILING_SHARE = 0.05;

  private final LoadSchedule schedule;
  private final BenchSettings settings;
  private final TargetCluster cluster;
  private final Redeployment redeployment;
  private final List<URI> urls;
  private final ProgressListener progress;
  private final Auditor auditor;
  private final List<Stage> sent = new ArrayList<>();
  private final List<String> faultyAnswers = new ArrayList<>();

  Bench(
      LoadSchedule schedule,
      TargetCluster cluster,
      Redeployment redeployment,
      ProgressListener progress)
      throws IOException {
    this.schedule = schedule;
    this.cluster = cluster;
    this.redeployment = redeployment;
    this.progress = progress;
    settings = schedule.settings();
    urls = cluster.urls();
    auditor = schedule.workload().newAuditor(schedule.share());
  }

  static int usualThreads() {
    return Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);
  }

  BenchReport run() throws IOException, InterruptedException {
    // Among many machines, one or two are often away for being slow.
    HttpGets.awaitReady(urls, urls.size() / WORKERS_FOR_ONE_AWAY, START_TIMEOUT);
    long readyNanos = System.nanoTime();
    // An opening has drivers of its own, so that it finds no connection open.
    try (Drivers early = newDrivers();
        Drivers forOpening = newDrivers()) {
      SetupCalls setupCalls = new SetupCalls(early.requests(), urls, schedule, progress);
      double loadSeconds = load(setupCalls);
      warmUp(early);
      Drivers drivers = early;
      Double openedAfterSeconds = null;
      if (settings.opening() != null && faultyAnswers.isEmpty()) {
        openedAfterSeconds = awaitOpening(setupCalls, readyNanos);
        drivers = forOpening;
      }
      List<MeasuredRun> runs = measureAll(drivers, setupCalls);
      setupCalls.meetOtherShares("audit");
      AuditSums books = faultyAnswers.isEmpty() ? audit(setupCalls) : new AuditSums();
      return new BenchReport(
          settings,
          List.of(schedule.share().index()),
          urls.size(),
          Hardware.here(),
          loadSeconds,
          openedAfterSeconds,
          runs,
          books.entries(),
          faultyAnswers);
    }
  }

  private Drivers newDrivers() {
    return new Drivers(newDriver(), newDriver(), newDriver());
  }

  private Driver newDriver() {
    return new Driver(
        urls,
        settings.driver().threads(),
        new Protocol(settings.driver().usesHttp2(), settings.driver().streams()));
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

  private void warmUp(Drivers drivers) {
    for (Stage stage : schedule.warmUps()) {
      Metrics before = Metrics.scrape(urls);
      RunSamples samples = finish(start(drivers, stage));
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

  /** Returns how long ago the cluster was started or deployed to. Loading counts as idle time. */
  private double awaitOpening(SetupCalls setupCalls, long readyNanos)
      throws IOException, InterruptedException {
    Opening opening = settings.opening();
    long sinceNanos = readyNanos;
    if (opening.after() == Opening.After.DEPLOY) {
      setupCalls.meetOtherShares("deploy");
      if (schedule.share().index() == 0) {
        redeployment.deployTo(urls.getFirst());
        progress.note("Deployed.");
      }
      setupCalls.meetOtherShares("deployed");
      sinceNanos = System.nanoTime();
    }
    long stepNanos = sinceNanos + TimeUnit.SECONDS.toNanos(opening.idleSeconds());
    progress.note(
        "The sale opens in %.0f s.".formatted(Math.max(0, stepNanos - System.nanoTime()) / 1e9));
    setupCalls.idleUntil(stepNanos);
    setupCalls.meetOtherShares("opening");
    return (System.nanoTime() - sinceNanos) / 1e9;
  }

  private List<MeasuredRun> measureAll(Drivers drivers, SetupCalls setupCalls)
      throws IOException, InterruptedException {
    List<MeasuredRun> runs = new ArrayList<>();
    for (int number = 0; number < schedule.runs().size(); number++) {
      if (faultyAnswers.isEmpty()) {
        schedule.warmUpsBefore(number).forEach(each -> finish(start(drivers, each)));
      }
      setupCalls.meetOtherShares("run" + number);
      if (faultyAnswers.isEmpty()) {
        runs.add(measure(drivers, schedule.runs().get(number), settings.seed() + number));
      }
    }
    return runs;
  }

  private MeasuredRun measure(Drivers drivers, Stage stage, long faultSeed)
      throws IOException, InterruptedException {
    if (stage.fault().isEmpty()) {
      return watch(drivers, stage, null);
    }
    BenchFaultInjector injector =
        new BenchFaultInjector(stage.fault().get(), cluster, redeployment, faultSeed, progress);
    injector.prepare();
    MeasuredRun run;
    try {
      run = watch(drivers, stage, injector);
    } finally {
      injector.thaw();
    }
    injector.mend();
    return run;
  }

  /** The injector is null if the stage has no fault. */
  private MeasuredRun watch(Drivers drivers, Stage stage, BenchFaultInjector injector)
      throws IOException, InterruptedException {
    // A worker's first page of metrics is slow to make, and must not fall into a step.
    boolean isStep = stage.leadInSeconds() == 0;
    UsageMeter meter = isStep ? newMeter() : null;
    OpenLoopLoad traffic = start(drivers, stage);
    sleepUntil(traffic, 0);
    meter = isStep ? meter : newMeter();
    for (int second = 0; second < stage.seconds(); second++) {
      if (injector != null && injector.isDueAt(second)) {
        injector.strike(schedule.workload().hottestKey(traffic.currentIndex()));
      }
      sleepUntil(traffic, second + 1);
      meter.sample();
      progress.second(second, stage.rate(), traffic.second(second));
    }
    Usage usage = meter.stop();
    RunSamples samples = finish(traffic);
    return new MeasuredRun(
        stage.rate(),
        traffic.zeroEpochMillis(),
        injector == null ? null : injector.span(traffic.zeroNanos(), stage.seconds()),
        samples,
        usage);
  }

  private UsageMeter newMeter() throws IOException {
    return new UsageMeter(cluster, schedule.share().index() == 0);
  }

  private OpenLoopLoad start(Drivers drivers, Stage stage) {
    sent.add(stage);
    return new OpenLoopLoad(drivers, schedule, stage, auditor);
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
