package baton.engine.cluster.pending;

import static org.assertj.core.api.Assertions.assertThat;

import baton.EffectIds;
import baton.engine.cluster.port.EffectReceivers;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.pending.PendingIndex;
import baton.engine.state.Overlay;
import baton.engine.state.StateKey;
import baton.steps.PendingEffect;
import baton.steps.PendingSummary;
import baton.steps.Runner;
import baton.steps.program.Program;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One mailer has many pending effects, and their receiver is down. */
class EffectDeliveriesTest implements EffectReceivers {
  private static final StateKey MAILER = new StateKey("Mailer", "m");
  private static final int MAILS = 500;

  private final List<PendingEffect> pending = new ArrayList<>();
  private final List<PendingEffect> posted = new ArrayList<>();
  private final Queue<Consumer<Response>> unanswered = new ArrayDeque<>();
  private WorkerClock clock;
  private EffectDeliveries deliveries;
  private long nanos;
  private int decodings;

  @BeforeEach
  void postEachOnce() {
    for (int i = 0; i < MAILS; i++) {
      pending.add(new PendingEffect(EffectIds.of(1, 1, i, "Mailer/m"), "Mail", "{}"));
    }
    Platform platform =
        fake(Platform.class, name -> name.equals("receivers") ? this : (Object) nanos);
    Runner decoder =
        fake(
            Runner.class,
            _ -> {
              decodings++;
              return List.copyOf(pending);
            });
    Overlay overlay = new Overlay(_ -> null);
    overlay.write(MAILER, new PendingSummary(PendingSummary.NONE, 1, 1).appendTo(new byte[1]));
    clock = new WorkerClock(platform);
    deliveries =
        new EffectDeliveries(
            MAILS,
            clock,
            new Telemetry(platform, Long.MAX_VALUE),
            platform,
            new PendingIndex(overlay),
            null,
            fake(Program.class, name -> name.equals("newRunner") ? decoder : List.of()),
            new int[0],
            MAILS,
            () -> 0);
    deliveries.sent(MAILER, 1);
    failEverythingFor(100);
    assertThat(posted).isEqualTo(pending);
    posted.clear();
    decodings = 0;
  }

  @Test
  void retriesDoNotDecodeASenderThatHasNotChanged() {
    failEverythingFor(4_000);

    assertThat(posted).hasSize(2 * MAILS);
    assertThat(decodings).isZero();
  }

  @Test
  void oneDecodingFindsEveryEffectThatAnOperatorHasAnswered() {
    pending.subList(100, 200).clear();
    deliveries.changed(MAILER);
    failEverythingFor(1_500);

    assertThat(posted).containsExactlyInAnyOrderElementsOf(pending);
    assertThat(decodings).isOne();
  }

  @Override
  public boolean has(String effectName) {
    return true;
  }

  @Override
  public void post(StateKey sender, PendingEffect effect, Consumer<Response> callback) {
    posted.add(effect);
    unanswered.add(callback);
  }

  private void failEverythingFor(long millis) {
    for (long end = clock.now() + millis; clock.now() < end; clock.tick()) {
      deliveries.tick(2);
      while (!unanswered.isEmpty()) {
        unanswered.remove().accept(new Failed("refused"));
      }
      nanos += Settings.TICK_MILLIS * 1_000_000L;
    }
  }

  private static <T> T fake(Class<T> type, Function<String, Object> resultByMethod) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, _) -> resultByMethod.apply(method.getName())));
  }
}
