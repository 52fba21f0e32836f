package baton.engine.cluster.serving;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.MemoryLog;
import baton.engine.cluster.Samples;
import baton.engine.cluster.control.ControlLogState;
import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.control.StreamOffsets;
import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.port.WorkerPorts;
import baton.engine.cluster.scheduling.SchedulerContext;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.support.ClusterClock;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.MemberChannel;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.SchedulerTuning;
import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.scheduler.wire.ActorOutbox;
import baton.engine.scheduler.wire.Topology;
import baton.engine.settings.Tuning;
import baton.engine.state.Partitioner;
import baton.steps.program.Program;
import baton.steps.release.CompilerRelease;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A reservation skips a million positions here, and no manifest reaches the log. */
class OrderingTest {
  private static final long LEAD = 1_000_000;

  private long nowNanos;
  private final Platform zeros =
      always(
          Platform.class,
          name ->
              name.equals("logMillis")
                  ? OptionalLong.empty()
                  : name.equals("monotonicNanos") ? this.nowNanos : 0L);
  private final WorkerClock clock = new WorkerClock(zeros);
  private final Telemetry telemetry = new Telemetry(zeros, Long.MAX_VALUE);
  private final MemberChannel channel =
      always(
          MemberChannel.class,
          name ->
              switch (name) {
                case "self" -> 0;
                case "tree" -> new BroadcastTree(1);
                default -> Samples.roster(1, 1);
              });
  private final ActorPackets packets =
      new ActorPackets(channel, Tuning.DEFAULT.maxWorkersWithoutHubs());
  private final Topology topology = packets.topology(Partitioner.UNKEYED, List.of());
  private final Ordering ordering = newOrdering();

  @Test
  void skippedPositionsDoNotCallForASnapshot() {
    skipAndPlace(99);
    assertThat(ordering.progress().needsCut()).isFalse();

    seal(1, 0);
    assertThat(ordering.progress().needsCut()).isTrue();
  }

  @Test
  void thoseBeforeASnapshotDoNotPutOffTheNext() {
    skipAndPlace(10);
    ordering.cut(1, _ -> {});
    seal(99, 0);
    ordering.snapshotted(LEAD + 10);
    assertThat(ordering.progress().needsCut()).isFalse();

    seal(1, 0);
    assertThat(ordering.progress().needsCut()).isTrue();
  }

  @Test
  void aBatchThatLogsNothingCountsAsOneRequest() {
    seal(150, 0);
    assertThat(ordering.progress().needsCut()).isTrue();

    ordering.closed(0, new SchedulerControl.Closed(0, List.of(), List.of(), 0, 0, false, 1));
    seal(98, 0);
    assertThat(ordering.progress().needsCut()).isFalse();

    seal(1, 0);
    assertThat(ordering.progress().needsCut()).isTrue();
  }

  @Test
  void aCutThatStallsOnAnOpenPositionLetsSomeMoreRequestsBePlaced() {
    seal(200, 0);
    ordering.cut(1, _ -> {});
    seal(599, 0);
    assertThat(placedCount()).isEqualTo(200);

    for (int tick = 0; tick < 10; tick++) {
      nowNanos += 10_000_000;
      clock.tick();
    }
    seal(1, 0);
    assertThat(placedCount()).isEqualTo(800);

    seal(1, 0);
    assertThat(placedCount()).isEqualTo(800);
  }

  private long placedCount() {
    return telemetry.counters().get("positions_opened");
  }

  private void skipAndPlace(int requestCount) {
    seal(1, LEAD);
    assertThat(ordering.progress().allowsCut()).isFalse();
    ordering.closed(0, new SchedulerControl.Closed(LEAD, List.of(), List.of(), 0, 0, false, 1));
    assertThat(ordering.progress().allowsCut()).as("the reservation is passed").isTrue();
    seal(requestCount - 1, 0);
  }

  private void seal(int requestCount, long lead) {
    ActorOutbox host = new ActorOutbox(topology, topology.host(0));
    host.send(topology.sequencer(), new ActorMessage.Seal(0, requestCount, lead));
    host.take().forEach(ordering::receive);
    ordering.advance();
  }

  private Ordering newOrdering() {
    Program noClasses = always(Program.class, _ -> List.of());
    Ordering leader =
        new Ordering(
            new SchedulerContext(
                Settings.DEFAULT.with("maxUnsnapshotted", 200),
                clock,
                telemetry,
                /* deferred= */ null,
                new WorkerPorts(zeros, null, null, null),
                new Jobs(clock, telemetry, zeros),
                channel,
                /* admission= */ null,
                Snapshot.first(1, 1, Partitioner.UNKEYED),
                _ -> {}),
            packets,
            serve ->
                new ActorContext(
                    noClasses,
                    topology,
                    SchedulerTuning.DEFAULT.with("firstLead", LEAD),
                    Tuning.DEFAULT,
                    serve.first(),
                    0),
            () -> CompilerRelease.NEWEST,
            /* replayHere= */ _ -> {},
            /* controlLog= */ null,
            new StreamOffsets(Snapshot.first(1, 1, Partitioner.UNKEYED)),
            ControlLogState.read(new MemoryLog()),
            new ClusterClock(clock, telemetry));
    leader.heard(0, new SchedulerControl.MemoryBudget(1 << 20, "usual", 1 << 30));
    leader.serve();
    leader.replayed(new SchedulerControl.Replayed(0, 0, 0, 0, true, false));
    return leader;
  }

  /** Returns a fake whose answers depend only on the name of the method. */
  private static <T> T always(Class<T> type, Function<String, Object> answers) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, _) -> answers.apply(method.getName())));
  }
}
