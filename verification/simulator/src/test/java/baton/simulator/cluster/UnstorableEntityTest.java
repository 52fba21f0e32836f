package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import baton.Entity;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.settings.Settings;
import baton.steps.program.Program;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No application is known to make an entity that cannot be encoded, so the failure is planted. */
class UnstorableEntityTest {
  private final Program program =
      new InterceptedProgram(
          new RelayProgram(0, 0),
          (runner, method, arguments) -> {
            if (method.getName().matches("encode|canonicalForm|contentHash")
                && arguments[arguments.length - 1] instanceof Entity entity
                && entity.key().startsWith("bad")) {
              throw new IllegalStateException(PoisonRequests.PLANTED);
            }
            return method.invoke(runner, arguments);
          });

  private final EventLoop eventLoop = new EventLoop(1, null);
  private final SimulatedCluster cluster =
      new SimulatedCluster(eventLoop, Settings.DEFAULT, new SimulatedReleases(List.of(program)));
  private final Map<String, SubmissionReply> replies = new HashMap<>();
  private final List<LifecycleEvent> notices = new ArrayList<>();

  /** A lone call stands, and those of a crowd run on a host. */
  @ParameterizedTest
  @CsvSource({"1, 1", "3, 1", "1, 200", "3, 200"})
  void onlyTheCallsThatWriteItAbort(int workerCount, int callCount) {
    cluster.settings =
        cluster.settings.with("expectedWorkers", workerCount).with("snapshotMillis", 60_000);
    for (int i = 0; i < workerCount; i++) {
      cluster.addMachine();
    }
    restartAll();
    cluster.noticeObserver = notices::add;

    callAll(callCount);

    replies.forEach(
        (id, reply) ->
            assertThat(new String(reply.body(), UTF_8))
                .matches(
                    id.startsWith("bad")
                        ? ".*Post/" + id + " in a state that cannot be stored.*"
                        : "-?[0-9]+"));
    assertThat(notices).doesNotContain(LifecycleEvent.QUARANTINED);
    assertThat(notices)
        .filteredOn(LifecycleEvent.REQUEST_FAILED::equals)
        .hasSizeBetween(1, workerCount);
    Map<String, SubmissionReply> first = Map.copyOf(replies);
    restartAll();
    callAll(callCount);
    assertThat(replies)
        .usingRecursiveComparison()
        .ignoringFieldsMatchingRegexes(".*times")
        .isEqualTo(first);
  }

  private void restartAll() {
    cluster.machines.forEach(SimulatedMachine::stop);
    cluster.machines.forEach(SimulatedMachine::start);
    assertThat(eventLoop.runUntil(cluster::isWhole, 10 * SECOND)).isTrue();
  }

  private void callAll(int count) {
    replies.clear();
    for (int i = count - 1; i >= 0; i--) {
      send((i % 7 == 0 && i < 100 ? "bad" : "good") + i);
    }
    assertThat(eventLoop.runUntil(() -> replies.size() == count, 20 * SECOND)).isTrue();
  }

  private void send(String id) {
    List<Submission> call =
        List.of(new Submission.Call(id, RelayProgram.message(1, List.of(id, "busy"))));
    cluster
        .anyMachine()
        .process()
        .orElseThrow()
        .post(worker -> worker.submit(0, call, all -> answered(id, all[0])));
  }

  private void answered(String id, SubmissionReply reply) {
    if (reply == null) {
      eventLoop.after(SECOND, () -> send(id));
    } else {
      replies.put(id, reply);
    }
  }
}
