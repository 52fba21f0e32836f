package baton.engine.batch;

import baton.engine.state.Compressor;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayDeque;

/**
 * Compresses a whole {@link BatchPart} where it is written. Small parts go through the leader and
 * into manifests, which are appended one at a time, so their size bounds the cluster's rate. A
 * compressed part cannot be joined to another.
 */
public final class PartCompression {
  /** A plain part begins with zero. */
  private static final int COMPRESSED = 1;

  /** Less hardly shrinks. */
  private static final int MIN_BYTES = 512;

  /** More goes in an append of its own, which the log's client compresses. */
  private static final int MAX_BYTES = 256 << 10;

  /**
   * The usual table is out of the cache at each use. This one halves the time, for 1% more bytes.
   */
  private static final int TABLE_BITS = 10;

  /** Setting one up is dear. There are as many as threads have used at once. */
  private static final ArrayDeque<Compressor> IDLE_COMPRESSORS = new ArrayDeque<>();

  private PartCompression() {}

  /** Returns the plain bytes unless that pays. */
  static byte[] compress(ByteWriter plain) {
    if (plain.size() < MIN_BYTES || plain.size() > MAX_BYTES) {
      return plain.toByteArray();
    }
    Compressor compressor = takeCompressor();
    try {
      byte[] compressed = compressor.compress(new byte[] {COMPRESSED}, plain);
      return compressed.length <= plain.size() ? compressed : plain.toByteArray();
    } finally {
      giveBack(compressor);
    }
  }

  private static synchronized Compressor takeCompressor() {
    return IDLE_COMPRESSORS.isEmpty() ? new Compressor(TABLE_BITS) : IDLE_COMPRESSORS.pop();
  }

  private static synchronized void giveBack(Compressor compressor) {
    IDLE_COMPRESSORS.push(compressor);
  }

  /** The part may be plain already, as may that of {@link #expand}. */
  public static int plainBytesOf(byte[] part) {
    ByteReader in = new ByteReader(part);
    return in.skipIf(COMPRESSED) ? in.readInt() : part.length;
  }

  static byte[] expand(byte[] part) {
    ByteReader in = new ByteReader(part);
    if (!in.skipIf(COMPRESSED)) {
      return part;
    }
    try (Compressor compressor = new Compressor()) {
      return compressor.expand(in);
    }
  }
}
