package baton.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StallDetectorTest {
  private static final long SECOND = 1_000_000_000;

  private final StallDetector detector = new StallDetector();

  @Test
  void aPostWhoseCallsGetRepliesOneByOneIsNoStall() {
    detector.submitted(2, 100 * SECOND);
    assertThat(detector.isStalled(104 * SECOND)).isFalse();
    detector.answered(1, true, 119 * SECOND);
    assertThat(detector.isStalled(120 * SECOND)).isFalse();
    assertThat(detector.isStalled(125 * SECOND)).isTrue();
  }

  @Test
  void onlyAReplyOrAnEmptyQueueEndsAStall() {
    for (int second = 100; second < 103; second++) {
      detector.submitted(1, second * SECOND);
    }
    assertThat(detector.isStalled(104 * SECOND)).isFalse();
    detector.answered(1, false, 105 * SECOND);
    assertThat(detector.isStalled(106 * SECOND)).isTrue();
    detector.answered(1, true, 107 * SECOND);
    assertThat(detector.isStalled(108 * SECOND)).isFalse();
    detector.answered(1, false, 120 * SECOND);
    assertThat(detector.isStalled(200 * SECOND)).isFalse();
  }
}
