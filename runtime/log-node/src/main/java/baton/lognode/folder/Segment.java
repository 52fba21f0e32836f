package baton.lognode.folder;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** One file of a replica: record batches, in the format of Kafka's protocol guide. */
public record Segment(Path file) {
  private static final int LENGTH_AT = 8;
  private static final int LENGTH_COUNTS_FROM = 12;
  private static final int EPOCH_AT = 12;
  private static final int MAGIC_AT = 16;
  private static final int CHECKSUM_AT = 17;
  private static final int CHECKSUM_COVERS_FROM = 21;
  private static final int LAST_OFFSET_DELTA_AT = 23;
  private static final int HEADER_BYTES = 27;
  private static final int MAGIC = 2;
  private static final int SECTOR_BYTES = 512;
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int TRANSFER_BYTES = 1 << 20;

  /**
   * @param endOffset follows the last good batch
   * @param damaged false if the file is whole, or ends in an append that was never finished
   */
  public record Verdict(long endOffset, long goodBytes, boolean damaged) {}

  long baseOffset() {
    return Long.parseLong(file.getFileName().toString().split("\\.")[0]);
  }

  Path index() {
    return file.resolveSibling("%020d.index".formatted(baseOffset()));
  }

  public Verdict check() throws IOException {
    long next = baseOffset();
    LeaderEpochs epochs = new LeaderEpochs(file.getParent());
    byte[] buffer = new byte[BUFFER_BYTES];
    try (var in = open()) {
      for (long position = 0; ; ) {
        ByteBuffer header = ByteBuffer.wrap(in.readNBytes(HEADER_BYTES));
        if (header.limit() < HEADER_BYTES) {
          return new Verdict(next, position, false);
        }
        long restBytes = (long) header.getInt(LENGTH_AT) + LENGTH_COUNTS_FROM - HEADER_BYTES;
        if (header.getLong(0) != next || header.get(MAGIC_AT) != MAGIC || restBytes < 0) {
          return new Verdict(next, position, true);
        }
        CRC32C checksum = checksumOf(header);
        try {
          for (long left = restBytes; left > 0; left -= BUFFER_BYTES) {
            int count = (int) Math.min(left, BUFFER_BYTES);
            in.readFully(buffer, 0, count);
            checksum.update(buffer, 0, count);
          }
        } catch (EOFException cutShort) {
          return new Verdict(next, position, endsBeforeItsLength(header, position));
        }
        if (!matches(checksum, header) || !epochs.allow(next, header.getInt(EPOCH_AT))) {
          return new Verdict(next, position, true);
        }
        next += header.getInt(LAST_OFFSET_DELTA_AT) + 1L;
        position += HEADER_BYTES + restBytes;
      }
    }
  }

  /**
   * How far the file's records went, those at and behind any damage too. A bad batch at the end
   * counts as one record, since another copy has all of it or none. It does not count if a power
   * loss explains it, because such an append was never acknowledged.
   */
  long heldOffset() throws IOException {
    return extent().heldOffset();
  }

  /** The file's records went no further. It is boundless if damage hides where the file ended. */
  long mostOffset() throws IOException {
    return extent().mostOffset();
  }

  private record Extent(long heldOffset, long mostOffset) {}

  private Extent extent() throws IOException {
    Verdict verdict = check();
    if (!verdict.damaged()) {
      boolean isWhole = verdict.goodBytes() == Files.size(file);
      return new Extent(verdict.endOffset(), isWhole ? verdict.endOffset() : Long.MAX_VALUE);
    }
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
    long offset = verdict.endOffset();
    int rest = Math.toIntExact(verdict.goodBytes());
    // A damaged length says nothing of where the next batch begins, so every position is tried.
    for (int position = rest + 1; position + HEADER_BYTES <= bytes.limit(); ) {
      if (isWholeBatch(bytes, position)) {
        long last = bytes.getLong(position) + bytes.getInt(position + LAST_OFFSET_DELTA_AT);
        offset = Math.clamp(last + 1, offset + 1, offset + Integer.MAX_VALUE);
        position += bytes.getInt(position + LENGTH_AT) + LENGTH_COUNTS_FROM;
        rest = position;
      } else {
        position++;
      }
    }
    if (rest == bytes.limit()) {
      return new Extent(offset, offset);
    }
    boolean isOneBatch =
        rest + HEADER_BYTES <= bytes.limit()
            && bytes.getInt(rest + LENGTH_AT) == bytes.limit() - rest - LENGTH_COUNTS_FROM;
    return new Extent(
        hasUnwrittenSector(bytes, rest) ? offset : offset + 1,
        isOneBatch
            ? offset + 1 + Math.max(0, bytes.getInt(rest + LAST_OFFSET_DELTA_AT))
            : Long.MAX_VALUE);
  }

