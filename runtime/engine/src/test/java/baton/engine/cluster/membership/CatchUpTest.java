package baton.engine.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.api.Test;

class CatchUpTest {
  private final CatchUp catchUp = new CatchUp(new BitSet(), new BitSet(), 100);

  @Test
  void aWorkerWithinOneSnapshotIsReadyAtOnce() {
    assertThat(catchUp.reached(99, 100)).isTrue();
  }

  @Test
  void aWorkerThatFetchesNothingIsNeverReady() {
    for (long latest = 102; latest < 200; latest++) {
      assertThat(catchUp.reached(100, latest)).isFalse();
    }
  }

  @Test
  void aWorkerThatStaysBehindIsReadyAfterTenPasses() {
    for (long held = 100; held < 145; held++) {
      assertThat(catchUp.reached(held, held + 5)).isFalse();
    }
    assertThat(catchUp.reached(145, 150)).isTrue();
  }
}
