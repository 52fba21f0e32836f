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
import baton.engine.state.Partitioner;
import baton.engine.state.Partitions;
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
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One mailer has many pending effects, and their receiver is down. */
class EffectDeliveriesTest implements EffectReceivers {
  private static final StateKey MAILER = new StateKey("Mailer", "m");
  private static final StateKey ORDER = new StateKey("Order", "o");
  private static final PendingEffect CHARGE =
      new PendingEffect(EffectIds.of(1, 1, 0, "Order/o"), "Charge", "{}");
  private static final int MAILS = 500;
  private static final long SWEEP_MILLIS = 1_000_000;

  private final List<PendingEffect> pending = new ArrayList<>();
  private final List<PendingEffect> posted = new ArrayList<>();
  private final Queue<Consumer<Response>> unanswered = new ArrayDeque<>();
  private Overlay overlay;
  private PendingIndex index;
  private WorkerClock clock;
  private AskedWaits askedWaits;
  private EffectDeliveries deliveries;
  private Failed failure = new Failed("refused");
  private long nanos;
  private int decodings;

  @BeforeEach
  void postEachOnce() {
    for (int i = 0; i < MAILS; i++) {
      pending.add(new PendingEffect(EffectIds.of(1, 1, i, "Mailer/m"), "Mail", "{}"));
    }
    start(new int[0]);
    deliveries.sent(MAILER, 1);
    failEverythingFor(100);
    assertThat(posted).isEqualTo(pending);
    posted.clear();
    decodings = 0;
  }

  private void start(int[] owned) {
    Platform platform =
        fake(Platform.class, name -> name.equals("receivers") ? this : (Object) nanos);
    Runner decoder =
        (Runner)
            Proxy.newProxyInstance(
                Runner.class.getClassLoader(),
                new Class<?>[] {Runner.class},
                (_, _, arguments) -> {
                  decodings++;
                  return arguments[1].equals(ORDER.key()) ? List.of(CHARGE) : List.copyOf(pending);
                });
    overlay = new Overlay(_ -> null, Partitioner.UNKEYED);
    overlay.write(MAILER, new PendingSummary(PendingSummary.NONE, 1, 1).appendTo(new byte[1]));
    index = new PendingIndex(overlay);
    clock = new WorkerClock(platform);
    askedWaits = askedWaits == null ? new AskedWaits(clock) : askedWaits;
    deliveries =
        new EffectDeliveries(
            MAILS,
            clock,
            new Telemetry(platform, Long.MAX_VALUE),
            platform,
            index,
            null,
            null,
            askedWaits,
            fake(Program.class, name -> name.equals("newRunner") ? decoder : List.of()),
            owned,
            MAILS,
            0,
            () -> owned.length == 0 ? 0 : SWEEP_MILLIS);
  }

  @Test
  void aSenderThatAnAnswerMovesBehindTheSweepIsStillFound() {
    PendingSummary old = new PendingSummary(PendingSummary.NONE, 1, 1);
    PendingSummary recent = new PendingSummary(PendingSummary.NONE, SWEEP_MILLIS, 1);
    start(IntStream.range(0, Partitions.COUNT).toArray());
    index.update(MAILER, PendingSummary.NOTHING, old);
    for (int i = 0; i < 10_000; i++) { // These keep the sweep between the two ages for some ticks.
      index.update(
          new StateKey("Mailer", "m" + i),
          PendingSummary.NOTHING,
          new PendingSummary(PendingSummary.NONE, SWEEP_MILLIS - 10_000, 1));
      overlay.write(new StateKey("Mailer", "m" + i), PendingSummary.NOTHING.appendTo(new byte[1]));
    }
    deliveries.tick(2);
    assertThat(posted).isEmpty();

    index.update(MAILER, old, recent);
    deliveries.changed(MAILER);
    failEverythingFor(5_000);

    assertThat(posted).containsAll(pending);
  }

