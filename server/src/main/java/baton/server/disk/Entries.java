package baton.server.disk;

import baton.engine.state.Block;
import baton.engine.state.Change;
import baton.engine.state.Compressor;
import baton.engine.state.HashedKey;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;

/**
 * What the records of {@link Segments} mean. One with a real key is a hot change. The others have a
 * key of one byte, and hold a {@link Block} of cold changes or the erasure of some partitions.
 */
final class Entries implements AutoCloseable {
  private static final byte[] ERASURE = {0};
  private static final byte[] BLOCK = {1};

  /** The partitions from the first up to, but without, the second. */
  record Erasure(int fromPartition, int toPartition) {}

  private record DecodedBlock(long address, List<Change> changes) {}

  private final Segments segments;

  /** As many as there have been threads at once. */
  private final Queue<Compressor> idleCompressors = new ConcurrentLinkedQueue<>();

  /** Retries and replays go through a block's keys one after another. */
  private volatile DecodedBlock lastBlock = new DecodedBlock(-1, List.of());

  Entries(Segments segments) {
    this.segments = segments;
  }

  /** Returns null if it is another kind of record. */
  static Erasure erasureIn(Change record) {
    if (!record.hasKey(ERASURE)) {
      return null;
    }
    ByteBuffer range = ByteBuffer.wrap(record.value());
    return new Erasure(range.getInt(), range.getInt());
  }

  void append(Erasure erasure) throws IOException {
    ByteBuffer range = ByteBuffer.allocate(2 * Integer.BYTES);
    range.putInt(erasure.fromPartition()).putInt(erasure.toPartition());
    segments.append(new Change(ERASURE, range.array()));
    segments.flush();
  }

  /** Returns their entries in order, the hot ones first, ready to be read. */
  List<Entry> append(List<Change> hot, List<Block> cold) throws IOException {
    List<Entry> entries = new ArrayList<>(hot.size());
    for (Change change : hot) {
      entries.add(new Entry(change, segments.append(change), Segments.sizeOf(change)));
    }
    for (Block block : cold) {
      Change record = new Change(BLOCK, valueOf(block));
      addAll(block.changes(), segments.append(record), record, entries);
    }
    segments.flush();
    return entries;
  }

  List<Block> compress(List<Change> cold) {
    return withCompressor(compressor -> Block.pack(cold, compressor));
  }

  /** Adds those that a record holds to the list. */
  void expand(long address, Change record, List<Entry> entries) {
    if (record.keyLength() > 1) {
      entries.add(new Entry(record, address, Segments.sizeOf(record)));
    } else if (record.hasKey(BLOCK)) {
      addAll(decompress(record), address, record, entries);
    }
  }

  /** Returns null if the record at that address does not have the key. */
  Entry find(long address, byte[] key) throws Damage {
    Change record = segments.recordAt(address);
    if (record.hasKey(key)) {
      return new Entry(record, address, Segments.sizeOf(record));
    }
    return record.hasKey(BLOCK) ? findInBlock(address, record, key) : null;
  }

  @Override
  public void close() {
    idleCompressors.forEach(Compressor::close);
  }

  private Entry findInBlock(long address, Change record, byte[] key) {
    if (!mayHave(record, key)) {
      return null;
    }
    DecodedBlock block = lastBlock;
    if (block.address() != address) {
      block = new DecodedBlock(address, decompress(record));
      lastBlock = block;
    }
    for (Change change : block.changes()) {
      if (change.hasKey(key)) {
        return new Entry(change, address, shareOf(record, block.changes()));
      }
    }
    return null;
  }

  private List<Change> decompress(Change record) {
    ByteReader value = new ByteReader(record.value());
    value.skip(value.readUnsigned() * Short.BYTES);
    byte[] compressed = value.readBytes();
    return withCompressor(compressor -> compressor.decompress(compressed));
  }

  private <T> T withCompressor(Function<Compressor, T> work) {
    Compressor compressor = Objects.requireNonNullElseGet(idleCompressors.poll(), Compressor::new);
    try {
      return work.apply(compressor);
    } finally {
      idleCompressors.add(compressor);
    }
  }

  /**
   * Two bytes of each key's hash go before the block. In a partition of millions of keys, many an
   * absent one shares its tag with a block, and must not cost a decompression.
   */
  private static byte[] valueOf(Block block) {
    ByteWriter out = new ByteWriter(2 * block.compressed().length);
    out.writeUnsigned(block.changes().size());
    for (Change change : block.changes()) {
      int hash = (int) change.keyHash(0);
      out.writeByte(hash).writeByte(hash >> Byte.SIZE);
    }
    return out.writeBytes(block.compressed()).toByteArray();
  }

  private static boolean mayHave(Change block, byte[] key) {
    int wanted = (char) HashedKey.of(key, 0).hash();
    ByteReader value = new ByteReader(block.value());
    for (long left = value.readUnsigned(); left > 0; left--) {
      if ((value.readByte() | value.readByte() << Byte.SIZE) == wanted) {
        return true;
      }
    }
    return false;
  }

  private static void addAll(List<Change> block, long address, Change record, List<Entry> entries) {
    int sizeBytes = shareOf(record, block);
    for (Change change : block) {
      entries.add(new Entry(change, address, sizeBytes));
    }
  }

  /** Rounded up, so that a store of nothing but live blocks never seems worth compacting. */
  private static int shareOf(Change record, List<Change> block) {
    return Math.ceilDiv(Segments.sizeOf(record), block.size());
  }
}
