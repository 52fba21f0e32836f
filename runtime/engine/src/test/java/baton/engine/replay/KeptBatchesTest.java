package baton.engine.replay;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.Batch;
import baton.engine.cluster.control.LoggedBatch;
import baton.engine.cluster.format.Payload;
import baton.engine.replay.KeptBatches.Offer;
import baton.steps.Limits;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class KeptBatchesTest {
  private static final long SEED = 7;
  private static final long START = 100;
  private static final List<LoggedBatch> LOG =
      List.of(batch(100, 1), batch(110, 2), batch(120, LoggedBatch.UNKNOWN_RUNNER), batch(130, 1));

  @Test
  void aHostKeepsItsBatchesIfAllAreCommitted() {
    assertThat(keptOf(new Offer(SEED, START, List.of(130L, 90L, 100L)))).containsExactly(0, 3);
  }

  @Test
  void butNoneIfOneIsVoidOrMissing() {
    assertThat(keptOf(new Offer(SEED, 0, List.of(100L, 120L)))).isEmpty();
    assertThat(keptOf(new Offer(SEED, 0, List.of(100L, 125L)))).isEmpty();
    assertThat(keptOf(new Offer(SEED, 0, List.of(100L, 140L)))).isEmpty();
  }

  @Test
  void norIfItHasDroppedAVersionThatTheStartLacks() {
    assertThat(keptOf(new Offer(SEED, START + 1, List.of(100L, 130L)))).isEmpty();
  }

  @Test
  void norIfAnotherGenerationHasUsedThosePositions() {
    assertThat(keptOf(new Offer(SEED + 1, 0, List.of(100L, 130L)))).isEmpty();
  }

  @Test
  void theLongestLaneGoesToTheHostThatRanMostEvenIfItKeepsNothing() {
    Map<Integer, Offer> offers =
        Map.of(
            1, new Offer(SEED, 0, List.of(100L, 120L, 130L)), 2, new Offer(SEED, 0, List.of(110L)));
    List<LoggedBatch> log =
        LOG.stream()
            .map(each -> each.withParts(List.of(new Payload.InlinePayload(new byte[100]))))
            .toList();

    LaneAssignment assignment =
        LaneAssignment.longestOf(
            List.of(log.get(0), log.get(1)),
            LaneAssignment.preferredWorkers(5, offers, log),
            new ReplayEnvironment("", List.of(), 0),
            1 << 20);

    assertThat(assignment.lanes())
        .containsExactly(IntList.of(), IntList.of(0), IntList.of(1), IntList.of(), IntList.of());
  }

  private static List<Integer> keptOf(Offer offer) {
    return new KeptBatches(Map.of(3, offer), LOG, START).indexesOf(3);
  }

  private static LoggedBatch batch(long first, int runner) {
    return new LoggedBatch(
        new Batch(first, 0, SEED, 0, Limits.DEFAULT), first + 10, List.of(), 0, 0, runner);
  }
}
