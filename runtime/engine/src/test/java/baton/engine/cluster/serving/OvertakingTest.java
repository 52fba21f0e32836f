package baton.engine.cluster.serving;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.scheduler.wire.Envelope;
import baton.steps.bytes.ByteSlice;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OvertakingTest {

  /** An owner ignores an ask from the object's holder, so an ask must not pass the return. */
  @Test
  void aHurriedEnvelopePassesOnlyThoseOfOtherSenders() {
    Envelope saved = from(1, false);
    Envelope other = from(2, false);
    Envelope returned = from(1, false);
    Envelope ask = from(1, true);
    List<Envelope> waiting = new ArrayList<>(List.of(saved, other, returned));
    List<Envelope> urgent = new ArrayList<>();

    Overtaking.add(ask, waiting, urgent);

    assertThat(urgent).containsExactly(saved, returned, ask);
    assertThat(waiting).containsExactly(other);
  }

  @Test
  void aShardMayNotHurryItsMarksPastTheVersionsOfOthers() {
    List<Envelope> waiting = new ArrayList<>(List.of(from(1, false), from(0, false)));

    assertThatThrownBy(() -> Overtaking.add(from(0, true), waiting, new ArrayList<>()))
        .hasMessageContaining("no actor hurries an envelope to itself");
  }

  @Test
  void aTurnMayNotDeliverAnEnvelopeAheadOfItsSendersHurriedOne() {
    List<Envelope> urgent = List.of(from(1, true));

    Overtaking.requireNoneUrgentBefore(List.of(from(2, false)), urgent);
    assertThatThrownBy(() -> Overtaking.requireNoneUrgentBefore(List.of(from(1, false)), urgent))
        .hasMessageContaining("hurried envelopes are delivered before a turn");
  }

  private static Envelope from(int sender, boolean isHurried) {
    return new Envelope(sender, 0, ByteSlice.of(new byte[1]), isHurried);
  }
}
