package baton.engine.state;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.MalformedBytes;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.util.List;

/**
 * Turns a run of encoded changes into its size and a Zstandard frame, and back. It keeps native
 * memory between calls, since setting that up costs as much as a small frame. One thread at a time.
 */
public final class Compressor implements AutoCloseable {
  private static final int LEVEL = 1;
  private static final int MAX_KEPT_BYTES = 64 << 10;
  private static final byte[] NO_PREFIX = {};

  private final int tableBits;
  private byte[] keptRoom = {};
  private ZstdCompressCtx compressing;
  private ZstdDecompressCtx decompressing;

  public Compressor() {
    this(0);
  }

  /** It finds repeats in a table of two to that power of entries. Zero leaves that to Zstandard. */
  public Compressor(int tableBits) {
    this.tableBits = tableBits;
  }

  public byte[] compress(ByteWriter changes) {
    return compress(NO_PREFIX, changes);
  }

  /** The result begins with those bytes. */
  public byte[] compress(byte[] prefix, ByteWriter changes) {
    if (compressing == null) {
      compressing = new ZstdCompressCtx().setLevel(LEVEL).setHashLog(tableBits);
    }
    int size = changes.size();
    int roomBytes = (int) Zstd.compressBound(size);
    byte[] room = roomBytes <= keptRoom.length ? keptRoom : new byte[roomBytes];
    keptRoom = room.length <= MAX_KEPT_BYTES ? room : keptRoom;
    int frameBytes = compressing.compressByteArray(room, 0, roomBytes, changes.array(), 0, size);
    return new ByteWriter(prefix.length + Integer.BYTES + frameBytes)
        .writeRaw(prefix, 0, prefix.length)
        .writeInt(size)
        .writeRaw(room, 0, frameBytes)
        .array();
  }

  /** Throws {@link MalformedBytes} at anything that {@link #compress} did not return. */
  public List<Change> decompress(byte[] compressed) {
    byte[] plain = expand(new ByteReader(compressed));
    return Change.allIn(plain, plain.length);
  }

  @Override
  public void close() {
    if (compressing != null) {
      compressing.close();
    }
    if (decompressing != null) {
      decompressing.close();
    }
  }

  /** Reads to the reader's end, and returns the bytes that {@link #compress} was given. */
  public byte[] expand(ByteReader in) {
    byte[] compressed = in.array();
    int size = in.readInt();
    int start = in.position();
    if (size < 0
        || !in.hasMore()
        || size != Zstd.getFrameContentSize(compressed, start, in.remaining())) {
      throw new MalformedBytes("the two sizes of some compressed changes differ");
    }
    if (decompressing == null) {
      decompressing = new ZstdDecompressCtx();
    }
    try {
      byte[] plain = new byte[size];
      decompressing.decompressByteArray(plain, 0, size, compressed, start, in.remaining());
      return plain;
    } catch (ZstdException damaged) {
      throw new MalformedBytes("changes cannot be decompressed: " + damaged.getMessage());
    }
  }
}
