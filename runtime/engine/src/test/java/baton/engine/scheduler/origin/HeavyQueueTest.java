package baton.engine.scheduler.origin;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.ClientRequest;
import baton.engine.batch.Submission;
import baton.engine.scheduler.wire.ActorCodec;
import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.scheduler.wire.ActorOutbox;
import baton.engine.scheduler.wire.KeyTypes;
import baton.engine.scheduler.wire.Topology;
import baton.engine.state.Placement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** Patient clients each send one call at a time, and the slow host runs ten a second. */
class HeavyQueueTest {
  private static final long RUN_NANOS = 100_000_000;
  private static final int PATIENT_COUNT = 8;

  private record Attempt(long client, BooleanSupplier awaited) implements ClientRequest {
    @Override
    public Submission submission() {
      return new Submission.Call("id", new byte[1]);
    }

    @Override
    public boolean isAwaited() {
      return awaited.getAsBoolean();
    }

    @Override
    public long maxWaitMillis() {
      return 2_000;
    }
  }

  private final Topology topology = new Topology(Placement.even(1), 1, 1);
  private final ActorOutbox outbox = new ActorOutbox(topology, 0);
  private final ActorCodec codec = new ActorCodec(new KeyTypes(List.of()));
  private final List<OpenRequest> byAge = new ArrayList<>();
  private final List<OpenRequest> handedBack = new ArrayList<>();
  private final ArrayDeque<OpenRequest> atHost = new ArrayDeque<>();
  private final HeavyQueue queue = new HeavyQueue(topology.slowHost(0), outbox, handedBack::add, 0);
  private long nowNanos;

  @Test
  void aClientThatGaveUpDoesNotMakeLaterOnesWaitAsLong() {
    for (int client = 0; client < PATIENT_COUNT; client++) {
      add(new Attempt(client, () -> true));
    }
    Attempt post = new Attempt(PATIENT_COUNT, () -> nowNanos < 300 * RUN_NANOS);
    for (int n = 0; n < 500; n++) {
      add(post);
    }

    while (nowNanos < 1_000 * RUN_NANOS) {
      OpenRequest ran = runNext();
      if (!ran.client.equals(post)) {
        assertThat((nowNanos - ran.admittedNanos) / RUN_NANOS)
            .as("the runs that a patient client waited for")
            .isLessThan(3 * PATIENT_COUNT);
        add(ran.client);
      }
    }

    assertThat(handedBack).isNotEmpty().allMatch(request -> request.client.equals(post));
  }

  private void add(ClientRequest client) {
    OpenRequest request = new OpenRequest(client, byAge.size(), 0, null);
    request.admittedNanos = nowNanos;
    byAge.add(request);
    ActorMessage.Join join =
        new ActorMessage.Join(request.age, client.submission(), 0, true, 0, List.of(), List.of());
    queue.add(request, join, nowNanos);
  }

  /** This host takes on all that it is sent, so it withdraws nothing. */
  private OpenRequest runNext() {
    for (ActorMessage message :
        outbox.take().stream().flatMap(envelope -> codec.decode(envelope).stream()).toList()) {
      if (message instanceof ActorMessage.Join join) {
        atHost.add(byAge.get((int) join.age()));
      }
    }
    nowNanos += RUN_NANOS;
    queue.sweep(nowNanos);
    OpenRequest ran = atHost.remove();
    queue.ended(ran, /* hasRun= */ true, nowNanos);
    return ran;
  }
}
