package baton.engine.cluster.batching;

import baton.engine.batch.Batch;
import baton.engine.batch.IdRules;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.format.RecordCodec;
import java.util.List;

/** What the members say to each other about batches, apart from the packets of their rounds. */
public sealed interface BatchMessage {
  RecordCodec<BatchMessage> CODEC = RecordCodec.of(BatchMessage.class);

  /** Passed down the tree unchanged. */
  sealed interface Broadcast extends BatchMessage {}

  /**
   * The sender, or a worker below it in the tree, has requests that need a batch after that one.
   */
  record BatchWanted(long afterNumber) implements BatchMessage {}

  /** Every worker is to run another batch, after those before it. */
  record OpenBatch(long number, long timeMillis, IdRules idRules) implements Broadcast {}

  /** One of a worker's two parts of a batch, for its appender. It may be empty. */
  record InputPart(long batchStart, boolean isAfterRun, byte[] part) implements BatchMessage {}

  /** That many parts are in the log. */
  record Logged(long batchStart, int partCount, Payload parts) implements BatchMessage {}

  /** The manifests up to that position are committed. */
  record Durable(long position) implements Broadcast {}

  /** Logged batches, joined into one. A snapshot has what comes before the first position. */
  record Replay(List<Batch> batches, long firstPosition, long endPosition, List<Payload> parts)
      implements Broadcast {}

  /** What follows is new work, which starts from that position and time. */
  record StartServing(Batch first) implements Broadcast {}

  /**
   * Asks for a delta, after the batches that have been opened so far, or where a replay has stopped
   * for it.
   */
  record CutSnapshot(long number) implements Broadcast {}
}
