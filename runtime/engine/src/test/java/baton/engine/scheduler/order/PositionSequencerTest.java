package baton.engine.scheduler.order;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.Batch;
import baton.engine.batch.IdRules;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.SchedulerTuning;
import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.scheduler.wire.ActorOutbox;
import baton.engine.scheduler.wire.Topology;
import baton.engine.settings.Tuning;
import baton.engine.state.Placement;
import baton.steps.Limits;
import baton.steps.program.Program;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A host asks for the longest lead again and again. */
class PositionSequencerTest {
  private static final long LEAD = 1L << 30;

  private final Topology topology = new Topology(Placement.even(1), 1, 1);
  private final Program noClasses =
      (Program)
          Proxy.newProxyInstance(
              Program.class.getClassLoader(),
              new Class<?>[] {Program.class},
              (_, _, _) -> List.of());
  private final PositionSequencer sequencer =
      new PositionSequencer(
          new ActorContext(
              noClasses,
              topology,
              SchedulerTuning.DEFAULT,
              Tuning.DEFAULT,
              new Batch(0, 0, 0, 0, Limits.DEFAULT),
              0));

  @Test
  void aLeadIsGivenInFullWhileTheClockIsFarAhead() {
    assertThat(reserveAt(Long.MAX_VALUE)).isEqualTo(LEAD);
  }

  @Test
  void reservationsNeverOvertakeTheClock() {
    for (long clockPosition = 5_000_000; clockPosition < 6_000_000; clockPosition += 2_000) {
      assertThat(reserveAt(clockPosition)).isLessThan(clockPosition);
    }
  }

  @Test
  void aClockThatIsBehindStillAllowsTheFirstLead() {
    assertThat(reserveAt(-LEAD)).isEqualTo(SchedulerTuning.DEFAULT.firstLead());
  }

  private long reserveAt(long clockPosition) {
    ActorOutbox host = new ActorOutbox(topology, topology.host(0));
    host.send(topology.sequencer(), new ActorMessage.Seal(0, 1, LEAD));
    host.take().forEach(sequencer::receive);
    sequencer.place(0, IdRules.NONE, clockPosition);
    long position = sequencer.take().ranges().getLast().batch().firstPosition();
    sequencer.reported(position, 1);
    return position;
  }
}
