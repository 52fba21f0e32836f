package baton.engine.cluster.storage;

import baton.engine.cluster.format.ProtoCodec;
import baton.engine.cluster.port.LostRecords;
import baton.steps.bytes.Tag;
import java.util.List;

/**
 * The record on a worker's disk of a {@link SeenLoss}.
 *
 * @param objectionOffsets that of the worker's objection, or none until the log has taken one
 */
public record LossStamp(
    @Tag(1) long clusterId,
    @Tag(2) int stream,
    @Tag(3) long endOffset,
    @Tag(4) List<Long> objectionOffsets,
    @Tag(5) List<LostRecords.Sample> samples) {
  static final ProtoCodec<LossStamp> CODEC = ProtoCodec.of(LossStamp.class);

  LostRecords lost() {
    return new LostRecords(stream, endOffset, samples);
  }
}