  private static boolean isWholeBatch(ByteBuffer bytes, int position) {
    long batchBytes = (long) bytes.getInt(position + LENGTH_AT) + LENGTH_COUNTS_FROM;
    if (bytes.get(position + MAGIC_AT) != MAGIC
        || batchBytes < HEADER_BYTES
        || batchBytes > bytes.limit() - position) {
      return false;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(
        bytes.array(), position + CHECKSUM_COVERS_FROM, (int) batchBytes - CHECKSUM_COVERS_FROM);
    return matches(checksum, bytes.slice(position, HEADER_BYTES));
  }

  /** Such a sector reads as zeros. A few of them at either end may as well be the batch's own. */
  private static boolean hasUnwrittenSector(ByteBuffer bytes, int from) {
    for (int start = from, end; start < bytes.limit(); start = end) {
      end = Math.min(bytes.limit(), (start / SECTOR_BYTES + 1) * SECTOR_BYTES);
      if (end - start >= LENGTH_COUNTS_FROM
          && IntStream.range(start, end).allMatch(position -> bytes.get(position) == 0)) {
        return true;
      }
    }
    return false;
  }

  /** The last whole batch's leader epoch, and the offset that follows it. */
  record End(int epoch, long offset) {}

  /** Reads only the headers, so the file must have passed {@link #check}. Empty if it is. */
  Optional<End> end() throws IOException {
    End end = null;
    try (var in = open()) {
      for (long leftBytes = Files.size(file); leftBytes >= HEADER_BYTES; ) {
        ByteBuffer header = ByteBuffer.wrap(in.readNBytes(HEADER_BYTES));
        long batchBytes = (long) header.getInt(LENGTH_AT) + LENGTH_COUNTS_FROM;
        if (batchBytes < HEADER_BYTES || batchBytes > leftBytes) {
          break;
        }
        long next = header.getLong(0) + header.getInt(LAST_OFFSET_DELTA_AT) + 1;
        end = new End(header.getInt(EPOCH_AT), next);
        in.skipNBytes(batchBytes - HEADER_BYTES);
        leftBytes -= batchBytes;
      }
    }
    return Optional.ofNullable(end);
  }

  /** About a megabyte, from the batch that begins at that offset. Their checksums are not read. */
  byte[] batchesFrom(long offset) throws IOException {
    ByteArrayOutputStream found = new ByteArrayOutputStream();
    try (var in = open()) {
      for (long leftBytes = Files.size(file);
          leftBytes >= HEADER_BYTES && found.size() < TRANSFER_BYTES; ) {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
        in.readFully(header.array());
        long batchBytes = (long) header.getInt(LENGTH_AT) + LENGTH_COUNTS_FROM;
        if (batchBytes < HEADER_BYTES || batchBytes > leftBytes) {
          break;
        }
        if (found.size() > 0 || header.getLong(0) == offset) {
          found.write(header.array());
          found.write(in.readNBytes((int) batchBytes - HEADER_BYTES));
        } else {
          in.skipNBytes(batchBytes - HEADER_BYTES);
        }
        leftBytes -= batchBytes;
      }
    }
    return found.toByteArray();
  }

  /** Adds the sound batches that end after that offset, until the page has so many bytes. */
  void addWholeBatches(long offset, ByteArrayOutputStream page, int pageBytes) throws IOException {
    try (var in = open()) {
      for (long leftBytes = Files.size(file);
          leftBytes >= HEADER_BYTES && page.size() < pageBytes; ) {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
        in.readFully(header.array());
        long batchBytes = (long) header.getInt(LENGTH_AT) + LENGTH_COUNTS_FROM;
        if (batchBytes < HEADER_BYTES || batchBytes > leftBytes) {
          break;
        } else if (header.getLong(0) + header.getInt(LAST_OFFSET_DELTA_AT) < offset) {
          in.skipNBytes(batchBytes - HEADER_BYTES);
        } else {
          byte[] batch = Arrays.copyOf(header.array(), (int) batchBytes);
          in.readFully(batch, HEADER_BYTES, batch.length - HEADER_BYTES);
          if (isWholeBatch(ByteBuffer.wrap(batch), 0)) {
            page.write(batch);
          }
        }
        leftBytes -= batchBytes;
      }
    }
  }

  /** Every batch that passes its checksum, behind damage too. Their offsets have no checksum. */
  byte[] soundBatches() throws IOException {
    ByteBuffer bytes = bytesFrom(0);
    ByteArrayOutputStream found = new ByteArrayOutputStream();
    for (int position = 0; position + HEADER_BYTES <= bytes.limit(); ) {
      if (isWholeBatch(bytes, position)) {
        int batchBytes = bytes.getInt(position + LENGTH_AT) + LENGTH_COUNTS_FROM;
        found.write(bytes.array(), position, batchBytes);
        position += batchBytes;
      } else {
        position++;
      }
    }
    return found.toByteArray();
  }

  static Optional<ByteBuffer> firstIfWhole(byte[] batches) {
    ByteBuffer bytes = ByteBuffer.wrap(batches);
    return batches.length >= HEADER_BYTES && isWholeBatch(bytes, 0)
        ? Optional.of(bytes.limit(bytes.getInt(LENGTH_AT) + LENGTH_COUNTS_FROM))
        : Optional.empty();
  }

  /** A batch's first offset and leader epoch. */
  record Start(long offset, int epoch) {}

  /** Empty unless they begin with a whole batch. */
  static Optional<Start> startOf(byte[] batches) {
    return firstIfWhole(batches).map(batch -> startAt(batch, 0));
  }

  private static Start startAt(ByteBuffer bytes, int position) {
    return new Start(bytes.getLong(position), bytes.getInt(position + EPOCH_AT));
  }

  /**
   * A whole batch behind the damaged one at that position. A caller may have put the bytes of a
   * batch into a record, so this takes the one that the damaged batch's length leads to. If that
   * length is damaged too, it takes the first of the file's last run of whole batches.
   */
  Optional<Start> wholeBatchBehind(long position) throws IOException {
    ByteBuffer bytes = bytesFrom(position);
    if (bytes.limit() < HEADER_BYTES) {
      return Optional.empty();
    }
    long next = (long) bytes.getInt(LENGTH_AT) + LENGTH_COUNTS_FROM;
    if (next == bytes.limit()) {
      return Optional.empty();
    }
    if (next > 0 && next + HEADER_BYTES <= bytes.limit() && isWholeBatch(bytes, (int) next)) {
      return Optional.of(startAt(bytes, (int) next));
    }
    Optional<Start> found = Optional.empty();
    for (int at = 1, runEnd = 0; at + HEADER_BYTES <= bytes.limit(); ) {
      if (isWholeBatch(bytes, at)) {
        found = at == runEnd ? found : Optional.of(startAt(bytes, at));
        at += bytes.getInt(at + LENGTH_AT) + LENGTH_COUNTS_FROM;
        runEnd = at;
      } else {
        at++;
      }
    }
    return found;
  }

  interface Epochs {
    /** Whether this replica's batch at that offset was of that epoch. */
    boolean allow(long offset, int epoch) throws IOException;
  }

  /**
   * Checks a peer's batches as far as they can stand in this file: they follow its whole part and
   * each other, begin below {@code limitOffset}, and are of the epochs that this replica had. The
   * list of those has no checksum, so on its word no whole batch gives way to other records.
   *
   * @return where they end, and how many of their bytes fit
   */
  Verdict checkReplacement(byte[] batches, Verdict whole, long limitOffset, Epochs epochs)
      throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(batches);
    ByteBuffer own = bytesFrom(whole.goodBytes());
    int position = 0;
    long next = whole.endOffset();
    while (next < limitOffset
        && beginsAt(bytes, position, next)
        && epochs.allow(next, bytes.getInt(position + EPOCH_AT))
        && (!beginsAt(own, position, next)
            || own.getInt(position + CHECKSUM_AT) == bytes.getInt(position + CHECKSUM_AT))) {
      next += bytes.getInt(position + LAST_OFFSET_DELTA_AT) + 1L;
      position += bytes.getInt(position + LENGTH_AT) + LENGTH_COUNTS_FROM;
    }
    return new Verdict(next, position, false);
  }

