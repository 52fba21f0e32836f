package baton.server.disk;

import baton.engine.cluster.format.Blobs;
import baton.server.files.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Optional;

/**
 * A small record that is replaced hundreds of times a second, and outlasts a loss of power.
 *
 * <p>The file has two slots of a page each, which are written in turn, so a torn write spares the
 * record before it. Its size never changes, so a sync need not wait for the file system's journal.
 * A slot holds a checksum, a serial number, a length and the record. Safe for several threads.
 */
final class SyncedNote {
  static final int SLOT_BYTES = 4096;

  private final Path file;
  private boolean hasBothSlots;
  private long serial;

  /** Null if the file has none that is sound. */
  private volatile byte[] latest;

  SyncedNote(Path file) throws IOException {
    this.file = file;
    byte[] bytes = Files.isRegularFile(file) ? Files.readAllBytes(file) : new byte[0];
    hasBothSlots = bytes.length == 2 * SLOT_BYTES;
    for (int start = 0; start + SLOT_BYTES <= bytes.length; start += SLOT_BYTES) {
      ByteBuffer slot = ByteBuffer.wrap(Arrays.copyOfRange(bytes, start, start + SLOT_BYTES));
      boolean isSound = slot.getInt() == Blobs.checksum(slot.array(), Integer.BYTES);
      long itsSerial = slot.getLong();
      if (isSound && itsSerial > serial) {
        byte[] record = new byte[slot.getInt()];
        slot.get(record);
        serial = itsSerial;
        latest = record;
      }
    }
  }

  /** Does not block. */
  Optional<byte[]> read() {
    return Optional.ofNullable(latest);
  }

  synchronized void write(byte[] record) throws IOException {
    ByteBuffer slot = ByteBuffer.allocate(SLOT_BYTES);
    slot.putInt(0).putLong(serial + 1).putInt(record.length).put(record);
    slot.putInt(0, Blobs.checksum(slot.array(), Integer.BYTES)).clear();
    try (FileChannel out =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      writeSlot(out, slot, serial + 1);
      if (!hasBothSlots) {
        writeSlot(out, slot.clear(), serial);
        DurableFiles.sync(file.toAbsolutePath().getParent());
        hasBothSlots = true;
      }
    }
    serial++;
    latest = record;
  }

  private static void writeSlot(FileChannel out, ByteBuffer slot, long turn) throws IOException {
    while (slot.hasRemaining()) {
      out.write(slot, turn % 2 * SLOT_BYTES + slot.position());
    }
    out.force(/* metaData= */ false);
  }
}
