package baton.conformance.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.abi.EntityType;
import baton.abi.jar.CompilerVersion;
import baton.abi.jar.JarLoader;
import baton.compiler.Compiler;
import baton.compiler.application.ApplicationReader;
import baton.engine.batch.Batch;
import baton.engine.batch.BatchPart;
import baton.engine.batch.IdRules;
import baton.engine.batch.Submission;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.scheduling.CutPoint;
import baton.engine.settings.Tuning;
import baton.engine.state.Placement;
import baton.engine.state.StateKey;
import baton.simulator.cluster.EventLoop;
import baton.simulator.cluster.SimulatedReplay;
import baton.simulator.scheduler.SchedulerSimulator;
import baton.steps.Limits;
import baton.steps.PendingEffect;
import baton.steps.bytes.ByteWriter;
import baton.steps.calls.InternalCall;
import baton.steps.program.Program;
import baton.steps.run.Programs;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Logs of 0.3.0 in which the parser failed on a good answer, whose abort was then logged. */
class UnparsedAnswersTest {
  private static final long LOGGED_DIGEST = 123;
  private static final StateKey SITE = new StateKey("Site", "s");
  private static final byte[] JAR =
      Compiler.compile(
          ApplicationReader.fromSources(
              """
              import baton.*;
              public class Site extends Entity implements Sender {
                record Count(int shelf) implements Effect<Integer> {}
                Site(String key) { super(key); send(new Count(1)); }
                @Workflow public static void open() { new Site("s"); }
              }
              """));
  private static final Program OF_0_3_0 =
      Programs.load(new JarLoader(JAR).with(Map.of(CompilerVersion.RESOURCE, new byte[] {1})));
  private static final EntityType TYPE =
      OF_0_3_0.entityTypes().stream()
          .filter(type -> type.name().equals("Site"))
          .findAny()
          .orElseThrow();

  private final Map<StateKey, byte[]> stored = new HashMap<>();

  @Test
  void anAnswerThatNeverReachedItsEntityLeavesItsEffectPending() {
    assertThat(replayAnswer(/* namesTarget= */ false, "").digest()).isEqualTo(LOGGED_DIGEST);
    assertThat(pendingEffects()).hasSize(1);
  }

  @Test
  void everyOtherBatchIsStillChecked() {
    assertThatThrownBy(() -> replayAnswer(/* namesTarget= */ true, ""))
        .isInstanceOf(FatalException.class);
    assertThatThrownBy(() -> replayAnswer(/* namesTarget= */ false, "that of a later release"))
        .isInstanceOf(FatalException.class);
  }

  private CutPoint replayAnswer(boolean namesTarget, String environment) {
    long position = openSite();
    InternalCall answer =
        new InternalCall.Answer("Site", "s", "Count", pendingEffects().getFirst().id(), "7");
    BatchPart.Writer part = new BatchPart.Writer(new ByteWriter(), position);
    part.addCall(0, 0, "answer", answer.toBytes());
    if (namesTarget) {
      part.addKey(0, TYPE.number(), "s");
    }
    Batch batch =
        new Batch(
            position, 0, 11, 13, Limits.DEFAULT, IdRules.NONE, environment, false, false, false);
    List<Payload> parts = List.of(new Payload.InlinePayload(part.takePart()));
    List<LoggedBatch> log = List.of(new LoggedBatch(batch, position + 1, parts, LOGGED_DIGEST, 0));
    SimulatedReplay replay =
        new SimulatedReplay(
            new EventLoop(1, null),
            new SplittableRandom(1),
            stored,
            0,
            new CutPoint(position, 0, 0, 0));
    assertThat(replay.run(OF_0_3_0, log, Placement.even(2), 1 << 20, 1 << 20, () -> false))
        .isTrue();
    return replay.reached();
  }

  /** Returns the next position. */
  private long openSite() {
    stored.clear();
    SchedulerSimulator cluster =
        new SchedulerSimulator(
            OF_0_3_0,
            Placement.even(1),
            Tuning.DEFAULT,
            stored,
            new SplittableRandom(1),
            new SchedulerSimulator.Options());
    cluster.serve(SerialRun.FIRST_BATCH);
    cluster.submit(
        0, new Submission.Call("open", OF_0_3_0.catalogue().encode("Site", null, "open", "[]")));
    long position = cluster.runBatch(0).logged().endPosition();
    cluster.snapshot();
    return position;
  }

  private List<PendingEffect> pendingEffects() {
    return OF_0_3_0.newRunner(null).pendingEffects(TYPE, "s", stored.get(SITE));
  }
}
