package baton.engine.cluster.storage;

import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.format.Receipt;
import baton.engine.cluster.port.Log;
import baton.engine.state.Change;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.MalformedBytes;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Changes that belong to a few partitions, compressed once for both the log and the standby.
 *
 * @param bytes the plain size, and then a Zstandard frame
 */
public record Chunk(BitSet partitions, byte[] bytes, int plainBytes) {
  private static final int COMPRESSION_LEVEL = 1;

  /** Leaves room for the last change, so that most chunks are one record of the log. */
  private static final int FULL_BYTES = Log.MAX_RECORD_BYTES - 200_000;

  public static List<Change> decode(byte[] bytes) {
    List<Change> changes = new ArrayList<>();
    for (ByteReader in = new ByteReader(decompress(bytes)); in.hasMore(); ) {
      Change change = new Change(in.readBytes(), in.readBytes());
      if (change.key().length < 2) {
        throw new MalformedBytes("a key has no partition");
      }
      changes.add(change);
    }
    return changes;
  }

  /** Blocks. Appends a few megabytes at a time, so that each append is quick. */
  public static List<Part> appendAll(Log log, int stream, List<Chunk> chunks) {
    List<Receipt> receipts = new ArrayList<>();
    for (List<Chunk> group : Groups.of(chunks, Chunk::plainBytes)) {
      receipts.addAll(Blobs.write(log, stream, group.stream().map(Chunk::bytes).toList()));
    }
    return IntStream.range(0, chunks.size())
        .mapToObj(
            i -> new Part(chunks.get(i).partitions(), receipts.get(i), chunks.get(i).plainBytes()))
        .toList();
  }

  private static byte[] compress(ByteWriter plain) {
    byte[] room = new byte[Integer.BYTES + (int) Zstd.compressBound(plain.size())];
    ByteBuffer.wrap(room).order(ByteOrder.LITTLE_ENDIAN).putInt(plain.size());
    int frameRoom = room.length - Integer.BYTES;
    long frameBytes =
        Zstd.compressByteArray(
            room, Integer.BYTES, frameRoom, plain.array(), 0, plain.size(), COMPRESSION_LEVEL);
    return Arrays.copyOf(room, Integer.BYTES + (int) frameBytes);
  }

  private static byte[] decompress(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    int size = in.readInt();
    int start = in.position();
    if (size <= 0
        || !in.hasMore()
        || size != Zstd.getFrameContentSize(bytes, start, in.remaining())) {
      throw new MalformedBytes("a chunk's two sizes differ");
    }
    try {
      byte[] plain = new byte[size];
      Zstd.decompressByteArray(plain, 0, size, bytes, start, in.remaining());
      return plain;
    } catch (ZstdException damaged) {
      throw new MalformedBytes("a chunk cannot be decompressed: " + damaged.getMessage());
    }
  }

  /** Packs changes into chunks. */
  public static final class Packer {
    private final List<Chunk> chunks = new ArrayList<>();
    private final ByteWriter out = new ByteWriter();
    private BitSet partitions = new BitSet();

    public void add(Change change) {
      out.writeBytes(change.key()).writeBytes(change.value());
      partitions.set(change.partition());
      if (out.size() >= FULL_BYTES) {
        seal();
      }
    }

    public int fullChunks() {
      return chunks.size();
    }

    /** Hands over everything so far. */
    public List<Chunk> take() {
      if (out.size() > 0) {
        seal();
      }
      List<Chunk> taken = List.copyOf(chunks);
      chunks.clear();
      return taken;
    }

    private void seal() {
      chunks.add(new Chunk(partitions, compress(out), out.size()));
      partitions = new BitSet();
      out.clear();
    }
  }
}
