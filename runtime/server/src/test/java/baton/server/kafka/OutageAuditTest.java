package baton.server.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.port.LostRecords;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OutageAuditTest implements OutageAudit.Source {
  private static final int STREAM = 9;

  private final List<byte[]> records = new ArrayList<>();
  private final KnownEnds ends = new KnownEnds();
  private final OutageAudit audit = new OutageAudit(ends, this);

  @BeforeEach
  void appendAndLoseTwoReplicas() {
    append(1);
    assertThat(audit.dueAfter(inSync(0, 1))).isEmpty();
    assertThat(audit.dueAfter(inSync(0))).isEmpty();
  }

  @Test
  void aWholeStreamIsCheckedOnce() {
    assertThat(audit.dueAfter(inSync(0, 2))).containsExactly(STREAM);
    audit.check(STREAM);
    assertThat(audit.dueAfter(inSync(0, 2))).isEmpty();
  }

  @Test
  void aLossShowsThoughNobodyAppendsAgain() {
    records.clear();
    assertThatThrownBy(() -> audit.check(STREAM)).isInstanceOf(FatalException.class);
  }

  @Test
  void aLossShowsThoughOtherRecordsHaveTakenItsOffsets() {
    records.set(0, new byte[] {2});
    append(3);
    assertThatThrownBy(() -> audit.check(STREAM)).isInstanceOf(FatalException.class);
    assertThatThrownBy(() -> ends.of(0)).hasMessageContaining("lost acknowledged records");
  }

  @Test
  void theFirstAppendAfterTheOutageShowsThatToo() {
    audit.requireLastRecord(STREAM);
    records.set(0, new byte[] {2});
    assertThatThrownBy(() -> audit.requireLastRecord(STREAM)).isInstanceOf(FatalException.class);
  }

  @Test
  void aLaterProcessTellsTheLostRecordFromAnotherAtItsOffset() {
    LostRecords.Sample sample = audit.withSample(new LostRecords(STREAM, 1)).samples().getFirst();
    OutageAudit later = new OutageAudit(new KnownEnds(), this);
    later.requireUnchanged(STREAM, sample);

    records.set(0, new byte[] {2});
    assertThatThrownBy(() -> later.requireUnchanged(STREAM, sample))
        .hasMessageContaining("lost acknowledged records");
  }

  @Test
  void aLossAlsoNamesARecordThatAnotherWorkerWrote() {
    assertThat(audit.withSample(new LostRecords(STREAM, 9)).hasSampleOfLastRecord()).isFalse();
    audit.expect(STREAM, new LostRecords.Sample(8, 7));
    assertThat(audit.withSample(new LostRecords(STREAM, 9)).hasSampleOfLastRecord()).isTrue();
    assertThat(audit.withSample(new LostRecords(STREAM, 8)).samples()).hasSize(1);
  }

  private void append(int value) {
    records.add(new byte[] {(byte) value});
    ends.reached(STREAM, records.size());
    audit.appended(STREAM, records.size() - 1, records.getLast());
  }

  private static List<Replicas> inSync(Integer... brokers) {
    return List.of(new Replicas(STREAM, 0, List.of(0, 1, 2), List.of(brokers)));
  }

  @Override
  public long trueEnd(int stream) {
    return records.size();
  }

  @Override
  public Optional<byte[]> recordAt(int stream, long offset) {
    return Optional.of(records.get((int) offset));
  }
}
