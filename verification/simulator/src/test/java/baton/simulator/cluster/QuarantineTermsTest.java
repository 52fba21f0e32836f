package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.abi.EntityType;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.control.Quarantine;
import baton.engine.cluster.port.Crash;
import baton.engine.cluster.settings.Settings;
import baton.steps.Facts;
import baton.steps.Host;
import baton.steps.Limits;
import baton.steps.Outcome;
import baton.steps.Runner;
import baton.steps.program.Program;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Whole workers, with clients that retry on any of them five times a second. */
class QuarantineTermsTest {
  private static final long TERM = Quarantine.FIRST_TERM_MILLIS * MILLI;
  private static final long SHORT_TERM = Quarantine.SHORT_TERM_MILLIS * MILLI;
  private static final byte[] HARMLESS = RelayProgram.message(1, List.of("post"));
  private static final byte[] FILLS_THE_HEAP = {};

  private final EventLoop eventLoop = new EventLoop(1, null);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          eventLoop, Settings.DEFAULT, new SimulatedReleases(List.of(new HungryProgram())));
  private final List<SubmissionReply.Status> replies = new ArrayList<>();
  private int deathCount;
  private int fewestAlive = 3;

  @BeforeEach
  void start() {
    for (int i = 0; i < 3; i++) {
      cluster.addMachine().start();
    }
    awaitAll();
  }

  @Test
  void aRequestThatTwoKillsFoundRunningIsOnlyDelayed() {
    killTwoWorkersThatRun("innocent");
    keepSending(() -> "innocent", HARMLESS);

    eventLoop.runFor(SHORT_TERM / 2);
    assertThat(replies).containsOnly(SubmissionReply.Status.QUARANTINED);
    eventLoop.runFor(SHORT_TERM);
    assertThat(replies).contains(SubmissionReply.Status.COMMITTED);
    eventLoop.runFor(Quarantine.MEMORY_MILLIS * MILLI);
    assertThat(held()).isEmpty();
  }

  @Test
  void knownIssueItIsRefusedMeanwhile() {
    killTwoWorkersThatRun("innocent");
    keepSending(() -> "innocent", HARMLESS);

    eventLoop.runFor(SHORT_TERM / 2);

    assertThatThrownBy(() -> assertThat(replies).doesNotContain(SubmissionReply.Status.QUARANTINED))
        .hasMessageContaining("QUARANTINED");
  }

  @Test
  void itIsDelayedForNoLongerThanAnyOtherFaultAllows() {
    killTwoWorkersThatRun("innocent");
    keepSending(() -> "innocent", HARMLESS);

    eventLoop.runFor(45 * SECOND);

    assertThat(replies).contains(SubmissionReply.Status.COMMITTED);
  }

  @Test
  void itsTermIsAWholeOneWhileAWorkerThatItMayHaveKilledIsMissing() {
    killTwoWorkersThatRun("suspect");
    cluster.machines.getLast().stop();
    keepSending(() -> "suspect", HARMLESS);

    eventLoop.runFor(TERM - 5 * SECOND);
    assertThat(replies).containsOnly(SubmissionReply.Status.QUARANTINED);
    eventLoop.runFor(15 * SECOND);
    assertThat(replies).contains(SubmissionReply.Status.COMMITTED);
  }

  @Test
  void aRequestThatFillsHeapsKillsOneWorkerAtATimeAndEverMoreRarely() {
    keepSending(() -> "killer", FILLS_THE_HEAP);

    eventLoop.runFor(TERM);
    assertThat(deathCount).isEqualTo(2);
    eventLoop.runFor(3 * TERM);
    assertThat(deathCount).isEqualTo(3);
    assertThat(fewestAlive).isEqualTo(2);
    assertThat(replies).containsOnly(SubmissionReply.Status.QUARANTINED);
  }

  @Test
  void underNewIdsItsWorkflowIsRefusedAndNoOther() {
    keepSending(() -> "killer-" + eventLoop.now(), FILLS_THE_HEAP);

    eventLoop.runFor(TERM);
    assertThat(deathCount).isEqualTo(3);
    assertThat(fewestAlive).isEqualTo(2);
    assertThat(held()).contains("all-Post.fill");
    keepSending(() -> "other", HARMLESS);
    eventLoop.runFor(SECOND);
    assertThat(replies).contains(SubmissionReply.Status.COMMITTED);
  }

  @Test
  void anOrderlyLeaveHoldsNoHeavyRequestBack() {
    cluster.processes().getLast().post(worker -> worker.leave(() -> {}));
    eventLoop.runFor(5 * SECOND);
    SimulatedProcess stays = cluster.processes().getFirst();
    assertThat(stays.worker.status().members()).hasSize(2);

    Submission call = new Submission.Call("heavy", FILLS_THE_HEAP);
    stays.post(worker -> worker.submit(0, List.of(call), _ -> {}));
    eventLoop.runFor(SECOND);
    assertThat(deathCount).as("heavy requests that were let run").isEqualTo(1);
  }

  private void killTwoWorkersThatRun(String requestId) {
    for (SimulatedMachine machine : cluster.machines.subList(0, 2)) {
      long generation = machine.process().orElseThrow().worker.status().generation();
      machine.stop();
      machine.markers.noteOf(0, generation).set(requestId, "Post.relay");
      machine.start();
      awaitAll();
    }
  }

  private void awaitAll() {
    assertThat(
            eventLoop.runUntil(
                () -> cluster.isWhole() && cluster.processes().size() == 3, 30 * SECOND))
        .isTrue();
  }

  private List<String> held() {
    return cluster.processes().getFirst().worker.status().quarantined().stream()
        .map(Crash.Suspect::requestId)
        .toList();
  }

  /** Like a real client, it has one call under way until that is answered or its worker dies. */
  private void keepSending(Supplier<String> ids, byte[] message) {
    SimulatedMachine machine = cluster.anyMachine();
    SimulatedProcess entrance = machine.process().orElse(null);
    List<SubmissionReply[]> answers = new ArrayList<>();
    if (entrance != null) {
      Submission call = new Submission.Call(ids.get(), message);
      entrance.post(worker -> worker.submit(0, List.of(call), answers::add));
    }
    eventLoop.after(
        200 * MILLI,
        new Runnable() {
          @Override
          public void run() {
            fewestAlive = Math.min(fewestAlive, cluster.processes().size());
            if (answers.isEmpty() && entrance != null && cluster.processes().contains(entrance)) {
              eventLoop.after(200 * MILLI, this);
              return;
            }
            answers.stream().filter(it -> it[0] != null).forEach(it -> replies.add(it[0].status()));
            keepSending(ids, message);
          }
        });
  }

  /** Its hungry workflow exceeds any budget, and ends the process if it may take the memory. */
  private final class HungryProgram implements Program {
    private final Program relay = new RelayProgram(0, 0);

    @Override
    public List<EntityType> entityTypes() {
      return relay.entityTypes();
    }

    @Override
    public String workflowOf(byte[] call) {
      return call.length == 0 ? "Post.fill" : "Post.relay";
    }

    @Override
    public Runner newRunner(Host host) {
      Runner runner = relay.newRunner(host);
      boolean[] isOverLimit = {false};
      InvocationHandler handler =
          (_, method, arguments) -> {
            if (method.getName().equals("usage")) {
              return new Runner.Usage(0, 0, 0, isOverLimit[0], false);
            }
            isOverLimit[0] =
                method.getName().equals("start") && ((byte[]) arguments[3]).length == 0;
            return isOverLimit[0]
                ? fill(host, (Facts) arguments[1], (String) arguments[2])
                : method.invoke(runner, arguments);
          };
      return (Runner)
          Proxy.newProxyInstance(
              Runner.class.getClassLoader(), new Class<?>[] {Runner.class}, handler);
    }

    private Outcome fill(Host host, Facts facts, String requestId) {
      host.visiting(requestId, "Post.fill");
      if (facts.limits().equals(Limits.DEFAULT) && host.allowsHeavy()) {
        deathCount++;
        throw new PoisonRequests.ProcessDeath();
      }
      return new Outcome.Aborted(new byte[0]);
    }
  }
}
