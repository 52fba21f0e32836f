package baton.conformance;

import baton.compiler.application.ApplicationReader;
import baton.conformance.corpus.Corpus;
import baton.conformance.corpus.CorpusApplication;
import baton.conformance.corpus.Expectation;
import baton.conformance.corpus.SourceApplication;
import baton.conformance.corpus.TestRequest;
import baton.conformance.differ.ComparisonReport;
import baton.conformance.differ.DifferCampaign;
import baton.conformance.differ.LimitCoverage;
import baton.conformance.processes.ProcessComparison;
import baton.conformance.random.IndexPrograms;
import baton.conformance.random.RandomPrograms;
import baton.conformance.random.RunPrograms;
import baton.conformance.random.SharingPrograms;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Gatherers;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "differ",
    showDefaultValues = true,
    description =
        "Compares compiled with uncompiled runs, on the construct suite or on random programs.")
final class DifferCommand implements Callable<Integer> {
  private static final int PROGRAMS_PER_JAVAC_RUN = 25;

  /** Anyone's application, in place of the suite. */
  private static final class Own {
    @Option(
        names = "--app",
        paramLabel = "APP",
        required = true,
        description = "Sources, classes or a jar.")
    Path application;

    @Option(
        names = "--requests",
        paramLabel = "FILE",
        required = true,
        description = "One on each line, as in: Wallet/w1.pay [\"w2\", 5]")
    Path requests;

    CorpusApplication application(Expectation expectation) throws IOException {
      List<TestRequest> trials =
          CallsFile.read(requests).stream()
              .map(call -> new TestRequest(call, expectation))
              .toList();
      return new CorpusApplication(
          new SourceApplication(application.toString(), Map.of(), trials, false),
          ApplicationReader.read(application).classPath());
    }
  }

  @Parameters(
      paramLabel = "CASE",
      description = "Runs only the suite's cases whose names contain one of these.")
  private List<String> cases = List.of();

  @Option(
      names = "--programs",
      description = "Runs this many random programs instead of the suite.")
  private int programs;

  @Option(
      names = "--sharing",
      description =
          "Makes the random programs share mutable objects against the rules. With --app, says that"
              + " it does, so a request may abort as unsupported.")
  private boolean sharing;

  @Option(names = "--runs", description = "Makes the random programs' entities runs, which wait.")
  private boolean runs;

  @Option(names = "--indexes", description = "Makes the random programs use indexes.")
  private boolean indexes;

  @Option(
      names = "--processes",
      description =
          "Compares first runs, at owners and hosts, with replays in another process instead.")
  private boolean processes;

  @Option(names = "--seed", description = "The seed of the first program. The others follow on.")
  private long seed = 1;

  @Option(names = "--threads", description = "How many applications run at once.")
  private int threads = Math.min(4, Runtime.getRuntime().availableProcessors());

  @Option(
      names = {"--timeout", "--patience"},
      paramLabel = "SECONDS",
      description = "When to give up on one application.")
  private int timeoutSeconds = 120;

  @Option(
      names = "--save",
      paramLabel = "DIR",
      description = "Writes each application's sources and requests there.")
  private Path saveFolder;

  @ArgGroup(exclusive = false)
  private Own own;

  private int applications;
  private int differing;
  private long replyCount;
  private ComparisonReport.Counts counts = ComparisonReport.Counts.NONE;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    long startNanos = System.nanoTime();
    List<Future<?>> jobs = new ArrayList<>();
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      if (own != null) {
        compareAll(List.of(own.application(sharing ? Expectation.SHARES : Expectation.AGREES)));
      } else if (programs == 0) {
        List<CorpusApplication> suite = SourceApplication.compileTogether(chosenCases());
        for (List<CorpusApplication> some :
            suite.stream()
                .gather(Gatherers.windowFixed(processes ? PROGRAMS_PER_JAVAC_RUN : 1))
                .toList()) {
          jobs.add(pool.submit(() -> compareAll(some)));
        }
      }
      for (int done = 0; done < programs; done += PROGRAMS_PER_JAVAC_RUN) {
        long firstSeed = seed + done;
        int count = Math.min(PROGRAMS_PER_JAVAC_RUN, programs - done);
        jobs.add(pool.submit(() -> compareAll(generate(firstSeed, count))));
      }
      for (Future<?> job : jobs) {
        job.get();
      }
    }
    System.out.printf(
        "%,d of %,d applications differ, after %d s (%s)%n",
        differing,
        applications,
        Duration.ofNanos(System.nanoTime() - startNanos).toSeconds(),
        processes ? replyCount + " replies" : counts);
    return differing == 0 && applications > 0 ? 0 : 1;
  }

  private List<CorpusApplication> generate(long firstSeed, int count) {
    if (runs) {
      return RunPrograms.generate(firstSeed, count);
    } else if (indexes) {
      return IndexPrograms.generate(firstSeed, count);
    }
    return sharing
        ? SharingPrograms.generate(firstSeed, count)
        : RandomPrograms.generate(firstSeed, count);
  }

  private List<SourceApplication> chosenCases() {
    return Corpus.sources().stream()
        .filter(source -> cases.isEmpty() || cases.stream().anyMatch(source.name()::contains))
        .toList();
  }

  private void compareAll(List<CorpusApplication> some) {
    if (saveFolder != null) {
      some.forEach(application -> save(application.source()));
    }
    if (processes) {
      ProcessComparison comparison = new ProcessComparison(seed);
      some.forEach(comparison::add);
      print(some.size(), comparison.replyCount(), comparison.differences());
    } else {
      some.forEach(this::compare);
    }
  }

  private synchronized void print(int applicationCount, long replies, List<String> differences) {
    applications += applicationCount;
    replyCount += replies;
    differing += (int) differences.stream().map(line -> line.split(": ", 2)[0]).distinct().count();
    differences.forEach(difference -> System.out.println("DIFFERS " + difference));
  }

  private void compare(CorpusApplication application) {
    print(DifferCampaign.run(application, LimitCoverage.FULL, Duration.ofSeconds(timeoutSeconds)));
  }

  private synchronized void print(ComparisonReport report) {
    applications++;
    counts = counts.plus(report.counts());
    differing += report.differences().isEmpty() ? 0 : 1;
    report
        .differences()
        .forEach(difference -> System.out.println("DIFFERS " + report.name() + " " + difference));
    if (applications % 1_000 == 0) {
      System.out.printf("%,d so far%n", applications);
    }
  }

  private void save(SourceApplication draft) {
    try {
      for (Map.Entry<String, String> source : draft.sources().entrySet()) {
        Path file = saveFolder.resolve(source.getKey());
        Files.createDirectories(file.getParent());
        Files.writeString(file, source.getValue());
        Files.write(
            file.resolveSibling("requests.txt"),
            draft.requests().stream().map(TestRequest::call).map(Object::toString).toList());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
