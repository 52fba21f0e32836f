package baton.server.disk.hash;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;

/** Makes a {@link SlotFile} from slots that come in order. */
final class SlotFileWriter implements Closeable {
  private final FileChannel channel;
  private final ByteBuffer buffer;
  private final int homeCount;
  private final long salt = ThreadLocalRandom.current().nextLong();
  private int writtenWords;
  private int nextPlace;

  /** A third of the places stay empty. */
  SlotFileWriter(Path folder, ByteBuffer buffer, int slotCount) throws IOException {
    Path file = Files.createTempFile(folder, "table", null);
    channel = FileChannel.open(file, READ, WRITE, DELETE_ON_CLOSE);
    this.buffer = buffer.order(ByteOrder.nativeOrder());
    homeCount = slotCount + slotCount / 2 + 1;
    clearBuffer();
  }

  void add(long slot) throws IOException {
    putAt(Math.max(nextPlace, Slot.homeOf(Slot.tagIn(slot), homeCount)), slot);
  }

  SlotFile finish(long leastAddress) throws IOException {
    putAt(Math.max(nextPlace, homeCount), Slot.EMPTY);
    write(
        Math.ceilDiv(nextPlace, SlotFile.SLOTS_IN_A_LINE) * SlotFile.WORDS_IN_A_LINE
            - writtenWords);
    Arena arena = Arena.ofShared();
    MemorySegment mapped = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
    mapped.load(); // Or the readers would take the page faults.
    return new SlotFile(
        SlotFile.longsIn(mapped.asByteBuffer()), salt, homeCount, leastAddress, arena);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void putAt(int place, long slot) throws IOException {
    int word = SlotFile.wordOf(place);
    while (word - writtenWords >= buffer.capacity() / Long.BYTES) {
      write(buffer.capacity() / Long.BYTES);
      clearBuffer();
    }
    buffer.putLong((word - writtenWords) * Long.BYTES, slot);
    nextPlace = place + 1;
  }

  private void write(int wordCount) throws IOException {
    SlotFile.seal(buffer.limit(wordCount * Long.BYTES).asLongBuffer(), writtenWords, salt);
    while (buffer.hasRemaining()) {
      channel.write(buffer);
    }
    writtenWords += wordCount;
  }

  private void clearBuffer() {
    MemorySegment.ofBuffer(buffer.clear()).fill((byte) 0);
  }
}
