package baton.server.kafka;

import baton.engine.cluster.control.SpooledManifest;
import baton.engine.cluster.port.SpoolNote;
import baton.engine.cluster.port.SpoolNote.Extent;
import baton.engine.cluster.port.SpoolNote.Loss;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.stream.Collectors;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * A {@link SpoolNote} as Kafka stores it: the only kind of record in a spool that has a key. The
 * note is that key, and the value is a seal, which is all that a worker of 0.4.0 sees.
 *
 * @param isTrusted whether the operator has said that the log may go on from that node's disk
 */
public record NoteRecord(SpoolNote note, boolean isTrusted) {
  private static final int FIXED_BYTES = Integer.BYTES + 3 * Long.BYTES + 2;

  /** The record must have a key. */
  public static NoteRecord from(Record record) {
    ByteBuffer key = record.key();
    int node = key.getInt();
    long epoch = key.getLong();
    long runEpoch = key.getLong();
    long lastEpoch = key.getLong();
    Extent extent = Extent.values()[key.get()];
    boolean isTrusted = key.get() != 0;
    var copiedPeers = BitSet.valueOf(key).stream().boxed().collect(Collectors.toSet());
    return new NoteRecord(
        new SpoolNote(node, epoch, runEpoch, new Loss(extent, lastEpoch, copiedPeers)), isTrusted);
  }

  @SuppressWarnings("EnumOrdinal") // The order of gravity is fixed.
  public SimpleRecord toRecord() {
    BitSet copiedPeers = new BitSet();
    note.loss().copiedPeers().forEach(copiedPeers::set);
    byte[] peerBits = copiedPeers.toByteArray();
    ByteBuffer key =
        ByteBuffer.allocate(FIXED_BYTES + peerBits.length)
            .putInt(note.node())
            .putLong(note.epoch())
            .putLong(note.runEpoch())
            .putLong(note.loss().lastEpoch())
            .put((byte) note.loss().extent().ordinal())
            .put((byte) (isTrusted ? 1 : 0))
            .put(peerBits);
    return new SimpleRecord(RecordDates.USUAL_MILLIS, key.array(), SpooledManifest.seal());
  }
}
