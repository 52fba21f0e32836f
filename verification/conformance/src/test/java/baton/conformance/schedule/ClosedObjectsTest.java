package baton.conformance.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.application.ApplicationReader;
import baton.engine.settings.Tuning;
import baton.engine.state.Partitioner;
import baton.engine.state.Placement;
import baton.simulator.cluster.InterceptedProgram;
import baton.simulator.scheduler.SchedulerSimulator;
import baton.steps.Outcome;
import baton.steps.program.Program;
import baton.testkit.Call;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Not even a speculative run may meet another inside an object in which a fiber waits. */
class ClosedObjectsTest {
  private static final PlainAndCompiled SHELVES =
      PlainAndCompiled.of(
          ApplicationReader.fromSources(
              """
              import baton.*;
              import java.util.*;
              public class Shelf extends Entity {
                private final TreeSet<Shelf> sorted = new TreeSet<>(Comparator.comparing(Shelf::rank));
                private int changes;
                private boolean isHalfDone;
                Shelf(String key) { super(key); }
                void keep(Shelf other) { sorted.add(other); }
                int rank() { return changes; }
                @Workflow public static void open() {
                  new Shelf("near").keep(new Shelf("far"));
                }
                @Workflow public void look() {
                  int before = changes;
                  sorted.contains(sorted.first());
                  if (changes != before) throw new IllegalStateException("changed meanwhile");
                }
                @Workflow public void rework() {
                  isHalfDone = true;
                  look();
                  isHalfDone = false;
                }
                @Workflow public void change() {
                  if (isHalfDone) throw new IllegalStateException("half done");
                  changes++;
                }
                @Workflow public void changeLater() {
                  int step = 1 + sorted.first().rank();
                  change();
                  changes += step;
                }
              }
              """));

  private final SerialRun serial = new SerialRun(SHELVES);
  private final List<Outcome> aborts = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"look, change", "rework, change", "changeLater, look", "changeLater, rework"})
  void neitherSeesTheOther(String first, String second) {
    SchedulerSimulator cluster =
        new SchedulerSimulator(
            notingAborts(SHELVES.program(), aborts),
            new Placement(
                Partitioner.UNKEYED,
                2,
                partition -> partition == Partitioner.UNKEYED.partitionOf("far") ? 1 : 0),
            Tuning.DEFAULT,
            new HashMap<>(),
            new SplittableRandom(1),
            new SchedulerSimulator.Options());
    cluster.serve(SerialRun.FIRST_BATCH);
    run(cluster, Call.of("Shelf", "open"));
    aborts.clear();

    run(cluster, Call.on("Shelf", "near", first), Call.on("Shelf", "near", second));

    assertThat(aborts).isEmpty();
  }

  private void run(SchedulerSimulator cluster, Call... calls) {
    for (Call call : calls) {
      cluster.submit(0, serial.submissionOf(new Scenario.Request(call.method(), call)));
    }
    while (cluster.unansweredCount() > 0) {
      serial.check(cluster.runBatch(0));
    }
  }

  /** Notes every abort that a later visit ends in, whether or not that run counts. */
  private static Program notingAborts(Program program, List<Outcome> aborts) {
    return new InterceptedProgram(
        program,
        (runner, method, arguments) -> {
          Object result = method.invoke(runner, arguments);
          if (method.getName().equals("resume") && result instanceof Outcome.Aborted aborted) {
            aborts.add(aborted);
          }
          return result;
        });
  }
}
