package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.batch.Submission;
import baton.engine.cluster.code.DeployRequest;
import baton.engine.cluster.settings.Settings;
import baton.steps.program.Program;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A deploy searches the state while a client writes a large entity ten times a second. */
class SlowSearchTest {
  private static final long MICROS_FOR_A_WRITE = 100 * MILLI;

  private final EventLoop eventLoop = new EventLoop(1, null);
  private final List<Program> programs = new ArrayList<>(List.of(new RelayProgram(0, 400_000)));
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          eventLoop, Settings.DEFAULT.with("expectedWorkers", 1), new SimulatedReleases(programs));
  private long answeredAt;
  private long longestPauseMicros;

  @Test
  void aSearchThatKeepsUpLetsTheDeployPass() {
    assertThat(refusalIfAnEntityTakes(MICROS_FOR_A_WRITE / 2)).isEmpty();
  }

  @Test
  void knownIssueOneThatFallsBehindRefusesIt() {
    Optional<String> refusal = refusalIfAnEntityTakes(MICROS_FOR_A_WRITE * 2);

    assertThatThrownBy(() -> assertThat(refusal).isEmpty())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("at a quieter time");
  }

  @Test
  void butItDoesNotStopTheClusterForLong() {
    refusalIfAnEntityTakes(MICROS_FOR_A_WRITE * 2);

    assertThat(longestPauseMicros).isLessThan(5 * SECOND);
  }

  private void noteAnswer(boolean hasReply) {
    answeredAt = hasReply ? eventLoop.now() : answeredAt;
  }

  private Optional<String> refusalIfAnEntityTakes(long searchMicros) {
    programs.add(searchingIn(searchMicros));
    SimulatedMachine machine = cluster.addMachine();
    machine.start();
    assertThat(eventLoop.runUntil(cluster::isWhole, 5 * SECOND)).isTrue();
    SimulatedProcess process = machine.process().orElseThrow();
    List<Optional<String>> verdicts = new ArrayList<>();
    DeployRequest request = new DeployRequest(SimulatedReleases.droppingAKind(1));
    for (int count = 0; count < 10_000 && verdicts.isEmpty(); count++) {
      Submission call =
          new Submission.Call("r" + count, RelayProgram.message(1, List.of("p" + count % 50)));
      process.post(worker -> worker.submit(0, List.of(call), all -> noteAnswer(all[0] != null)));
      if (count == 50) {
        process.post(worker -> worker.deploy(request, result -> verdicts.add(result.refusal())));
      }
      eventLoop.runFor(MICROS_FOR_A_WRITE);
      longestPauseMicros = Math.max(longestPauseMicros, eventLoop.now() - answeredAt);
    }
    assertThat(verdicts).hasSize(1);
    return verdicts.getFirst();
  }

  private Program searchingIn(long micros) {
    Program program = new RelayProgram(1, 0);
    Program.KindReader reader =
        (_, _, _) -> {
          cluster.spentMicros += micros;
          return new BitSet();
        };
    return (Program)
        Proxy.newProxyInstance(
            Program.class.getClassLoader(),
            new Class<?>[] {Program.class},
            (_, method, arguments) ->
                method.getName().equals("newLiveKindReader")
                    ? reader
                    : method.invoke(program, arguments));
  }
}
