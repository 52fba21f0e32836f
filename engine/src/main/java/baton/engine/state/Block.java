package baton.engine.state;

import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * A few cold changes to distinct keys. The owner compresses them once, and the log, its own store
 * and its standby's all keep those bytes. Reading one key decompresses the whole block.
 */
@SuppressWarnings("ArrayRecordComponent")
public record Block(byte[] compressed, List<Change> changes) {
  /** Larger ones hardly compress better, and take longer to read. */
  private static final int PLAIN_BYTES = 8 << 10;

  public static Block decode(byte[] compressed, Compressor compressor) {
    return new Block(compressed, compressor.decompress(compressed));
  }

  /** Whoever decodes the blocks finds these changes marked as cold. */
  public static List<Block> pack(List<Change> changes, Compressor compressor) {
    List<Block> blocks = new ArrayList<>();
    ByteWriter plain = new ByteWriter(changes.isEmpty() ? 0 : PLAIN_BYTES);
    for (int from = 0, to = 0; from < changes.size(); from = to) {
      plain.clear();
      do {
        changes.get(to++).writeAsCold(plain);
      } while (to < changes.size() && plain.size() + changes.get(to).sizeBytes() <= PLAIN_BYTES);
      blocks.add(new Block(compressor.compress(plain), List.copyOf(changes.subList(from, to))));
    }
    return blocks;
  }
}
