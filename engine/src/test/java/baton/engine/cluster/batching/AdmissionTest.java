package baton.engine.cluster.batching;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.Submission;
import baton.engine.cluster.port.Effects;
import baton.engine.cluster.port.Ports;
import baton.engine.cluster.port.Settings;
import baton.engine.cluster.support.Environment;
import java.lang.reflect.Proxy;
import java.util.Collections;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private static final int WORKERS = 128;
  private static final int SHARE = 1_280;

  private final Settings settings = new Settings();
  private long nanos;
  private Admission admission;

  @BeforeEach
  void joinAFleet() {
    Effects clock =
        (Effects)
            Proxy.newProxyInstance(
                Effects.class.getClassLoader(), new Class<?>[] {Effects.class}, (_, _, _) -> nanos);
    admission = new Admission(new Environment(null, settings, new Ports(clock, null, null, null)));
    admission.generationBegan(WORKERS);
  }

  @Test
  void aBurstAtOneWorkerFillsNeitherItsQueueNorTheBatch() {
    while (admission.room() > 0) {
      admit(10);
    }
    assertThat(admission.queuedCount()).isEqualTo(3 * SHARE);
    assertThat(admission.offer()).isEqualTo(2 * SHARE);
  }

  @Test
  void oneLargeCallIsSpreadOverBatches() {
    admit(3 * SHARE);
    assertThat(admission.take(admission.offer())).hasSize(2 * SHARE);
    assertThat(admission.take(admission.offer())).hasSize(SHARE);
  }

  @Test
  void afterAStallThereIsStillRoomToFillTheNextBatch() {
    admit(100);
    nanos += (settings.maxQueueMillis + 1) * 1_000_000L;
    assertThat(admission.room()).isEqualTo(SHARE - 100);
  }

  @Test
  void batchesGrowWithTheClusterUnlessTheirSizeIsSet() {
    assertThat(Quotas.of(settings, 4).batchCount()).isEqualTo(32_768);
    assertThat(Quotas.of(settings, WORKERS).batchCount()).isEqualTo(WORKERS * SHARE);
    settings.maxBatchSize = 10;
    assertThat(Quotas.of(settings, WORKERS).pieceCount()).isEqualTo(10);
  }

  private void admit(int count) {
    admission.admit(Collections.nCopies(count, new Submission.Lookup("id")), _ -> {});
  }
}