  /** Whether a whole batch with that first offset is at that position. */
  private static boolean beginsAt(ByteBuffer bytes, int position, long offset) {
    return position + HEADER_BYTES <= bytes.limit()
        && bytes.getLong(position) == offset
        && isWholeBatch(bytes, position);
  }

  private ByteBuffer bytesFrom(long position) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      in.skipNBytes(position);
      return ByteBuffer.wrap(in.readAllBytes());
    }
  }

  /** The checksum leaves out the length, and a damaged length looks like an unfinished append. */
  private boolean endsBeforeItsLength(ByteBuffer header, long position) throws IOException {
    CRC32C checksum = checksumOf(header);
    try (InputStream in = open()) {
      in.skipNBytes(position + HEADER_BYTES);
      for (int next = in.read(); next >= 0; next = in.read()) {
        checksum.update(next);
        if (matches(checksum, header)) {
          return true;
        }
      }
    }
    return false;
  }

  private DataInputStream open() throws IOException {
    return new DataInputStream(new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES));
  }

  private static CRC32C checksumOf(ByteBuffer header) {
    CRC32C checksum = new CRC32C();
    checksum.update(header.array(), CHECKSUM_COVERS_FROM, HEADER_BYTES - CHECKSUM_COVERS_FROM);
    return checksum;
  }

  private static boolean matches(CRC32C checksum, ByteBuffer header) {
    return (int) checksum.getValue() == header.getInt(CHECKSUM_AT);
  }
}
