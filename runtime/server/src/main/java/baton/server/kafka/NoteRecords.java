package baton.server.kafka;

import baton.engine.cluster.control.SpooledManifest;
import baton.engine.cluster.port.SpoolNote;
import baton.engine.cluster.port.SpoolNote.Extent;
import java.nio.ByteBuffer;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * How Kafka stores a {@link SpoolNote}: as the key of a record, which no other record of a spool
 * has. A worker of 0.4.0 sees only the value. That is a seal, unless any record may be lost. Then
 * it looks damaged, so such a worker does not rely on the spool either.
 */
public final class NoteRecords {
  private static final int KEY_BYTES = Integer.BYTES + 3 * Long.BYTES + 2;

  private NoteRecords() {}

  /** The record must have a key. */
  static SpoolNote read(Record record) {
    ByteBuffer key = record.key();
    int node = key.getInt();
    long epoch = key.getLong();
    long runEpoch = key.getLong();
    var _ = key.getLong(); // The last epoch before that run.
    return new SpoolNote(node, epoch, runEpoch, Extent.values()[key.get()], key.get() != 0);
  }

  @SuppressWarnings("EnumOrdinal") // The order of gravity is fixed.
  public static SimpleRecord of(SpoolNote note) {
    ByteBuffer key =
        ByteBuffer.allocate(KEY_BYTES)
            .putInt(note.node())
            .putLong(note.epoch())
            .putLong(note.runEpoch())
            .putLong(note.runEpoch() - 1)
            .put((byte) note.lost().ordinal())
            .put((byte) (note.isTrusted() ? 1 : 0));
    byte[] value = note.lost() == Extent.ANY_RECORD ? new byte[1] : SpooledManifest.seal();
    return new SimpleRecord(RecordDates.USUAL_MILLIS, key.array(), value);
  }
}
