package baton.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SyncedNoteTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aTornWriteLeavesTheRecordBefore(int count, @TempDir Path folder) throws IOException {
    Path file = folder.resolve("note");
    for (byte i = 1; i <= count; i++) {
      new SyncedNote(file).write(new byte[] {i});
    }
    byte[] before = Files.readAllBytes(file);
    new SyncedNote(file).write(new byte[] {9, 9});
    assertThat(new SyncedNote(file).read()).contains(new byte[] {9, 9});

    byte[] torn = Files.readAllBytes(file);
    int changed = Arrays.mismatch(before, torn);
    torn[changed] = before[changed];
    Files.write(file, torn);

    assertThat(new SyncedNote(file).read()).contains(new byte[] {(byte) count});
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, SyncedNote.SLOT_BYTES, 2 * SyncedNote.SLOT_BYTES})
  void aFileOfZerosHasNoRecordAndTakesOne(int size, @TempDir Path folder) throws IOException {
    Path file = Files.write(folder.resolve("note"), new byte[size]);
    SyncedNote note = new SyncedNote(file);
    assertThat(note.read()).isEmpty();

    note.write(new byte[] {1});

    assertThat(new SyncedNote(file).read()).contains(new byte[] {1});
  }
}
