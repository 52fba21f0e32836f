package baton.engine.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.batch.Batch;
import baton.engine.batch.IdRules;
import baton.engine.cluster.commit.CommitQueue;
import baton.engine.cluster.control.ControlRecord;
import baton.engine.cluster.control.Manifest;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.port.Log;
import baton.steps.Limits;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommitQueueTest {
  private final CommitQueue queue = new CommitQueue(at(100, 5), 1_000);

  @Test
  void aLateBatchHoldsUpOnlyThoseThatReadFromIt() {
    place(100, 110, 120, 130, 140);
    report(130, 125);
    report(120, 109, 105);
    report(110, 99, 115);

    Manifest early = commit();
    assertThat(firstPositions(early)).containsExactly(110L);
    assertThat(early.settledPosition()).isEqualTo(100);
    assertThat(early.next()).isEqualTo(at(140, 130));
    assertThat(queue.nextManifest()).isEmpty();

    report(100);
    Manifest late = commit();
    assertThat(firstPositions(late)).containsExactly(100L, 120L, 130L);
    assertThat(late.settledPosition()).isEqualTo(140);
    assertThat(late.settledDigest()).isEqualTo(1_000 + 100 + 110 + 120 + 130);
  }

  @Test
  void oneManifestIsInFlightAndNothingIsSettledUntilItIsCommitted() {
    place(100, 110, 120, 130);
    report(100);
    assertThat(queue.nextManifest()).isPresent();
    report(120, 100);
    report(110);

    assertThat(queue.nextManifest()).isEmpty();
    assertThat(queue.settledPosition()).isEqualTo(100);
    queue.committed();
    assertThat(queue.settledPosition()).isEqualTo(110);
    assertThat(firstPositions(commit())).containsExactly(120L, 110L);
  }

  @Test
  void freePositionsBelowABatchHoldTheSettledPositionBack() {
    place(500, 501);
    place(100, 110);
    report(500);
    report(100);
    assertThat(commit().settledPosition()).isEqualTo(110);
    assertThat(queue.nextPosition()).isEqualTo(501);

    place(110, 500);
    report(110);
    assertThat(commit().settledPosition()).isEqualTo(501);
  }

  @Test
  void aBacklogIsSplitIntoRecordsThatFitWithSourcesFirst() {
    List<Payload> parts = List.of(new Payload.InlinePayload(new byte[32 << 10]));
    List<Long> expected = new ArrayList<>();
    for (long position = 100; position < 200; position++) {
      place(position, position + 1);
      expected.add(position);
    }
    for (long position : expected.reversed()) {
      queue.reported(position, new long[] {position - 1}, parts, -1, Long.MAX_VALUE);
    }

    List<Long> listed = new ArrayList<>();
    while (queue.settledPosition() < 200) {
      Manifest manifest = commit();
      assertThat(new ControlRecord.LeaderAppend(0, 0, List.of(manifest)).toBytes().length)
          .isLessThan(Log.MAX_RECORD_BYTES / 2);
      listed.addAll(firstPositions(manifest));
    }
    assertThat(listed).isEqualTo(expected);
  }

  @Test
  void aSchedulersMistakeStopsItAtOnce() {
    place(100, 110);
    place(120, 130);

    assertThatThrownBy(() -> place(109, 112)).hasMessageContaining("overlaps an earlier");
    assertThatThrownBy(() -> place(110, 121)).hasMessageContaining("overlaps a later");
    assertThatThrownBy(() -> place(99, 100)).hasMessageContaining("settled position");
    assertThatThrownBy(() -> queue.placed(at(130, 119), 131)).hasMessageContaining("earlier time");
    assertThatThrownBy(() -> queue.placed(at(110, 121), 111)).hasMessageContaining("later time");
    assertThatThrownBy(() -> report(110)).hasMessageContaining("was not placed");
    assertThatThrownBy(() -> report(100, 120)).hasMessageContaining("a later position");
    assertThatThrownBy(() -> report(120, 115)).hasMessageContaining("not given out");
    assertThatThrownBy(() -> report(120)).hasMessageContaining("reported twice");
    assertThatThrownBy(queue::committed).hasMessageContaining("no manifest");
  }

  /** Places a batch between each two bounds. Its time is its position. */
  private void place(long... bounds) {
    for (int i = 1; i < bounds.length; i++) {
      queue.placed(at(bounds[i - 1], bounds[i - 1]), bounds[i]);
    }
  }

  /** Its digest is its position. */
  private void report(long firstPosition, long... sources) {
    queue.reported(firstPosition, sources, List.of(), firstPosition, 0);
  }

  private Manifest commit() {
    Manifest manifest = queue.nextManifest().orElseThrow();
    queue.committed();
    return manifest;
  }

  private static List<Long> firstPositions(Manifest manifest) {
    return manifest.batches().stream().map(Manifest.Listed::firstPosition).toList();
  }

  private static Batch at(long position, long timeMillis) {
    return new Batch(position, timeMillis, 1, 2, Limits.DEFAULT, IdRules.NONE);
  }
}
