package baton.server.disk;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.server.memory.MappedFile;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlotFileTest {
  private final long[] slots = new Random(1).longs(200).sorted().toArray();
  private SlotFile file;

  @TempDir Path folder;

  @BeforeEach
  void write() throws IOException {
    try (var writer =
        new SlotFileWriter(
            folder.resolve("table"),
            ByteBuffer.allocateDirect(256),
            slots.length,
            new TagFilter.Builder(slots.length, 1 << 20))) {
      for (long slot : slots) {
        writer.add(slot);
      }
      file = writer.finish();
    }
  }

  @AfterEach
  void free() {
    file.words().close();
  }

  @Test
  void everySlotIsFoundAndVisitedUnlessSkipped() throws IOException {
    BitSet skipped = new BitSet();
    LongArrayList expected = new LongArrayList();
    for (int i = 0; i < slots.length; i++) {
      int place = file.placeOf(IndexSlot.tagIn(slots[i]));
      assertThat(file.uncheckedSlotAt(place)).isEqualTo(slots[i]);
      assertThat(file.newestWith(IndexSlot.tagIn(slots[i]), slots[i] & 1L << 39))
          .isEqualTo(slots[i] & (1L << 40) - 1);
      if (i % 3 == 0) {
        skipped.set(place);
      } else {
        expected.add(slots[i]);
      }
    }
    LongArrayList visited = new LongArrayList();
    file.visitAll(skipped, visited::add);
    assertThat(visited.toLongArray()).isEqualTo(expected.toLongArray());
  }

  @Test
  void aFlippedBitNeverHidesAKey() throws IOException {
    for (int word = 0; word < wordCount(); word++) {
      int at = word;
      requireNoticed(words -> words[at] ^= 1L << (at * 7), at);
    }
  }

  @Test
  void norDoesALineOfZerosOrOneFromElsewhere() throws IOException {
    requireNoticed(words -> Arrays.fill(words, 16, 24, 0), 16);
    requireNoticed(words -> System.arraycopy(words, 8, words, 16, 8), 16);
  }

  private void requireNoticed(Consumer<long[]> harm, int harmedWord) throws IOException {
    long[] words = new long[wordCount()];
    Arrays.setAll(words, word -> file.words().longAt((long) word * Long.BYTES));
    harm.accept(words);
    ByteBuffer bytes = ByteBuffer.allocate(words.length * Long.BYTES).order(LITTLE_ENDIAN);
    bytes.asLongBuffer().put(words);
    try (FileChannel channel =
            FileChannel.open(Files.write(folder.resolve("harmed"), bytes.array()));
        MappedFile mapped = new MappedFile(channel, channel.size())) {
      SlotFile harmed =
          new SlotFile(
              mapped,
              file.salt(),
              file.homeCount(),
              file.slotCount(),
              file.filter(),
              file.summaries());
      int line = harmedWord / SlotFile.WORDS_IN_A_LINE;
      for (long slot : slots) {
        int tag = IndexSlot.tagIn(slot);
        int firstLine = IndexSlot.homeOf(tag, file.homeCount()) / SlotFile.SLOTS_IN_A_LINE;
        if (firstLine <= line && line <= file.placeOf(tag) / SlotFile.SLOTS_IN_A_LINE) {
          assertThatThrownBy(() -> harmed.placeOf(tag)).isInstanceOf(StoreCorrupted.class);
          assertThatThrownBy(() -> harmed.newestWith(tag, 0)).isInstanceOf(StoreCorrupted.class);
        }
      }
      assertThatThrownBy(() -> harmed.after(line * SlotFile.SLOTS_IN_A_LINE - 1))
          .isInstanceOf(StoreCorrupted.class);
      assertThatThrownBy(() -> harmed.visitAll(new BitSet(), _ -> {}))
          .isInstanceOf(StoreCorrupted.class);
    }
  }

  private int wordCount() {
    return (int) file.words().sizeBytes() / Long.BYTES;
  }
}
