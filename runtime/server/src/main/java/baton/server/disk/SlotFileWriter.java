package baton.server.disk;

import static baton.server.disk.SlotFile.SLOTS_IN_A_LINE;
import static baton.server.disk.SlotFile.WORDS_IN_A_LINE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import baton.server.memory.MappedFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/** Makes a {@link SlotFile} from slots that come in the order of their tags. */
final class SlotFileWriter implements Closeable {
  private final FileChannel channel;
  private final SummaryFile.Writer summaries;
  private final ByteBuffer buffer;
  private final long[] words;
  private final int homeCount;
  private final TagFilter.Builder filter;
  private final long salt = ThreadLocalRandom.current().nextLong();
  private int writtenWords;
  private int nextPlace;
  private int slotCount;

  /** At least a fifth of the places stay empty. The buffer holds whole lines. */
  SlotFileWriter(Path file, ByteBuffer buffer, int maxSlots, TagFilter.Builder filter)
      throws IOException {
    this.filter = filter;
    channel = openUnlinked(file);
    summaries = new SummaryFile.Writer(openUnlinked(file));
    this.buffer = buffer.order(ByteOrder.LITTLE_ENDIAN);
    words = new long[buffer.capacity() / Long.BYTES];
    homeCount = maxSlots + maxSlots / 4 + 1;
  }

  /** For a slot without a summary. */
  void add(long slot) throws IOException {
    add(slot, 0, EntrySizes.NONE);
  }

  void add(long slot, long fingerprint, int sizes) throws IOException {
    putAt(Math.max(nextPlace, IndexSlot.homeOf(IndexSlot.tagIn(slot), homeCount)), slot);
    int tag = IndexSlot.tagIn(slot);
    if (!IndexSlot.isOfAName(tag)) {
      summaries.add(fingerprint, sizes);
    }
    if (IndexSlot.isOfAName(tag) || sizes == EntrySizes.NONE) {
      filter.add(tag);
    }
    slotCount++;
  }

  SlotFile finish() throws IOException {
    putAt(Math.max(nextPlace, homeCount), IndexSlot.EMPTY);
    write(Math.ceilDiv(nextPlace, SLOTS_IN_A_LINE) * WORDS_IN_A_LINE - writtenWords);
    MappedFile mapped = new MappedFile(channel, (long) writtenWords * Long.BYTES);
    mapped.load();
    return new SlotFile(
        mapped, salt, homeCount, slotCount, filter.buildBeside(mapped), summaries.finish());
  }

  @Override
  public void close() throws IOException {
    try (channel) {
      summaries.close();
    }
  }

  /** The file loses its name at once, so the next one can have it. */
  private static FileChannel openUnlinked(Path file) throws IOException {
    return FileChannel.open(file, CREATE, TRUNCATE_EXISTING, READ, WRITE, DELETE_ON_CLOSE);
  }

  private void putAt(int place, long slot) throws IOException {
    int word = SlotFile.wordOf(place);
    while (word - writtenWords >= words.length) {
      write(words.length);
      Arrays.fill(words, 0);
    }
    words[word - writtenWords] = slot;
    nextPlace = place + 1;
  }

  private void write(int wordCount) throws IOException {
    for (int first = 0; first < wordCount; first += WORDS_IN_A_LINE) {
      long sum = SlotFile.emptySum(writtenWords + first, salt);
      for (int i = 0; i < SLOTS_IN_A_LINE; i++) {
        sum += SlotFile.termOf(words[first + i], i);
      }
      words[first + SLOTS_IN_A_LINE] = sum;
    }
    buffer.clear().limit(wordCount * Long.BYTES).asLongBuffer().put(words, 0, wordCount);
    while (buffer.hasRemaining()) {
      channel.write(buffer);
    }
    writtenWords += wordCount;
  }
}
