package baton.engine.scheduler.host;

import static org.assertj.core.api.Assertions.assertThat;

import baton.abi.EntityType;
import baton.engine.scheduler.common.SchedulerCounters;
import baton.engine.scheduler.common.SchedulerTuning;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConvoysTest {
  private final HostedSlot counter = resident("counter");
  private final HostedSlot page = resident("page");
  private final Convoys convoys =
      new Convoys(
          SchedulerTuning.DEFAULT.with("convoyLength", 2),
          (_, _, _) -> {},
          new SchedulerCounters());

  @Test
  void onlyMissesInARowHoldOthersBack() {
    convoys.ran(parcel(10), page);
    convoys.ran(parcel(11), null);
    convoys.ran(parcel(12), page);
    assertThat(convoys.holdsBack(parcel(13))).isFalse();

    convoys.ran(parcel(13), page);
    assertThat(convoys.holdsBack(parcel(14))).isTrue();
  }

  /**
   * It may have pinned the counter against a host that has the page, and keeps that from the rest.
   */
  @Test
  void aRequestThatIsOlderThanAllWhoHaveAskedRuns() {
    convoys.ran(parcel(10), page);
    convoys.ran(parcel(11), page);
    assertThat(convoys.holdsBack(parcel(5))).isFalse();

    convoys.ran(parcel(5), page);
    assertThat(convoys.holdsBack(parcel(6))).isTrue();
  }

  @Test
  void itWaitsForAnOwnerHoweverSlowButForAnotherHolderOnlyAWhile() {
    long patienceNanos = 1_000_000L * SchedulerTuning.DEFAULT.convoyMillis();
    List<Parcel> released = new ArrayList<>();
    List<Parcel> timedOut = new ArrayList<>();
    Parcel behind = parcel(12);
    convoys.ran(parcel(10), page);
    convoys.ran(parcel(11), page);
    convoys.holdsBack(behind);
    page.residence.reservedBytes = 1;

    convoys.advance(0, released::add, timedOut::add);
    convoys.advance(10 * patienceNanos, released::add, timedOut::add);
    page.residence.isDelayed = true;
    long wakeAtNanos = convoys.advance(11 * patienceNanos, released::add, timedOut::add);
    assertThat(timedOut).isEmpty();
    assertThat(wakeAtNanos).isEqualTo(12 * patienceNanos);

    convoys.advance(wakeAtNanos, released::add, timedOut::add);
    assertThat(timedOut).containsExactly(behind);
    assertThat(released).isEmpty();
  }

  private Parcel parcel(long age) {
    Parcel parcel = Parcels.ofAge(age);
    parcel.anchor = counter;
    return parcel;
  }

  private static HostedSlot resident(String key) {
    HostedSlot slot = new HostedSlot(new EntityType(0, "Thing"), key);
    slot.residence = new Residence();
    return slot;
  }
}
