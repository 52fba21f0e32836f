package baton.engine.state;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.MalformedBytes;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.util.Arrays;
import java.util.List;

/**
 * Turns a run of encoded changes into its size and a Zstandard frame, and back. It keeps native
 * memory between calls, since setting that up costs as much as a small frame. One thread at a time.
 */
public final class Compressor implements AutoCloseable {
  private static final int LEVEL = 1;

  private final int tableBits;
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
    if (compressing == null) {
      compressing = new ZstdCompressCtx().setLevel(LEVEL).setHashLog(tableBits);
    }
    int size = changes.size();
    ByteWriter out = new ByteWriter(Integer.BYTES + (int) Zstd.compressBound(size)).writeInt(size);
    byte[] room = out.array();
    int frameBytes =
        compressing.compressByteArray(
            room, out.size(), room.length - out.size(), changes.array(), 0, size);
    return Arrays.copyOf(room, out.size() + frameBytes);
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
