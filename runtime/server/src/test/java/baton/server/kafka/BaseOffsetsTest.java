package baton.server.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.port.Streams;
import baton.server.kafka.BaseOffsets.Verdict;
import java.nio.ByteBuffer;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class BaseOffsetsTest {
  private static final int FETCH_BYTES = 1_000;
  private static final long END = 100;

  @Test
  void theFirstBatchIsBelievedIfTheNextFollowsIt() {
    assertThat(check(answer(batch(4, 2), batch(6, 1)))).isEqualTo(Verdict.BELIEVED);
    assertThat(check(answer(batch(5, 2), batch(6, 1)))).isEqualTo(Verdict.CONTRADICTED);
    assertThat(check(answer(batch(3, 2), batch(6, 1).limit(8)))).isEqualTo(Verdict.CONTRADICTED);
    assertThat(check(answer())).isEqualTo(Verdict.BELIEVED);
  }

  @Test
  void anAnswerEndsBeforeALaterBatchThatDoesNotFollow() {
    PartitionData answer = answer(batch(4, 2), batch(6, 1), batch(6, 3), batch(10, 1));
    assertThat(check(answer)).isEqualTo(Verdict.BELIEVED);
    assertThat(answer.records()).isEqualTo(answer(batch(4, 2), batch(6, 1)).records());
  }

  @Test
  void aLoneBatchThatCouldBeShiftedNeedsAnotherReplica() {
    assertThat(check(answer(batch(4, 1)))).isEqualTo(Verdict.UNCHECKED);
    assertThat(check(answer(batch(END - 2, 1)))).isEqualTo(Verdict.UNCHECKED);
    assertThat(check(answer(batch(END - 1, 1)))).isEqualTo(Verdict.BELIEVED);
    assertThat(check(answer(batch(END - 3, 3)))).isEqualTo(Verdict.UNCHECKED);
    assertThat(check(answer(batch(END - 4, 3)))).isEqualTo(Verdict.UNCHECKED);
    assertThat(check(answer(batch(END - 2, 3)))).isEqualTo(Verdict.UNCHECKED);
    assertThat(BaseOffsets.check(answer(batch(4, 1)), 10)).isEqualTo(Verdict.UNCHECKED);
    assertThat(check(answer(batch(4, 3)).setPartitionIndex(Streams.state(0))))
        .isEqualTo(Verdict.BELIEVED);
  }

  private static Verdict check(PartitionData answer) {
    return BaseOffsets.check(answer, FETCH_BYTES);
  }

  private static PartitionData answer(ByteBuffer... batches) {
    ByteBuffer bytes = ByteBuffer.allocate(FETCH_BYTES);
    Stream.of(batches).forEach(bytes::put);
    return new PartitionData()
        .setPartitionIndex(Streams.CONTROL)
        .setHighWatermark(END)
        .setRecords(MemoryRecords.readableRecords(bytes.flip()));
  }

  private static ByteBuffer batch(long baseOffset, int count) {
    SimpleRecord[] records =
        Stream.generate(() -> new SimpleRecord(0, new byte[4]))
            .limit(count)
            .toArray(SimpleRecord[]::new);
    return MemoryRecords.withRecords(baseOffset, Compression.NONE, records).buffer();
  }
}
