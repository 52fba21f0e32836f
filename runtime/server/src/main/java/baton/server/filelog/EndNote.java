package baton.server.filelog;

import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.MalformedBytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * How far the log has been synced. It has a file of its own, since whatever cuts a segment short,
 * or blanks its last sector, takes the seal along with the record. It is written after each sync
 * and is not synced itself, so it may be behind, but is never ahead.
 */
record EndNote(long segment, int position) {
  /** It sorts first, so that whoever copies a running log in order takes it before the records. */
  static final String FILE_NAME = "0-end";

  private static final EndNote NONE = new EndNote(-1, 0);

  /** One that is missing or damaged claims nothing. */
  static EndNote read(Path folder) throws IOException {
    Path file = folder.resolve(FILE_NAME);
    List<EndNote> found = new ArrayList<>();
    try {
      RecordFraming.scan(
          Files.exists(file) ? Files.readAllBytes(file) : new byte[0],
          body -> found.add(new EndNote(body.readLong(), body.readInt())));
    } catch (MalformedBytes damage) {
      return NONE;
    }
    return found.isEmpty() ? NONE : found.getFirst();
  }

  /** Always of one length. */
  ByteBuffer bytes() {
    ByteWriter body = new ByteWriter().writeLong(segment).writeInt(position);
    return RecordFraming.frame(0, body.array(), body.size());
  }

  boolean isBeyond(long lastSegment, int endPosition) {
    return segment > lastSegment || (segment == lastSegment && position > endPosition);
  }
}
