package baton.engine.cluster.pending;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.port.EffectReceivers;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.pending.PendingIndex;
import baton.engine.state.Overlay;
import baton.engine.state.Partitioner;
import baton.engine.state.StateKey;
import baton.steps.PendingSummary;
import baton.steps.Runner;
import baton.steps.UnreadableState;
import baton.steps.program.Program;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class UnreadableSenderTest {
  private static final StateKey SENDER = new StateKey("Order", "o");

  @Test
  void aSenderThatCannotBeDecodedFailsOnlyItsOwnDeliveries() {
    PendingSummary pending = new PendingSummary(PendingSummary.NONE, 5, 0);
    Overlay overlay = new Overlay(_ -> null, Partitioner.UNKEYED);
    overlay.write(SENDER, pending.appendTo(new byte[1]));
    PendingIndex index = new PendingIndex(overlay);
    index.update(SENDER, PendingSummary.NOTHING, pending);
    Platform platform =
        fake(Platform.class, method -> method.isDefault() ? EffectReceivers.NONE : 0L);
    Runner decoder =
        fake(
            Runner.class,
            _ -> {
              throw new UnreadableState("Order/o", new IllegalArgumentException());
            });
    Program program =
        fake(Program.class, method -> method.getName().equals("newRunner") ? decoder : List.of());
    Telemetry telemetry = new Telemetry(platform, Long.MAX_VALUE);
    int[] owned = {Partitioner.UNKEYED.partitionOf("o")};
    EffectDeliveries deliveries =
        new EffectDeliveries(
            1,
            new WorkerClock(platform),
            telemetry,
            platform,
            index,
            null,
            null,
            new AskedWaits(new WorkerClock(platform)),
            program,
            owned,
            1,
            0,
            () -> 0);

    deliveries.sent(SENDER, 0);
    deliveries.tick(1);

    assertThat(telemetry.counters().get("effects_failed")).isPositive();
    assertThat(deliveries.describe(SENDER))
        .extracting(OverdueWork::lastError)
        .containsExactly("the stored state of Order/o cannot be read");
  }

  private static <T> T fake(Class<T> type, Function<Method, Object> answers) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(), new Class<?>[] {type}, (_, method, _) -> answers.apply(method)));
  }
}
