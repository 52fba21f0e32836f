package baton.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.application.ApplicationReader;
import baton.steps.Facts;
import baton.steps.Limits;
import baton.steps.program.Program;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

@Tag("campaign")
class SmallLimitsTest {
  private static final Program PROGRAM =
      Testkit.compile(
          ApplicationReader.fromSources(
              """
              public class Node extends baton.Entity {
                Node(String key) { super(key); }
                Node echo(Node other) { return other; }
                @baton.Workflow public static boolean run(String key) {
                  Node named = new Node(key);
                  return new Node("a").echo(named) == named;
                }
              }
              """));

  /** Otherwise a replay with another placement could give another reply. */
  @Test
  @EnabledIfSystemProperty(named = "baton.long", matches = "true")
  void aReferenceWithALongKeyCostsTheSameInALocalCallAndARemoteOne() {
    List<Boolean> local = commitsWithEachLimit(Mode.LOCAL);

    assertThat(local).endsWith(true);
    assertThat(commitsWithEachLimit(Mode.REMOTE)).isEqualTo(local);
  }

  private static List<Boolean> commitsWithEachLimit(Mode mode) {
    Call call = Call.of("Node", "run", "k".repeat(1_024));
    return IntStream.rangeClosed(1, 50)
        .mapToObj(step -> new Limits(100, 100, 20 * step, 1 << 20, 1_120))
        .map(limits -> new Facts(1, 0, 1, 2, limits))
        .map(facts -> new CompiledTestkit(PROGRAM, mode).run("r", facts, call).committed())
        .toList();
  }
}
