package baton.engine.cluster.control;

import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.format.RecordCodec;
import baton.engine.cluster.format.Tag;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Streams;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.List;

/**
 * One record of the control log. Being in the log is not enough: a record is committed only if it
 * meets the rule stated on its type, which every reader applies alike. So a record that lands late,
 * or twice, is harmless.
 */
public sealed interface ControlRecord {
  int FORMAT_VERSION = 14;
  RecordCodec<ControlRecord> CODEC = RecordCodec.of(ControlRecord.class);

  /**
   * A worker's bid to lead the next generation. It is committed only if {@code deposes} is still
   * the latest generation, so the first of several claims wins.
   */
  record Claim(long deposes, ClusterMember claimant) implements ControlRecord {}

  /**
   * A leader's entries. They are committed only if their generation is the latest, and {@code
   * previous} is the offset of the last committed record. A leader names only a record that it
   * knows to be committed, so even a rejected append proves that its {@code previous} was.
   */
  @Tag(0x241A)
  record LeaderAppend(long generation, long previous, List<ControlEntry> entries)
      implements ControlRecord {}

  /** Asks a leader that cannot be reached to show that it is alive, by appending a record. */
  @Tag(0x90B4)
  record LeaderProbe() implements ControlRecord {}

  /** Blocks, and returns the offset. */
  default long appendTo(Log log) {
    return log.append(Streams.CONTROL, List.of(toBytes()))[0];
  }

  default byte[] toBytes() {
    byte[] body = CODEC.encode(this);
    byte[] versioned =
        new ByteWriter().writeByte(FORMAT_VERSION).writeRaw(body, 0, body.length).toByteArray();
    return new ByteWriter()
        .writeInt(Blobs.checksum(versioned, 0))
        .writeRaw(versioned, 0, versioned.length)
        .toByteArray();
  }

  /** A damaged record is never skipped, since it may have been committed. */
  static ControlRecord from(Log.Entry logged) {
    ByteReader in = new ByteReader(logged.bytes());
    if (in.remaining() <= Integer.BYTES
        || in.readInt() != Blobs.checksum(logged.bytes(), Integer.BYTES)) {
      throw new LogUnavailable("the control log is damaged at offset " + logged.offset());
    }
    int version = in.readByte();
    if (version != FORMAT_VERSION) {
      throw new FatalException(
          "The log has format " + version + ", which this version of Baton cannot read.");
    }
    return CODEC.decode(in);
  }
}
