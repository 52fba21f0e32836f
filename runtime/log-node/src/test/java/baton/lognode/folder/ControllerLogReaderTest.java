package baton.lognode.folder;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import baton.lognode.folder.ControllerLogReader.End;
import baton.server.kafka.status.ControllerHistory;
import baton.server.kafka.status.ControllerHistory.Span;
import baton.server.kafka.status.RaftPosition;
import baton.server.net.Address;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.raft.DynamicVoters;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ControllerLogReaderTest {
  @TempDir Path root;

  KafkaFolder folder;
  Path segment;
  ControllerLogReader reader;

  @BeforeEach
  void writeOneList() throws IOException {
    folder = new KafkaFolder(root);
    segment = Files.createDirectory(folder.controllerLog()).resolve("%020d.log".formatted(0));
    Files.write(segment, list(0, 1));
    reader = new ControllerLogReader(folder);
    assertThat(reader.read()).isEqualTo(end(1, 1));
  }

  @Test
  void aListCountsOnceItIsWholeAndUntilRaftReplacesIt() throws IOException {
    byte[] second = list(1, 2);
    append(Arrays.copyOf(second, 40));
    assertThat(reader.read()).isEqualTo(end(1, 1));
    append(Arrays.copyOfRange(second, 40, second.length));
    assertThat(reader.read()).isEqualTo(end(2, 2));

    Files.write(segment, list(0, 1));
    append(list(1, 3));
    assertThat(reader.read()).isEqualTo(end(2, 3));
    Files.write(segment, list(0, 1));
    assertThat(reader.read()).isEqualTo(end(1, 1));
  }

  @Test
  void aSnapshotCountsOnlyIfItIsLaterThanTheLog() throws IOException {
    Files.write(snapshot(0, 0), list(0, 7));
    assertThat(reader.read()).isEqualTo(end(1, 1));
    Files.write(snapshot(50, 4), list(0, 4));
    assertThat(reader.read()).isEqualTo(end(50, 4));
  }

  @Test
  void aNewAddressChangesNothingElseAndHidesNoDamage() throws IOException {
    byte[] damaged = list(1, 2);
    damaged[damaged.length - 3] ^= 1;
    append(damaged);
    new VoterAddresses("C", Map.of(0, new Address("a-longer-name", 2))).writeTo(folder);
    assertThat(reader.read()).isEqualTo(end(1, 1));
    assertThat(Files.readString(segment, ISO_8859_1)).containsOnlyOnce("a-longer-name");
    assertThat(Files.readAllBytes(segment)).endsWith(damaged);
  }

  @Test
  void theHistoryRunsAcrossFilesAndLeavesSnapshotsOut() throws IOException {
    append(list(1, 2));
    Files.write(segment.resolveSibling("%020d.log".formatted(2)), list(2, 2));
    Files.write(snapshot(2, 2), list(0, 2));
    reader.read();
    assertThat(reader.history().spans())
        .containsExactly(new Span(1, 0, 0, 1), new Span(2, 0, 1, 3));
  }

  @Test
  void aMissingFileIsNoFork() throws IOException {
    var other = new ControllerHistory(List.of(new Span(1, 0, 0, 5)), new RaftPosition(1, 5));
    Path last = Files.write(segment.resolveSibling("%020d.log".formatted(9)), list(9, 2));
    reader.read();
    assertThat(reader.history().contradicts(other)).isFalse();

    Files.delete(last);
    append(list(1, 2));
    reader.read();
    assertThat(reader.history().contradicts(other)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aForkShowsAfterHundredsOfElectionsAndAfterATrim(boolean isTrimmed) throws IOException {
    for (int epoch = 2; epoch <= 300; epoch++) {
      append(list(epoch - 1, epoch));
    }
    goOnInANewFile(300, 300);
    if (isTrimmed) {
      Files.delete(segment);
    }
    var oldCopy = new ControllerHistory(List.of(new Span(1, 0, 0, 1)), new RaftPosition(1, 1));
    var fork = new ControllerHistory(List.of(new Span(1, 0, 0, 5)), new RaftPosition(1, 5));
    assertThat(historyAfterRestart().contradicts(oldCopy)).isFalse();
    assertThat(historyAfterRestart().contradicts(fork)).isTrue();
  }

  /** The node was away for so long that it was given a snapshot. */
  @Test
  void electionsThatANodeHasMissedAreNoFork() throws IOException {
    Path second = goOnInANewFile(1, 1);
    Files.delete(segment);
    Files.delete(second);
    goOnInANewFile(90, 7);
    assertThat(historyAfterRestart().spans()).containsExactly(new Span(7, 0, 90, 91));
  }

  @Test
  void aDamagedListOfElectionsCountsAsNone() throws IOException {
    goOnInANewFile(1, 2);
    Files.delete(segment);
    assertThat(historyAfterRestart().spans()).hasSize(2);
    Path file = folder.resolve("baton-elections");
    Files.writeString(file, Files.readString(file).replace("date 1 0", "date 1 8"));
    assertThat(historyAfterRestart().spans()).containsExactly(new Span(2, 0, 1, 2));
  }

  private Path goOnInANewFile(long offset, int epoch) throws IOException {
    Path file = segment.resolveSibling("%020d.log".formatted(offset));
    Files.write(file, list(offset, epoch));
    folder.abstainThrough(epoch);
    new CommittedOffsets(folder).noteController(new RaftPosition(epoch, offset + 1));
    reader.keepElections();
    return file;
  }

  private ControllerHistory historyAfterRestart() throws IOException {
    reader = new ControllerLogReader(folder);
    reader.keepElections();
    return reader.history();
  }

  private Path snapshot(long endOffset, int epoch) {
    return segment.resolveSibling("%020d-%010d.checkpoint".formatted(endOffset, epoch));
  }

  private void append(byte[] bytes) throws IOException {
    Files.write(segment, bytes, StandardOpenOption.APPEND);
  }

  /** Each epoch lists another disk. */
  private static byte[] list(long offset, int epoch) {
    var voters =
        DynamicVoters.parse("0@old:1:" + diskOf(epoch)).toVoterSet("C").toVotersRecord((short) 0);
    return Utils.toArray(
        MemoryRecords.withVotersRecord(offset, 1, epoch, ByteBuffer.allocate(1 << 10), voters)
            .buffer());
  }

  private static End end(long endOffset, int epoch) {
    return new End(new RaftPosition(epoch, endOffset), Map.of(0, diskOf(epoch)));
  }

  private static String diskOf(int epoch) {
    return new Uuid(1, epoch).toString();
  }
}
