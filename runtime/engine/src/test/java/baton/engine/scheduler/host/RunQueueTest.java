package baton.engine.scheduler.host;

import static org.assertj.core.api.Assertions.assertThat;

import baton.abi.EntityType;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class RunQueueTest {
  private final RunQueue queue = new RunQueue();
  private long sealCount;

  @Test
  void aRetryTakesThePositionOfANewerRequestWhichIsSealedAgain() {
    Parcel struck = parcel();
    Parcel newer = parcel();
    queue.addArrival(newer);
    HostBatch first = seal();
    queue.addRetry(struck, sealCount);

    assertThat(queue.take(first, 0)).isSameAs(struck);
    queue.closed(first);
    HostBatch second = seal();
    assertThat(second.size).isEqualTo(1);
    assertThat(queue.take(second, 1)).isSameAs(newer);
  }

  @Test
  void noRequestTakesAPositionThatWasSealedBeforeItCame() {
    Parcel early = parcel();
    queue.addArrival(early);
    HostBatch batch = seal();
    queue.addRetry(parcel(), sealCount);
    queue.addArrival(parcel());

    assertThat(queue.take(batch, 0)).isSameAs(early);
    assertThat(queue.take(batch, 1)).isNull();
  }

  @Test
  void aRetryAvoidsALaterStampOnlyUntilItsOwnSeal() {
    Parcel struck = parcel();
    HostedSlot slot = new HostedSlot(new EntityType(0, "Thing"), "fetched");
    slot.residence = new Residence();
    slot.stamp(100);
    struck.pins = new ArrayList<>();
    ObjectPin.of(struck, slot, true);
    HostBatch earlier = seal();
    queue.addRetry(struck, sealCount);

    assertThat(queue.take(earlier, 10)).isNull();
    assertThat(queue.take(seal(), 20)).isSameAs(struck);
  }

  private HostBatch seal() {
    HostBatch batch = new HostBatch(queue.unsealedCount());
    batch.number = sealCount++;
    queue.sealed(batch);
    return batch;
  }

  private Parcel parcel() {
    Parcel parcel = Parcels.ofAge(1);
    parcel.arrivedAtSeal = sealCount;
    return parcel;
  }
}
