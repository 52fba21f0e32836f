package baton.conformance.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.Batch;
import baton.engine.batch.IdRules;
import baton.engine.batch.Submission;
import baton.engine.pending.PendingIndex;
import baton.engine.run.CrashMarker;
import baton.engine.scheduler.Shard;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.SchedulerTuning;
import baton.engine.scheduler.host.BatchHost;
import baton.engine.scheduler.host.HostDecoder;
import baton.engine.scheduler.host.HostEncoder;
import baton.engine.scheduler.order.PositionSequencer;
import baton.engine.scheduler.wire.Envelope;
import baton.engine.scheduler.wire.Topology;
import baton.engine.settings.Tuning;
import baton.engine.state.Overlay;
import baton.engine.state.Partitioner;
import baton.engine.state.Placement;
import baton.steps.Limits;
import baton.testkit.Call;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A slow host's backlog may last for minutes, and quick requests must be admitted meanwhile. */
class HeavyBacklogTest {
  private static final PlainAndCompiled FORMS = PlainAndCompiled.resource("schedule/Storm.java");

  private final Topology topology = new Topology(Placement.even(1), 1, 1);
  private final ActorContext context =
      new ActorContext(
          FORMS.program(),
          topology,
          SchedulerTuning.DEFAULT.with("sealMicros", 0),
          Tuning.DEFAULT.with("budgetCalls", 1),
          new Batch(0, 0, 0, 0, Limits.DEFAULT),
          0);
  private final Overlay overlay = new Overlay(_ -> null, Partitioner.UNKEYED);
  private final Shard shard =
      new Shard(context, 0, overlay, new PendingIndex(overlay), CrashMarker.NONE);
  private final BatchHost host = new BatchHost(context, topology.host(0), CrashMarker.NONE);
  private final HostDecoder decoder = new HostDecoder(context);
  private final HostEncoder encoder = new HostEncoder(context, topology.host(0));
  private final PositionSequencer sequencer = new PositionSequencer(context);

  @Test
  void requestsThatWaitAtASlowHostTakeNoRoomInTheirOriginsWindow() {
    int room = shard.room();
    for (int n = 0; n < room; n++) {
      Submission heavy = FORMS.submission("r" + n, Call.of("Storm", "trek", 0, 9));
      shard.submit(() -> heavy, 0);
    }
    assertThat(shard.room()).isZero();

    for (int turn = 0; turn < 100_000 && shard.room() < room; turn++) {
      advanceAllButTheSlowHost(turn * 1_000_000L);
    }

    assertThat(shard.openCount()).isEqualTo(room);
    assertThat(shard.room()).isEqualTo(room);
  }

  private void advanceAllButTheSlowHost(long nowNanos) {
    sequencer.place(0, IdRules.NONE, Long.MAX_VALUE);
    List<Envelope> envelopes = new ArrayList<>(sequencer.take().envelopes());
    envelopes.addAll(shard.advance(nowNanos).envelopes());
    envelopes.addAll(encoder.encode(host.advance(nowNanos)).envelopes());
    for (Envelope envelope : envelopes) {
      if (topology.isShard(envelope.to())) {
        shard.receive(envelope, nowNanos);
      } else if (envelope.to() == topology.host(0)) {
        host.receive(decoder.decode(envelope));
      } else if (envelope.to() == topology.sequencer()) {
        sequencer.receive(envelope);
      }
    }
  }
}
