package baton.benchmarks.faults;

import baton.benchmarks.cluster.BatonCommand;
import baton.compiler.application.ApplicationReader;
import baton.testkit.PlainApplication;
import baton.workloads.WorkloadSize;
import baton.workloads.profiles.Profile;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The application under test and its history, which running and checking both need. */
final class ApplicationUnderTest {
  private static final int MAX_SHOWN = 10;

  @Parameters(
      arity = "0..1",
      paramLabel = "APP",
      description = "Your application (default: the profile's example).")
  Path app;

  @Option(
      names = "--profile",
      paramLabel = "NAME",
      description = "An example's workload, as in `baton bench` (default: stadium).")
  Profile profile = Profile.STADIUM;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "The record of requests and replies (default: run/history.ndjson).")
  Path history = Path.of("run", "history.ndjson");

  @Option(
      names = "--trust-limits",
      description = "Accept LimitExceeded and Unsupported, which the plain classes never give.")
  boolean trustsLimits;

  @Option(
      names = "--keep-replies-seconds",
      paramLabel = "N",
      description = "The cluster's keepRepliesSeconds. Without it, any 410 fails the check.")
  long keepRepliesSeconds;

  private PlainApplication plain;

  /** No profile sets a timer or sends an effect, though its example might. */
  boolean mayHaveWakesOrAnswers() {
    return app != null && plain().hasTimersOrEffects();
  }

  private PlainApplication plain() {
    if (plain == null) {
      plain = new PlainApplication(ApplicationReader.read(app()));
    }
    return plain;
  }

  Path app() {
    return app != null
        ? app
        : BatonCommand.example(profile.workload(WorkloadSize.of(0, 0.001, 1)).application());
  }

  /** Prints the verdict, and returns the exit status. */
  int check(PrintWriter console) throws IOException {
    History recorded = History.read(history);
    List<Observation> seen = recorded.replies();
    if (seen.isEmpty()) {
      throw new IOException(history + " is empty, so there is nothing to judge.");
    }
    List<Checker.Violation> violations =
        new Checker(plain().newTestkit(), trustsLimits, Duration.ofSeconds(keepRepliesSeconds))
            .check(recorded);
    for (Promise promise : recorded.hasFeed() ? List.of(Promise.values()) : Promise.OF_REQUESTS) {
      boolean suspect =
          violations.stream().anyMatch(violation -> violation.promises().contains(promise));
      console.println((suspect ? "IN DOUBT  " : "kept      ") + promise);
    }
    violations.stream()
        .limit(MAX_SHOWN)
        .forEach(violation -> console.println("  " + violation.evidence()));
    if (recorded.hasFeed()) {
      console.printf(
          "The serial run had %,d wakes and answers, and receivers saw %,d deliveries.%n",
          recorded.wakesAndAnswers().size(), recorded.deliveries().size());
    } else if (mayHaveWakesOrAnswers()) {
      console.println("The history has no feed, so it was judged as having no wakes or answers.");
    }
    long ids = seen.stream().map(Observation::id).distinct().count();
    console.printf(
        "%s: %,d violations in %,d replies to %,d requests.%n",
        violations.isEmpty() ? "PASSED" : "FAILED", violations.size(), seen.size(), ids);
    return violations.isEmpty() ? 0 : 1;
  }
}
