package baton.engine.scheduler.wire;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.state.Placement;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ActorOutboxTest {
  private static final int VALUE_BYTES = 100_000;

  private final ActorOutbox outbox = new ActorOutbox(new Topology(Placement.even(2), 2, 2), 0);
  private final ActorCodec codec = new ActorCodec(new KeyTypes(List.of()));

  @Test
  void manyLargeMessagesGoInSmallEnvelopesAndKeepTheirOrder() {
    for (int handle = 0; handle < 40; handle++) {
      WrittenVersion version = new WrittenVersion(handle, 0, new byte[VALUE_BYTES]);
      outbox.sendToEachShard(new ActorMessage.Saved(handle, version));
    }

    List<Envelope> envelopes = outbox.take();

    assertThat(envelopes)
        .allMatch(envelope -> envelope.bytes().length() < Envelope.FULL_BYTES + VALUE_BYTES);
    for (int shard : List.of(0, 1)) {
      assertThat(envelopes)
          .filteredOn(envelope -> envelope.to() == shard)
          .flatMap(codec::decode)
          .map(message -> ((ActorMessage.Saved) message).handle())
          .isEqualTo(IntStream.range(0, 40).boxed().toList());
    }
    assertThat(outbox.take()).isEmpty();
  }
}
