package baton.engine.scheduler.owner;

import static org.assertj.core.api.Assertions.assertThat;

import baton.abi.EntityType;
import baton.engine.pending.PendingIndex;
import baton.engine.scheduler.common.SchedulerCounters;
import baton.engine.scheduler.wire.KeyTypes;
import baton.engine.scheduler.wire.WrittenVersion;
import baton.engine.state.Overlay;
import baton.engine.state.Partitioner;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HomesTest {
  private static final int UNSETTLED = 10;

  private final EntityType record = new KeyTypes(List.of()).record();
  private final Overlay overlay = new Overlay(_ -> null, Partitioner.UNKEYED);
  private final Homes homes =
      new Homes(overlay, new PendingIndex(overlay), 0, 1 << 15, new SchedulerCounters());

  /** A record is never hot, so clients that poll one ID keep raising its stamp at its owner. */
  @Test
  void aKeyThatIsReadAllTheTimeKeepsNoOtherFromBeingForgotten() {
    for (long position = UNSETTLED; position < 1_000; position++) {
      homes.get(record, "polled").raiseUsed(position);
      homes.get(record, "once " + position).raiseUsed(position);
      homes.forgetSettled(position - UNSETTLED);

      assertThat(homes.size()).isLessThan(3 * UNSETTLED);
      assertThat(homes.get(record, "polled").used).isEqualTo(position);
    }
    homes.forgetSettled(1_000);
    assertThat(homes.size()).isZero();
  }

  /** A late mark keeps them from the overlay, whose size is what otherwise pauses the sequencer. */
  @Test
  void versionsThatAreHeldBackCountUntilTheCut() {
    homes.store(homes.get(record, "before"), new WrittenVersion(1, 0, new byte[7]));
    homes.store(homes.get(record, "twice"), new WrittenVersion(2, 1, new byte[500]));
    homes.store(homes.get(record, "twice"), new WrittenVersion(3, 1, new byte[100]));
    homes.store(homes.get(record, "once"), new WrittenVersion(4, 1, new byte[20]));
    assertThat(homes.heldBackBytes()).isEqualTo(120);

    homes.endEpoch();
    assertThat(homes.heldBackBytes()).isZero();
    assertThat(overlay.uncutBytes()).isGreaterThanOrEqualTo(120);
  }

  @Test
  void aGroupOfMessagesHoldsNoLargeValueUntilItIsLent() {
    Overlay large = new Overlay(_ -> new byte[1 << 20], Partitioner.UNKEYED);
    Homes ofLarge = new Homes(large, new PendingIndex(large), 0, 1 << 15, new SchedulerCounters());
    List<Home> named = new ArrayList<>(List.of(ofLarge.get(record, "alone")));
    for (int i = 0; i < 8; i++) {
      named.add(ofLarge.open(ofLarge.newHome(record, "k" + i)));
      ofLarge.expect(named.getLast());
    }
    ofLarge.readExpected();

    assertThat(named).noneMatch(Home::hasValue).allMatch(home -> home.sizeBytes() == 1 << 20);
    assertThat(ofLarge.withValue(named.getFirst()).storedOrNull()).hasSize(1 << 20);
  }
}
