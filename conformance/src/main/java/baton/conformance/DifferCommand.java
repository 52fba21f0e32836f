package baton.conformance;

import baton.compiler.application.ApplicationReader;
import baton.conformance.corpus.Corpus;
import baton.conformance.corpus.Draft;
import baton.conformance.corpus.Expectation;
import baton.conformance.corpus.Subject;
import baton.conformance.corpus.Trial;
import baton.conformance.differ.Campaign;
import baton.conformance.differ.Effort;
import baton.conformance.differ.Report;
import baton.conformance.random.RandomPrograms;
import baton.conformance.random.SharingPrograms;
import baton.testkit.Call;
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

    Subject subject() throws IOException {
      List<Trial> trials =
          Files.readAllLines(requests).stream()
              .filter(line -> !line.isBlank())
              .map(line -> new Trial(Call.parse(line), Expectation.AGREES))
              .toList();
      return new Subject(
          new Draft(application.toString(), Map.of(), trials, false),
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
      description = "Makes the random programs share mutable objects against the rules.")
  private boolean sharing;

  @Option(names = "--seed", description = "The seed of the first program. The others follow on.")
  private long seed = 1;

  @Option(names = "--threads", description = "How many applications run at once.")
  private int threads = Math.min(4, Runtime.getRuntime().availableProcessors());

  @Option(
      names = "--patience",
      paramLabel = "SECONDS",
      description = "When to give up on one application.")
  private int patienceSeconds = 120;

  @Option(
      names = "--save",
      paramLabel = "DIR",
      description = "Writes each application's sources and requests there.")
  private Path saveFolder;

  @ArgGroup(exclusive = false)
  private Own own;

  private int applications;
  private int differing;
  private Report.Counts counts = Report.Counts.NONE;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    long startNanos = System.nanoTime();
    List<Future<?>> jobs = new ArrayList<>();
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      if (own != null) {
        compare(own.subject());
      } else if (programs == 0) {
        Draft.compileTogether(chosenCases())
            .forEach(subject -> jobs.add(pool.submit(() -> compare(subject))));
      }
      for (int done = 0; done < programs; done += PROGRAMS_PER_JAVAC_RUN) {
        long firstSeed = seed + done;
        int count = Math.min(PROGRAMS_PER_JAVAC_RUN, programs - done);
        jobs.add(pool.submit(() -> generate(firstSeed, count).forEach(this::compare)));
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
        counts);
    return differing == 0 && applications > 0 ? 0 : 1;
  }

  private List<Subject> generate(long firstSeed, int count) {
    return sharing
        ? SharingPrograms.generate(firstSeed, count)
        : RandomPrograms.generate(firstSeed, count);
  }

  private List<Draft> chosenCases() {
    return Corpus.drafts().stream()
        .filter(draft -> cases.isEmpty() || cases.stream().anyMatch(draft.name()::contains))
        .toList();
  }

  private void compare(Subject subject) {
    if (saveFolder != null) {
      save(subject.draft());
    }
    print(Campaign.run(subject, Effort.FULL, Duration.ofSeconds(patienceSeconds)));
  }

  private synchronized void print(Report report) {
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

  private void save(Draft draft) {
    try {
      for (Map.Entry<String, String> source : draft.sources().entrySet()) {
        Path file = saveFolder.resolve(source.getKey());
        Files.createDirectories(file.getParent());
        Files.writeString(file, source.getValue());
        Files.write(
            file.resolveSibling("requests.txt"),
            draft.trials().stream().map(Trial::call).map(Object::toString).toList());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
