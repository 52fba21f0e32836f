package baton.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.settings.Settings;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Simulated code takes no time, so it is memory that these hosts run out of. */
class NearHostsTest {
  private static final int WORKERS = 25;
  private static final List<Integer> NEAR = List.of(1, 2, 3, 4);
  private static final int CALLS_PER_SECOND = 4_000;

  private final FleetSimulation fleet =
      new FleetSimulation(
          1,
          new RelayProgram(0, 6_000),
          Settings.DEFAULT.with("cacheBytes", 128 << 10),
          WORKERS,
          2_000);
  private int callCount;

  @Test
  void workLeavesTheLeadersRowOnlyWhileItDoesNotFitThere() {
    assertThat(hostsThatServe(10, 1)).isNotEmpty().isSubsetOf(NEAR);

    var _ = hostsThatServe(200, 5);
    assertThat(hostsThatServe(200, 1)).hasSizeGreaterThan(WORKERS / 2);

    var _ = hostsThatServe(10, 10);
    assertThat(hostsThatServe(10, 1)).isNotEmpty().isSubsetOf(NEAR);
  }

  /** Calls that many posts for so long, and returns the ranks of the workers that hosted any. */
  private List<Integer> hostsThatServe(int postCount, int seconds) {
    List<Submission.Call> calls =
        IntStream.range(callCount, callCount + seconds * CALLS_PER_SECOND)
            .mapToObj(
                i ->
                    new Submission.Call(
                        "c" + i, RelayProgram.message(i, List.of("p" + i % postCount))))
            .toList();
    callCount += calls.size();
    List<Long> before = fleet.hostedCounts();

    SubmissionReply[] replies = fleet.run(calls, CALLS_PER_SECOND, 20).replies();

    assertThat(Arrays.stream(replies).map(SubmissionReply::position)).doesNotHaveDuplicates();
    List<Long> after = fleet.hostedCounts();
    return IntStream.range(0, WORKERS).filter(i -> after.get(i) > before.get(i)).boxed().toList();
  }
}
