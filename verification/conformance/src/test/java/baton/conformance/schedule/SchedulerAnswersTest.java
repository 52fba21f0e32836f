package baton.conformance.schedule;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.batch.SubmissionReply.Status;
import baton.engine.scheduler.common.SchedulerTuning;
import baton.engine.settings.Tuning;
import baton.engine.state.StateKey;
import baton.simulator.cluster.EventLoop;
import baton.simulator.scheduler.SchedulerCluster;
import baton.simulator.scheduler.SchedulerHistory;
import baton.testkit.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The async scheduler's answers that the serial run has no opinion on. */
class SchedulerAnswersTest {
  private static final PlainAndCompiled FORMS = PlainAndCompiled.resource("schedule/Storm.java");

  private final EventLoop loop = new EventLoop(1, null);
  private final SchedulerHistory history = new SchedulerHistory(FORMS.program());
  private final List<SubmissionReply> replies = new ArrayList<>();
  private SchedulerCluster cluster;

  @Test
  void aRequestWhoseObjectsFitNoHostAbortsAndIsReplayedAsAborted() {
    start(Tuning.DEFAULT.with("budgetBytes", 1 << 20).with("budgetCalls", 8));
    ask(FORMS.submission("open", Call.of("Storm", "open", 0)));
    Submission wide = FORMS.submission("wide", Call.of("Storm", "spread", 0, 6_000));

    SubmissionReply first = ask(wide);
    cluster.end(true);
    start(Tuning.DEFAULT);

    assertThat(first.status()).isEqualTo(Status.ABORTED);
    assertThat(new String(first.body(), UTF_8)).contains("more entities than a worker can hold");
    assertThat(ask(wide)).usingRecursiveComparison().ignoringFields("times").isEqualTo(first);
    assertThat(ask(FORMS.submission("", Call.of("Storm", "watch", 0, 0))).body())
        .asString()
        .isEqualTo("0");
  }

  @Test
  void anInspectionSeesAnEntityWhereverItIs() {
    start(Tuning.DEFAULT);
    ask(FORMS.submission("open", Call.of("Storm", "open", 0)));
    for (int turn = 0; turn < 30; turn++) {
      ask(FORMS.submission("r" + turn, Call.of("Storm", "turn", 0, 0)));
      SubmissionReply inspected = ask(new Submission.Inspect("Dial", "d0"));

      assertThat(inspected.status()).isEqualTo(Status.INSPECTED);
      assertThat(
              FORMS.describe(Map.of(new StateKey("Dial", "d0"), inspected.body())).get("Dial/d0"))
          .contains("" + (turn + 1));
    }
    assertThat(ask(new Submission.Inspect("Dial", "d1")).status()).isEqualTo(Status.UNKNOWN);
    assertThat(ask(new Submission.Inspect("NoSuchClass", "d0")).status()).isEqualTo(Status.UNKNOWN);
    cluster.end(false);
    assertThat(loop.counters.get("stands")).isPositive();
    assertThat(loop.counters.get("hosted_requests")).isPositive();
  }

  @Test
  void snapshotsGoOnDuringALongRequest() {
    start(Tuning.DEFAULT.with("budgetCalls", 2));
    for (int dial = 0; dial < 2; dial++) {
      ask(FORMS.submission("open" + dial, Call.of("Storm", "open", dial)));
    }
    cluster.setSlowRunMicros(20 * EventLoop.SECOND);
    Submission heavy = FORMS.submission("heavy", Call.of("Storm", "sweep", 0, 0));
    cluster.submit(() -> heavy);

    for (int turn = 0; turn < 5; turn++) {
      loop.runFor(EventLoop.SECOND);
      ask(FORMS.submission("r" + turn, Call.of("Storm", "turn", 1, 0)));
      loop.runFor(EventLoop.SECOND);

      assertThat(replies).hasSize(1);
      assertThat(history.isAllInSnapshot()).isTrue();
    }
    loop.runFor(11 * EventLoop.SECOND);
    assertThat(replies.getLast().body()).as("the result of its only run").asString().isEqualTo("6");
  }

  /** A restored cluster commits nothing for a microsecond for each position that is skipped. */
  @Test
  void aLongChainThatMeetsNoOtherRequestSkipsNoPositions() {
    start(Tuning.DEFAULT.with("budgetCalls", 2));
    ask(FORMS.submission("open", Call.of("Storm", "open", 0)));
    ask(FORMS.submission("make", Call.of("Storm", "trek", 0, 60)));

    SubmissionReply reply = ask(FORMS.submission("follow", Call.of("Storm", "trek", 0, 60)));

    assertThat(reply.status()).isEqualTo(Status.COMMITTED);
    assertThat(reply.position()).isLessThan(100);
  }

  @Test
  void aHostDoesNotRunAChainAgainForEachLink() {
    start(Tuning.DEFAULT.with("budgetCalls", 2));
    ask(FORMS.submission("open", Call.of("Storm", "open", 0)));
    ask(FORMS.submission("make", Call.of("Storm", "trek", 0, 500)));

    SubmissionReply reply = ask(FORMS.submission("follow", Call.of("Storm", "trek", 0, 500)));
    cluster.end(false);

    assertThat(reply.body()).asString().isEqualTo("3");
    assertThat(loop.counters.get("chased_links")).isGreaterThan(450);
    assertThat(loop.counters.get("struck_for_missing_object")).isLessThan(30);
  }

  @Test
  void aWorkflowThatFollowsLongChainsComesToStand() {
    start(Tuning.DEFAULT);
    ask(FORMS.submission("open", Call.of("Storm", "open", 0)));
    for (int turn = 0; turn < 80; turn++) {
      loop.runFor(EventLoop.SECOND / 3);
      ask(FORMS.submission("r" + turn, Call.of("Storm", "trek", 0, 100)));
    }
    cluster.end(false);

    assertThat(loop.counters.get("stands")).as("%s", loop.counters).isGreaterThan(40);
  }

  private void start(Tuning budgets) {
    cluster =
        new SchedulerCluster(
            loop,
            history,
            SchedulerTuning.DEFAULT,
            budgets,
            false,
            answer -> replies.add(answer.reply()));
  }

  private SubmissionReply ask(Submission submission) {
    replies.clear();
    cluster.submit(() -> submission);
    while (replies.isEmpty()) {
      assertThat(loop.now()).isLessThan(60 * EventLoop.SECOND);
      loop.runFor(EventLoop.MILLI);
    }
    return replies.getFirst();
  }
}
