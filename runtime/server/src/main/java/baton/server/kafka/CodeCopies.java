package baton.server.kafka;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Where the records of code that 0.2 wrote have their copies. A retention time would expire the
 * originals, which are dated 1970, but rosters and disks name them by offset for as long as the
 * cluster lives. So they keep those offsets, and this table leads a reader to the copies.
 */
record CodeCopies(Map<Long, Long> copyByOriginal) {
  static final CodeCopies NONE = new CodeCopies(Map.of());

  static CodeCopies decode(byte[] table) {
    Map<Long, Long> copies = new HashMap<>();
    for (ByteBuffer pairs = ByteBuffer.wrap(table); pairs.hasRemaining(); ) {
      copies.put(pairs.getLong(), pairs.getLong());
    }
    return new CodeCopies(copies);
  }

  byte[] encode() {
    ByteBuffer pairs = ByteBuffer.allocate(2 * Long.BYTES * copyByOriginal.size());
    copyByOriginal.forEach((original, copy) -> pairs.putLong(original).putLong(copy));
    return pairs.array();
  }

  /** The offset of each record's copy, or its own if it has none. */
  long[] locate(long[] offsets) {
    return Arrays.stream(offsets).map(own -> copyByOriginal.getOrDefault(own, own)).toArray();
  }
}
