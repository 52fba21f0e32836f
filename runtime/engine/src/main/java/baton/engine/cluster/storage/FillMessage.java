package baton.engine.cluster.storage;

import baton.steps.bytes.Tag;
import java.util.BitSet;
import java.util.List;

/**
 * What a {@link FillReceiver} and a {@link FillSource} send each other. A fill copies partitions
 * from their owner's disk to one that has nothing of them. It may outlast a generation.
 */
public sealed interface FillMessage {
  /** Either side gives a fill up once the other has made it wait for this long. */
  long TIMEOUT_MILLIS = 3_000;

  /** Asks for the partitions, and confirms that many parts. It is repeated until the fill ends. */
  @Tag(1)
  record Request(
      @Tag(1) long clusterId, @Tag(2) long fillId, @Tag(3) BitSet partitions, @Tag(4) int written)
      implements FillMessage {}

  /**
   * Some of the keys. One with no chunks shows that the source is still there.
   *
   * @param sessionId differs if a source has forgotten the request, and begun it again
   * @param watermark a snapshot that the source held before it read these keys, or zero while its
   *     scan has not begun
   * @param latestNumber no value here is from a later snapshot
   */
  @Tag(2)
  record Part(
      @Tag(1) long fillId,
      @Tag(2) long sessionId,
      @Tag(3) int index,
      @Tag(4) long watermark,
      @Tag(5) long latestNumber,
      @Tag(6) List<byte[]> chunks,
      @Tag(7) boolean isLast)
      implements FillMessage {}
}
