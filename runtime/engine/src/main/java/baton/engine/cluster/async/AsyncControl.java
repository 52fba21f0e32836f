package baton.engine.cluster.async;

import baton.engine.batch.Batch;
import baton.engine.cluster.format.Payload;
import baton.engine.cluster.format.ProtoCodec;
import baton.steps.bytes.Tag;
import java.util.List;

/** What members and their leader say to each other, apart from what their actors do. */
public sealed interface AsyncControl {
  ProtoCodec<AsyncControl> CODEC = ProtoCodec.of(AsyncControl.class);

  /**
   * The replay has ended at that position. New requests start from the batch's position and time.
   */
  @Tag(1)
  record Serve(@Tag(1) Batch first, @Tag(2) long replayedPosition) implements AsyncControl {}

  /** The replay has paused for a snapshot. */
  @Tag(2)
  record CutReplay() implements AsyncControl {}

  /** A {@link BatchReport} whose input is inline, or else in the log. */
  @Tag(3)
  record Closed(
      @Tag(1) long firstPosition,
      @Tag(2) List<Long> sources,
      @Tag(3) List<Payload> parts,
      @Tag(4) long digest)
      implements AsyncControl {}

  /** The sender holds so many changes that the snapshot of that number should be cut at once. */
  @Tag(4)
  record CutWanted(@Tag(1) long number) implements AsyncControl {}

  /** The sender has run out of room for changes that are not on its disk, or has room again. */
  @Tag(5)
  record FullOfChanges(@Tag(1) boolean isFull) implements AsyncControl {}
}
