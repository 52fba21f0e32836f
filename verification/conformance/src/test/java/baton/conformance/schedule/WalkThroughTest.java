package baton.conformance.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.settings.Tuning;
import baton.engine.state.Partitions;
import baton.engine.state.Placement;
import baton.simulator.batch.BatchSimulator;
import baton.simulator.scheduler.SchedulerSimulator;
import baton.testkit.Call;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** ARCHITECTURE.md follows three requests through two workers, and quotes this trace. */
class WalkThroughTest {
  private static final Set<Integer> ON_WORKER_ONE =
      Stream.of("gig", "gig.0", "gig.promoter", "cy.0")
          .map(Partitions::of)
          .collect(Collectors.toSet());

  private final PlainAndCompiled kestrel = PlainAndCompiled.example("kestrel");
  private final SerialRun serial = new SerialRun(kestrel);
  private final List<String> trace = new ArrayList<>();
  private BatchSimulator cluster;

  @Test
  void theArchitectureShowsWhatReallyHappens() throws IOException {
    SchedulerSimulator.Options options = new SchedulerSimulator.Options();
    options.trace = trace::add;
    Placement placement = new Placement(2, partition -> ON_WORKER_ONE.contains(partition) ? 1 : 0);
    cluster =
        new BatchSimulator(
            kestrel.program(),
            placement,
            Tuning.DEFAULT,
            new HashMap<>(),
            new SplittableRandom(1),
            options);
    cluster.serve(SerialRun.FIRST_BATCH);
    run("event", Call.of("Setup", "event", "gig", 1));
    run("sections", Call.of("Setup", "sections", "gig", 0, 1));
    Stream.of("ada", "bob", "cy")
        .forEach(name -> run(name, Call.of("Setup", "buyer", name, List.of(900_000), 8)));
    trace.clear();

    submit(0, "A", Call.of("Checkout", "checkout", "ada", 0, "gig", 4));
    submit(1, "B", Call.of("Checkout", "checkout", "bob", 0, "gig", 4));
    submit(0, "C", Call.on("Wallet", "cy.0", "balance"));
    serial.check(cluster.runBatch(0));

    assertThat(cluster.unansweredCount()).isZero();
    assertThat(Files.readString(Path.of(System.getProperty("baton.home"), "ARCHITECTURE.md")))
        .contains(
            trace.stream()
                .filter(line -> line.startsWith("worker 0"))
                .collect(Collectors.joining("\n")));
  }

  private void run(String id, Call call) {
    submit(0, id, call);
    while (cluster.unansweredCount() > 0) {
      serial.check(cluster.runBatch(0));
    }
  }

  private void submit(int worker, String id, Call call) {
    cluster.submit(worker, serial.submissionOf(new Scenario.Request(id, call)));
  }
}
