package baton.server.filelog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.port.LogUnavailable;
import baton.server.ByteMutations;
import baton.server.files.SyncedFiles;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.MalformedBytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileLogTest {
  @TempDir Path folder;

  @Test
  void aTornLastRecordIsDroppedWhereverItEnds() throws IOException {
    int soundBytes = writeTwoRecords();
    Path file = segments().getFirst();
    // A record that was never synced has no seal, and the note ends before it.
    byte[] whole =
        Arrays.copyOf(
            Files.readAllBytes(file), (int) Files.size(file) - RecordFraming.HEADER_BYTES);
    for (int end = soundBytes; end < whole.length; end++) {
      byte[] cut = Arrays.copyOf(whole, end);
      for (byte[] torn : List.of(cut, Arrays.copyOf(cut, whole.length))) {
        Files.write(file, torn);
        Files.write(folder.resolve(EndNote.FILE_NAME), new EndNote(0, soundBytes).bytes().array());
        try (FileLog log = new FileLog(folder)) {
          assertThat(texts(log, 0)).containsExactly("one", "two");
          assertThat(texts(log, 3)).isEmpty();
          assertThat(log.append(3, bytes("again"))).containsExactly(0);
        }
      }
    }
  }

  @Test
  void damageToAnyByteOfASyncedRecordStopsTheStartAndChangesNothing() throws IOException {
    writeTwoRecords();
    Path file = segments().getFirst();
    byte[] whole = Files.readAllBytes(file);
    for (int at = 0; at < whole.length - RecordFraming.HEADER_BYTES; at++) {
      byte[] damaged = whole.clone();
      damaged[at] ^= 0x10;
      Files.write(file, damaged);
      assertThatThrownBy(() -> new FileLog(folder))
          .isInstanceOf(FatalException.class)
          .hasMessageContainingAll("damaged", file.toString());
      assertThat(file).hasBinaryContent(damaged);
    }
  }

  @Test
  void soDoesAnEndThatIsCutOffOrBlankedWithItsSeal() throws IOException {
    writeTwoRecords();
    Path file = segments().getFirst();
    byte[] whole = Files.readAllBytes(file);
    for (int end = 0; end < whole.length - RecordFraming.HEADER_BYTES; end++) {
      byte[] cut = Arrays.copyOf(whole, end);
      for (byte[] damaged : List.of(cut, Arrays.copyOf(cut, whole.length))) {
        Files.write(file, damaged);
        assertThatThrownBy(() -> new FileLog(folder)).hasMessageContaining("damaged in " + file);
        assertThat(file).hasBinaryContent(damaged);
      }
    }
    Files.delete(file);
    assertThatThrownBy(() -> new FileLog(folder)).hasMessageContaining("damaged in " + file);
  }

  @Test
  void aDamagedNoteOfTheEndStopsNothing() throws IOException {
    writeTwoRecords();
    Path file = folder.resolve(EndNote.FILE_NAME);
    byte[] whole = Files.readAllBytes(file);
    for (int at = 0; at < whole.length; at++) {
      byte[] damaged = whole.clone();
      damaged[at] ^= 0x10;
      Files.write(file, damaged);
      try (FileLog log = new FileLog(folder)) {
        assertThat(texts(log, 3)).containsExactly("three", "four");
      }
    }
  }

  @Test
  void aRecordThatIsDamagedWhileTheLogIsOpenIsNotGivenOut() throws IOException {
    try (FileLog log = new FileLog(folder)) {
      log.append(0, bytes("one"));
      Path file = segments().getFirst();
      byte[] damaged = Files.readAllBytes(file);
      damaged[damaged.length - RecordFraming.HEADER_BYTES - 1] ^= 1;
      Files.write(file, damaged);
      assertThatThrownBy(() -> texts(log, 0)).hasMessageContaining("damaged in " + file);
    }
  }

  @Test
  void aSealThatIsMissingOrCutShortLosesNothingAndIsWrittenAgain() throws IOException {
    writeTwoRecords();
    Path file = segments().getFirst();
    byte[] whole = Files.readAllBytes(file);
    for (int end = whole.length - RecordFraming.HEADER_BYTES; end <= whole.length; end++) {
      Files.write(file, Arrays.copyOf(whole, end));
      try (FileLog log = new FileLog(folder)) {
        assertThat(texts(log, 3)).containsExactly("three", "four");
      }
      assertThat(file).hasBinaryContent(whole);
    }
  }

  @Test
  void anAppendIsSyncedBeforeItReturns() throws Exception {
    try (FileLog log = new FileLog(folder)) {
      assertThat(SyncedFiles.during(() -> log.append(0, bytes("one"))))
          .contains(segments().getFirst());
    }
  }

  @Test
  void soIsItsSeal() throws Exception {
    try (FileLog log = new FileLog(folder)) {
      Path segment = segments().getFirst();
      assertThat(SyncedFiles.during(() -> log.append(0, bytes("one"))))
          .containsSubsequence(segment, segment);
    }
  }

  @Test
  void trimmingFreesSegmentsAndKeepsOffsets() throws IOException {
    try (FileLog log = new FileLog(folder, 200)) {
      log.append(1, bytes("kept for good"));
      for (int i = 0; i < 100; i++) {
        log.append(0, bytes("record " + i));
        log.trim(0, i - 1);
      }
      assertThatThrownBy(() -> log.read(0, new long[] {97})).isInstanceOf(LogUnavailable.class);
    }
    assertThat(segments()).hasSizeLessThan(5);
    try (FileLog log = new FileLog(folder, 200)) {
      assertThat(texts(log, 1)).containsExactly("kept for good");
      assertThat(texts(log, 0)).endsWith("record 98", "record 99");
      assertThat(log.append(0, bytes("a", "b"))).containsExactly(100, 101);
    }
    Files.delete(segments().getFirst());
    assertThatThrownBy(() -> new FileLog(folder)).hasMessageContaining("a segment is missing");
  }

  @Test
  void aMillionDamagedSegmentsYieldOnlyAPrefixOfWhatWasWritten() throws IOException {
    writeTwoRecords();
    byte[] sound = Files.readAllBytes(segments().getFirst());
    List<String> written = bodies(sound);
    SplittableRandom random = new SplittableRandom(1);
    int refused = 0;
    for (int i = 0; i < 1_000_000; i++) {
      try {
        List<String> read = bodies(ByteMutations.of(sound, random));
        if (!read.equals(written.subList(0, read.size()))) {
          throw new AssertionError("Input " + i + " gave " + read);
        }
      } catch (MalformedBytes damage) {
        refused++;
      }
    }
    assertThat(refused).isBetween(100_000, 900_000);
  }

  @Test
  void aMillionBodiesThatPassedTheChecksumCannotCrashTheIndex() {
    SplittableRandom random = new SplittableRandom(1);
    List<ByteWriter> sound =
        List.of(
            new FileLogIndex().boundsRecord(),
            new FileLogIndex().appendRecord(2, bytes("one", "two")));
    for (int i = 0; i < 1_000_000; i++) {
      FileLogIndex index = new FileLogIndex();
      try {
        index.add(0, 0, new ByteReader(ByteMutations.of(sound.get(i % 2).toByteArray(), random)));
        index.isComplete();
      } catch (MalformedBytes refused) {
        // The only way in which it may fail.
      }
    }
  }

  /** Returns where the second begins. */
  private int writeTwoRecords() throws IOException {
    try (FileLog log = new FileLog(folder)) {
      log.append(0, bytes("one", "two"));
      int soundBytes = (int) Files.size(segments().getFirst()) - RecordFraming.HEADER_BYTES;
      log.append(3, bytes("three", "four"));
      return soundBytes;
    }
  }

  private static List<String> bodies(byte[] segment) {
    List<String> bodies = new ArrayList<>();
    RecordFraming.scan(
        segment, body -> bodies.add(new String(segment, body.position(), body.remaining(), UTF_8)));
    return bodies;
  }

  private List<Path> segments() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> file.toString().endsWith(".log")).sorted().toList();
    }
  }

  private static List<byte[]> bytes(String... texts) {
    return Stream.of(texts).map(text -> text.getBytes(UTF_8)).toList();
  }

  private static List<String> texts(FileLog log, int stream) {
    return log.readFrom(stream, 0).stream().map(entry -> new String(entry.bytes(), UTF_8)).toList();
  }
}
