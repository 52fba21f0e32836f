package baton.server.disk.hash;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlotFileTest {
  private final long[] slots = new Random(1).longs(200).sorted().toArray();
  private SlotFile file;

  @BeforeEach
  void write(@TempDir Path folder) throws IOException {
    try (var writer = new SlotFileWriter(folder, ByteBuffer.allocateDirect(256), slots.length)) {
      for (long slot : slots) {
        writer.add(slot);
      }
      file = writer.finish(0);
    }
  }

  @AfterEach
  void free() {
    file.free();
  }

  @Test
  void everySlotIsFoundAndCopiedInPiecesOfAnySize() throws Damage {
    findAll(file);
    for (int size = 1; size < 20; size++) {
      LongBuffer all = LongBuffer.allocate(slots.length);
      long[] piece = new long[size];
      for (int place = 0; place < file.placeCount(); place += size) {
        all.put(piece, 0, file.copy(place, file.placeCount(), piece));
      }
      assertThat(all.array()).isEqualTo(slots);
    }
  }

  @Test
  void aFlippedBitNeverHidesAKey() {
    for (int word = 0; word < file.words().capacity(); word++) {
      int at = word;
      requireNoticed(words -> words[at] ^= 1L << (at * 7), at);
    }
  }

  @Test
  void norDoesALineOfZerosOrOneFromElsewhere() {
    requireNoticed(words -> Arrays.fill(words, 16, 24, 0), 16);
    requireNoticed(words -> System.arraycopy(words, 8, words, 16, 8), 16);
  }

  private void requireNoticed(Consumer<long[]> harm, int harmedWord) {
    long[] words = new long[file.words().capacity()];
    file.words().get(0, words);
    harm.accept(words);
    SlotFile harmed = new SlotFile(LongBuffer.wrap(words), file.salt(), file.homeCount(), 0, null);
    int place = harmedWord / SlotFile.WORDS_IN_A_LINE * SlotFile.SLOTS_IN_A_LINE;
    assertThatThrownBy(() -> harmed.slotAt(place)).isInstanceOf(Damage.class);
    assertThatThrownBy(() -> harmed.copy(0, harmed.placeCount(), words.clone()))
        .isInstanceOf(Damage.class);
  }

  private void findAll(SlotFile searched) throws Damage {
    for (long slot : slots) {
      assertThat(searched.slotAt(searched.placeOf(Slot.tagIn(slot)))).isEqualTo(slot);
    }
  }
}
