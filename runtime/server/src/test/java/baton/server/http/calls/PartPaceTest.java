package baton.server.http.calls;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PartPaceTest {
  private static final long START = -5_000_000;

  private final PartPace pace = new PartPace(START);

  @Test
  void aBurstLeavesAtOnceAndTheRestInTurn() {
    assertThat(pauses(PartPace.BURST_PARTS, START)).containsOnly(0);
    assertThat(pauses(2, START)).containsExactly(PartPace.NANOS_A_PART, 2 * PartPace.NANOS_A_PART);
  }

  @Test
  void aFloodDelaysNoPartPastTheLongestPauseAndLeavesNoDebt() {
    assertThat(pauses(10_000, START)).endsWith(PartPace.MAX_PAUSE_NANOS).isSorted();
    long later = START + 2 * PartPace.MAX_PAUSE_NANOS;
    assertThat(pauses(PartPace.BURST_PARTS, later)).containsOnly(0);
    assertThat(pace.takeTurn(later)).isEqualTo(PartPace.NANOS_A_PART);
  }

  private long[] pauses(int count, long nowNanos) {
    return LongStream.range(0, count).map(_ -> pace.takeTurn(nowNanos)).toArray();
  }

  @Test
  void onlyThePartsOfAnOldPostAreKeptApart() {
    assertThat(PartPace.gapNanosAt(50_000_000)).isZero();
    assertThat(PartPace.gapNanosAt(160_000_000)).isEqualTo(50_000_000);
    assertThat(PartPace.gapNanosAt(10_000_000_000L)).isEqualTo(PartPace.MAX_PAUSE_NANOS);
  }
}
