package baton.engine.cluster.batching;

import baton.engine.batch.Batch;
import baton.engine.batch.IdRules;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.format.ProtoCodec;
import baton.steps.bytes.Tag;
import java.util.List;

/** What the members say to each other about batches, apart from the packets of their rounds. */
public sealed interface BatchMessage {
  ProtoCodec<BatchMessage> CODEC = ProtoCodec.of(BatchMessage.class);

  /** Passed down the tree unchanged. */
  sealed interface Broadcast extends BatchMessage {}

  /**
   * The sender, or a worker below it in the tree, has requests that need a batch after that one.
   */
  @Tag(1)
  record BatchWanted(@Tag(1) long afterNumber) implements BatchMessage {}

  /** Every worker is to run another batch, after those before it. */
  @Tag(2)
  record OpenBatch(@Tag(1) long number, @Tag(2) long timeMillis, @Tag(3) IdRules idRules)
      implements Broadcast {}

  /** One of a worker's two parts of a batch, for its appender. It may be empty. */
  @Tag(3)
  record InputPart(@Tag(1) long batchStart, @Tag(2) boolean isAfterRun, @Tag(3) byte[] part)
      implements BatchMessage {}

  /** That many parts are in the log. */
  @Tag(4)
  record Logged(@Tag(1) long batchStart, @Tag(2) int partCount, @Tag(3) Payload parts)
      implements BatchMessage {}

  /** The manifests up to that position are committed. */
  @Tag(5)
  record Durable(@Tag(1) long position) implements Broadcast {}

  /** Logged batches, joined into one. A snapshot has what comes before the first position. */
  @Tag(6)
  record Replay(
      @Tag(1) List<Batch> batches,
      @Tag(2) long firstPosition,
      @Tag(3) long endPosition,
      @Tag(4) List<Payload> parts)
      implements Broadcast {}

  /** What follows is new work, which starts from that position and time. */
  @Tag(7)
  record StartServing(@Tag(1) Batch first) implements Broadcast {}

  /**
   * Asks for a delta, after the batches that have been opened so far, or where a replay has stopped
   * for it.
   */
  @Tag(8)
  record CutSnapshot(@Tag(1) long number) implements Broadcast {}
}
