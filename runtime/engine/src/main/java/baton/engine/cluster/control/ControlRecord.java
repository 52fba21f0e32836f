package baton.engine.cluster.control;

import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.format.Format14;
import baton.engine.cluster.format.ProtoCodec;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.engine.cluster.port.Streams;
import baton.steps.bytes.Tag;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Optional;

/**
 * One record of the control log. Being in the log is not enough: a record is committed only if it
 * meets the rule stated on its type, which every reader applies alike. So a record that lands late,
 * or twice, is harmless.
 */
public sealed interface ControlRecord {
  ProtoCodec<ControlRecord> CODEC = ProtoCodec.of(ControlRecord.class);

  /**
   * A worker's bid to lead the next generation. It is committed only if {@code deposes} is still
   * the latest generation, so the first of several claims wins.
   */
  @Tag(1)
  record Claim(@Tag(1) long deposes, @Tag(2) ClusterMember claimant) implements ControlRecord {}

  /**
   * A leader's entries. They are committed only if their generation is the latest, and {@code
   * previous} is the offset of the last committed record. A leader names only a record that it
   * knows to be committed, so even a rejected append proves that its {@code previous} was.
   *
   * @param landmarks a hint, which older releases neither write nor read
   */
  @Tag(2)
  record LeaderAppend(
      @Tag(1) long generation,
      @Tag(2) long previous,
      @Tag(3) List<ControlEntry> entries,
      @Tag(4) Optional<Landmarks> landmarks)
      implements ControlRecord {
    /** For a writer that no worker follows for long, such as a restore. */
    public LeaderAppend(long generation, long previous, List<ControlEntry> entries) {
      this(generation, previous, entries, Optional.empty());
    }
  }

  /** Asks a leader that cannot be reached to show that it is alive, by appending a record. */
  @Tag(3)
  record LeaderProbe() implements ControlRecord {}

  /** Blocks, and returns the offset. */
  default long appendTo(Log log) {
    return log.append(Streams.CONTROL, List.of(toBytes()))[0];
  }

  /** A checksum, and then the record in the form of {@link ProtoCodec}. */
  default byte[] toBytes() {
    byte[] bytes = CODEC.encodeAfter(Integer.BYTES, this);
    checksumIn(bytes).putInt(Blobs.checksum(bytes, Integer.BYTES));
    return bytes;
  }

  /** The cluster version that a reader needs for what {@link #toBytes} gave. */
  static int versionOf(byte[] bytes) {
    return ProtoCodec.versionAt(bytes, Integer.BYTES);
  }

  /**
   * A damaged record is never skipped, since it may have been committed. Throws {@link
   * FatalException} if this build is too old for the record.
   */
  static ControlRecord from(Log.Entry logged) {
    byte[] bytes = logged.bytes();
    if (bytes.length <= Integer.BYTES
        || checksumIn(bytes).getInt() != Blobs.checksum(bytes, Integer.BYTES)) {
      throw new LogUnavailable("the control log is damaged at offset " + logged.offset());
    }
    ClusterVersion.requireReadable(versionOf(bytes));
    return versionOf(bytes) == ClusterVersion.POSITIONAL
        ? Format14.CONTROL_RECORD.read(CODEC, bytes, Integer.BYTES + 1)
        : CODEC.decode(bytes, Integer.BYTES);
  }

  private static ByteBuffer checksumIn(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