  @Test
  void anEffectBehindMoreFailingOnesThanAQueueHoldsIsTried() {
    send("Mail", 4_000, "x".repeat(10_000));
    start(new int[] {Partitioner.UNKEYED.partitionOf(MAILER.key())});
    index.update(MAILER, PendingSummary.NOTHING, new PendingSummary(PendingSummary.NONE, 1, 1));
    failEverythingFor(600_000);

    assertThat(posted.stream().map(PendingEffect::id).distinct().count()).isEqualTo(pending.size());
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

  @Test
  void theBacklogDropsWhatAnOperatorHasAnsweredLongBeforeItsRetry() {
    failure = new Failed("busy", 500, 60_000, false);
    failEverythingFor(1_500);
    pending.subList(0, 100).clear();
    deliveries.changed(MAILER);
    failEverythingFor(1_500);

    assertThat(deliveries.backlogs())
        .containsExactly(new EffectBacklog("Mail", MAILS - 100, MAILS - 100, 0, "busy", 500));
  }

  @Test
  void retriesWaitAsLongAsTheyAreAskedToAndThenSpreadOut() {
    failure = new Failed("busy", 429, 60_000, true);
    failEverythingFor(60_000);
    assertThat(posted).hasSize(MAILS);
    failEverythingFor(8_000);
    assertThat(posted).hasSizeBetween(MAILS + MAILS / 4, 2 * MAILS - MAILS / 4);
    failEverythingFor(9_000);
    assertThat(posted).hasSize(2 * MAILS);
  }

  @Test
  void theNextGenerationWaitsAsLongAsTheLastWasAskedTo() {
    failure = new Failed("busy", 429, 60_000, false);
    failEverythingFor(2_000);
    posted.clear();

    deliveries.close();
    start(new int[0]);
    deliveries.sent(MAILER, 1);

    failEverythingFor(57_000);
    assertThat(posted).isEmpty();
    failEverythingFor(20_000);
    assertThat(posted).hasSize(MAILS);
  }

  @Test
  void anOverloadedReceiverPausesOnlyItsOwnClass() {
    failure = new Failed("busy", 429, 60_000, true);
    send("Mail", 1, "{}");
    failEverythingFor(100);
    posted.clear();
    send("Mail", 1, "{}");
    send("Charge", 1, "{}");
    failEverythingFor(59_000);

    assertThat(posted).map(PendingEffect::name).containsExactly("Charge");
  }

  @Test
  void aBacklogBeyondTheHeapsBoundIsExplainedAndDelaysNoOtherClass() {
    send("Mail", 100, "x".repeat(1 << 20));
    failEverythingFor(100);
    assertThat(posted).hasSizeBetween(1, 33);
    assertThat(deliveries.backlogs()).map(EffectBacklog::count).containsExactly(MAILS + 100L);
    assertThat(deliveries.describe(MAILER)).allMatch(each -> each.lastError().endsWith("refused"));

    send("Charge", 1, "{}");
    failEverythingFor(Settings.TICK_MILLIS);
    assertThat(posted).map(PendingEffect::name).contains("Charge");
  }

  @Test
  void theSendsOfASenderWithABacklogDelayNoOtherClass() {
    send("Mail", 10_000, "{}");
    failEverythingFor(100);
    for (int i = 0; i < 1_000; i++) {
      send("Mail", 1, "{}");
    }
    overlay.write(ORDER, overlay.read(MAILER));
    deliveries.sent(ORDER, 1);
    failEverythingFor(Settings.TICK_MILLIS);

    assertThat(posted).map(PendingEffect::name).containsOnlyOnce("Charge");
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

  private void send(String name, int count, String json) {
    for (int i = 0; i < count; i++) {
      pending.add(new PendingEffect(EffectIds.of(1, 1, pending.size(), "Mailer/m"), name, json));
    }
    deliveries.sent(MAILER, 1);
  }

  private void failEverythingFor(long millis) {
    for (long end = clock.now() + millis; clock.now() < end; clock.tick()) {
      deliveries.tick(2);
      while (!unanswered.isEmpty()) {
        unanswered.remove().accept(failure);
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
