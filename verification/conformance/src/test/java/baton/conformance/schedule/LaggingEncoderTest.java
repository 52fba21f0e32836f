package baton.conformance.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import baton.abi.EntityType;
import baton.engine.batch.Batch;
import baton.engine.batch.IdRules;
import baton.engine.batch.Submission;
import baton.engine.run.CrashMarker;
import baton.engine.run.ValueSlot;
import baton.engine.run.VersionLog;
import baton.engine.scheduler.common.ActorContext;
import baton.engine.scheduler.common.RequestRules;
import baton.engine.scheduler.common.SchedulerTuning;
import baton.engine.scheduler.host.BatchHost;
import baton.engine.scheduler.host.HostDecoder;
import baton.engine.scheduler.host.HostEncoder;
import baton.engine.scheduler.wire.ActorCodec;
import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.scheduler.wire.ActorOutbox;
import baton.engine.scheduler.wire.Loan;
import baton.engine.scheduler.wire.Need;
import baton.engine.scheduler.wire.Topology;
import baton.engine.settings.Tuning;
import baton.engine.state.Placement;
import baton.steps.Limits;
import baton.testkit.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Plays the owner and the sequencer for one host, whose encoder has not had its turn yet. */
class LaggingEncoderTest {
  private static final PlainAndCompiled FORMS = PlainAndCompiled.resource("schedule/Storm.java");

  /** The object that a tally creates at time zero. */
  private static final String KEY = "t0";

  private static final int LAST_HANDLE = 2;

  private final Topology topology = new Topology(Placement.even(2), 1, 1);
  private final ActorContext context =
      new ActorContext(
          FORMS.program(),
          topology,
          SchedulerTuning.DEFAULT.with("sealMicros", 0),
          Tuning.DEFAULT,
          new Batch(0, 0, 0, 0, Limits.DEFAULT),
          0);
  private final EntityType dial = context.types().entityNamed("Dial").orElseThrow();
  private final BatchHost host = new BatchHost(context, topology.host(0), CrashMarker.NONE);
  private final List<BatchHost.Output> unencoded = new ArrayList<>();

  /**
   * The host's list of unsaved writes still has the object from the first time that it was here.
   */
  @Test
  void anObjectThatIsCreatedAgainJustBeforeACutIsNotReturnedWithoutItsValue() {
    join(10, tally("first"), KEY);
    grantAbsent(KEY, 0, /* isBusy= */ true);
    deliver(new ActorMessage.Placed(0, 0, 0, IdRules.NONE, 0));
    // A wrong guess pins it while an older request has it recalled, and deletes it elsewhere.
    join(30, new Submission.Lookup("guess"), KEY, "other");
    deliver(new ActorMessage.Recall(20, dial, KEY));
    grantAbsent(KEY, LAST_HANDLE, /* isBusy= */ false);
    grantAbsent("other", 1, /* isBusy= */ false);
    join(40, tally("again"), KEY);
    deliver(new ActorMessage.Placed(1, 2, 0, IdRules.NONE, 0));
    deliver(new ActorMessage.Placed(2, 3, 0, IdRules.NONE, 0));
    deliver(new ActorMessage.Cut(1));
    deliver(new ActorMessage.Recall(50, dial, KEY));

    assertThat(encodeAll().flatMap(LaggingEncoderTest::newsOfLastLoan))
        .containsExactly("written at 3", "returned");
  }

  /** A batch of another host has read it, and may have to run again. */
  @Test
  void aVersionThatWasOnlyShownIsPartOfTheKeptWork() {
    join(10, tally("first"), KEY);
    grantAbsent(KEY, 0, /* isBusy= */ true);
    deliver(new ActorMessage.Placed(0, 0, 0, IdRules.NONE, 0));
    deliver(new ActorMessage.Show(topology.slowHost(0), 0, 1, List.of(new Need(dial, KEY, false))));
    join(20, tally("second"), KEY);
    deliver(new ActorMessage.Placed(1, 2, 0, IdRules.NONE, 0));

    List<String> kept = new ArrayList<>();
    for (VersionLog log : host.handOver(List.of()).logs()) {
      log.forEachFrom(0, (_, key, position, _) -> kept.add(key + " at " + position));
    }

    assertThat(kept).containsExactly(KEY + " at 0", KEY + " at 2");
  }

  private static Stream<String> newsOfLastLoan(ActorMessage message) {
    return switch (message) {
      case ActorMessage.Saved saved when saved.handle() == LAST_HANDLE ->
          Stream.of("written at " + saved.version().position());
      case ActorMessage.Returned back when back.handle() == LAST_HANDLE ->
          back.version() == null
              ? Stream.of("returned")
              : Stream.of("written at " + back.version().position(), "returned");
      default -> Stream.empty();
    };
  }

  private static Submission tally(String id) {
    return FORMS.submission(id, Call.of("Storm", "tally", 0, 1));
  }

  /** The request brings the record of its ID, whose handle is its age. */
  private void join(int age, Submission submission, String... keys) {
    Need id = RequestRules.firstKeyOf(submission, context.types());
    List<Need> needs = Stream.of(keys).map(key -> new Need(dial, key, true)).toList();
    deliver(
        new ActorMessage.Join(
            age, submission, 0, true, 0, List.of(absent(id.type(), id.key(), age)), needs));
  }

  private void grantAbsent(String key, int handle, boolean isBusy) {
    deliver(new ActorMessage.Granted(absent(dial, key, handle), false, isBusy, /* weight= */ 0));
  }

  private static Loan absent(EntityType type, String key, int handle) {
    return new Loan(type, key, handle, Loan.NO_STAMP, Loan.NO_STAMP, ValueSlot.ABSENT);
  }

  private void deliver(ActorMessage message) {
    ActorOutbox outbox = new ActorOutbox(topology, 0);
    outbox.send(topology.host(0), message);
    host.receive(new HostDecoder(context).decode(outbox.take().getFirst()));
    unencoded.add(host.advance(0));
  }

  private Stream<ActorMessage> encodeAll() {
    HostEncoder encoder = new HostEncoder(context, topology.host(0));
    return unencoded.stream()
        .flatMap(output -> encoder.encode(output).envelopes().stream())
        .flatMap(envelope -> new ActorCodec(context.types()).decode(envelope).stream());
  }
}
