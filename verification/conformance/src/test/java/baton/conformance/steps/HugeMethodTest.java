package baton.conformance.steps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HugeMethodTest {
  private static final int CALLS = 400;

  /** Every result stays live to the end, so the code to save the frames would take 1 MB. */
  @Test
  void aMethodThatIsTooLargeToSplitStillRuns() {
    String calls =
        IntStream.range(0, CALLS)
            .mapToObj(i -> "int v" + i + " = node.tick();")
            .collect(Collectors.joining());
    String sum = IntStream.range(0, CALLS).mapToObj(i -> "v" + i).collect(Collectors.joining("+"));
    WorkerPerEntity network =
        WorkerPerEntity.of(
            """
            public class Node extends Entity {
              int count;
              Node(String key) { super(key); }
              int tick() { return ++count; }
              @Workflow public static int run() { Node node = new Node("a"); %s return %s; }
            }
            """
                .formatted(calls, sum));

    assertThat(network.run("Node.run []").result().asInt()).isEqualTo(CALLS * (CALLS + 1) / 2);
  }
}
