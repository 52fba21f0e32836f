package baton.engine.cluster.port;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * The replicated log: {@link Streams#COUNT} streams, each with dense offsets from zero. Only jobs
 * call it, several at once. Every method blocks, and throws {@link LogUnavailable} if it has not
 * succeeded within about two seconds. Callers retry, and bring their own checksums.
 */
public interface Log {
  int MAX_RECORD_BYTES = 900_000;

  /** Why a worker waits at a log that holds no cluster. */
  String IS_EMPTY =
      "the log is empty. If the cluster has served before, check --log, --topic and each log node's"
          + " folder, or fill the log with `baton restore`. To begin a new cluster, run `baton init`";

  /** Why a process that has no {@link #bucket} cannot go on. */
  String NEEDS_BUCKET = "the cluster keeps its bases in a bucket, so this process needs --bucket";

  /** A record and its place in its stream. */
  record Entry(long offset, byte[] bytes) {}

  /**
   * Returns the offset of each record once all are durable. After a failure, any of them may still
   * appear, at any later time and more than once.
   */
  long[] append(int stream, List<byte[]> records);

  /**
   * The records at these ascending offsets, which were all acknowledged. Fails if one is trimmed.
   */
  List<byte[]> read(int stream, long[] offsets);

  /**
   * Like {@link #read}, but the log sends little beyond those records. In return it may, if its
   * disk is damaged, give an earlier record in the place of one, so the caller must tell them
   * apart.
   */
  default List<byte[]> peek(int stream, long[] offsets) {
    return read(stream, offsets);
  }

  /**
   * Every durable record from that offset, or from the first untrimmed one if that is later, to the
   * end as far as it is {@linkplain #confirmEnd known}. It does not wait for more. Used only for
   * the end of the control stream, and to look for objections. Other records may yet take the place
   * of those that follow the last acknowledged append.
   */
  List<Entry> readFrom(int stream, long offset);

  /**
   * Visits the same records, without holding them all. If a trim overtakes it, the visitor sees a
   * gap. A log that is in memory anyway need not override it.
   */
  default void visitFrom(int stream, long offset, Consumer<Entry> visitor) {
    readFrom(stream, offset).forEach(visitor);
  }

  /**
   * The offset after the last record that {@link #readFrom} would give. A log that is in memory
   * anyway need not override it.
   */
  default long end(int stream) {
    List<Entry> all = readFrom(stream, 0);
    return all.isEmpty() ? 0 : all.getLast().offset() + 1;
  }

  /**
   * Makes later reads of that stream hold all that anybody had been acknowledged before this call,
   * or fail. Without it they may end early, as when a deposed broker answers. A log that has only
   * one copy need do nothing.
   */
  default void confirmEnd(int stream) {}

  /**
   * Makes all that has been read of that stream as safe as an acknowledged append, if need be by
   * appending the filler. A log that has only one copy need do nothing.
   */
  default void secureEnd(int stream, byte[] filler) {}

  /**
   * For each stream, a number from zero up that changes whenever the stream may have gone back. If
   * two calls give the same, it has kept all that it had or acknowledged between them. This never
   * fails: a log that cannot find out gives new numbers. One that has only one copy has one epoch.
   */
  default List<Long> epochs() {
    return Collections.nCopies(Streams.COUNT, 0L);
  }

  /**
   * Throws {@link FatalException} if the stream ends before that offset, which it is known to have
   * reached. A log that has only one copy need do nothing, since no stream of it can go back alone.
   */
  default void requireEnd(int stream, long endOffset) {}

  /** Likewise, and also if other records have taken the place of the samples. */
  default void requireBack(LostRecords lost) {
    requireEnd(lost.stream(), lost.endOffset());
    lost.samples().forEach(sample -> requireUnchanged(lost.stream(), sample));
  }

  /** Likewise, only if other records have taken the sample's place. It may have been trimmed. */
  default void requireUnchanged(int stream, LostRecords.Sample sample) {}

  /** Does not block. That record was acknowledged, so a loss that covers it is to name it. */
  default void expect(int stream, LostRecords.Sample sample) {}

  /**
   * Names who is told when this log is first seen to lack acknowledged records. The listener may
   * block, and may append. Once it has returned, calls throw {@link FatalException}.
   */
  default void onLoss(Consumer<LostRecords> listener) {}

  /** Allows the records before that offset to be dropped, oldest first. */
  void trim(int stream, long beforeOffset);

  /** Does not block. Where bases lie, if the operator has given this process such a place. */
  default Optional<Bucket> bucket() {
    return Optional.empty();
  }

  /**
   * Where a log node runs. A copy of its disk has all of its records, and differs only in this.
   *
   * @param folderId stands for its own address, its host and its folder. Empty if the node has not
   *     said.
   */
  record NodePlace(String address, OptionalLong folderId) {}

  /** Empty if this log has no nodes. */
  default List<NodePlace> nodePlaces() {
    return List.of();
  }

  /** Does not block. Returns a new connection to that log node's spool. */
  default Spool spool(int node) {
    throw new IllegalStateException("this log has no spools");
  }
}
