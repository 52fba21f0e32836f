package baton.conformance.schedule;

import static baton.simulator.cluster.EventLoop.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.application.ApplicationReader;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.settings.Settings;
import baton.simulator.cluster.FleetSimulation;
import baton.testkit.Call;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A restored cluster has one position for each microsecond, so no request may waste them. */
class RestoredClusterTest {
  private static final PlainAndCompiled LOTS =
      PlainAndCompiled.of(
          ApplicationReader.fromSources(
              """
              import baton.*;
              public class Lot extends Entity {
                private final Lot previous;
                private final String text;
                Lot(String key, Lot previous, String text) {
                  super(key);
                  this.previous = previous;
                  this.text = text;
                }
                Lot previous() { return previous; }
                int length() { return text.length(); }
                @Workflow public static void make() {
                  new Lot("large", null, "x".repeat(1_000_000));
                  Lot last = null;
                  for (int n = 0; n < 60; n++) last = new Lot(n + "th", last, "x");
                }
                @Workflow public static int trace() {
                  int sum = get(Lot.class, "large").length();
                  for (Lot lot = get(Lot.class, "59th"); lot != null; lot = lot.previous()) {
                    sum += lot.length();
                  }
                  return sum;
                }
              }
              """));

  private final FleetSimulation fleet =
      new FleetSimulation(1, LOTS.program(), Settings.DEFAULT, 3, MILLI, /* isRestored= */ true);

  /** The large entity puts the chase off, so that each link is a strike. */
  @Test
  void strikesForMissingObjectsSkipNoPositions() {
    SubmissionReply made = run("make");
    SubmissionReply traced = run("trace");

    assertThat(traced.body()).asString().isEqualTo("1000060");
    assertThat(made.position()).isGreaterThan(1L << 50);
    assertThat(traced.position() - made.position()).isLessThan(1_000);
  }

  private SubmissionReply run(String workflow) {
    return fleet.run(List.of(LOTS.submission(workflow, Call.of("Lot", workflow))), 1_000, 1)
        .replies()[0];
  }
}
