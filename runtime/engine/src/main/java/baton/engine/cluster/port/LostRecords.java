package baton.engine.cluster.port;

import baton.steps.bytes.Tag;
import java.util.List;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;

/**
 * A stream had reached that end, and now lacks acknowledged records below it.
 *
 * @param samples of records that it held, by which to tell them from others at the same offsets
 */
public record LostRecords(int stream, long endOffset, List<Sample> samples) {
  /**
   * A record, or several that have one checksum.
   *
   * @param offset that of the last
   */
  public record Sample(
      @Tag(1) long offset, @Tag(2) int checksum, @Tag(3) List<Long> earlierOffsets) {
    public Sample(long offset, int checksum) {
      this(offset, checksum, List.of());
    }

    public long[] offsets() {
      return LongStream.concat(
              earlierOffsets.stream().mapToLong(Long::longValue), LongStream.of(offset))
          .toArray();
    }

    public boolean isOf(List<byte[]> records) {
      CRC32C found = new CRC32C();
      records.forEach(found::update);
      return (int) found.getValue() == checksum;
    }
  }

  public LostRecords(int stream, long endOffset) {
    this(stream, endOffset, List.of());
  }

  /** If so, a stream that has the samples has all that was lost. */
  public boolean hasSampleOfLastRecord() {
    return samples.stream().anyMatch(sample -> sample.offset() == endOffset - 1);
  }

  /** For the operator. */
  public String describe() {
    return "The log has lost acknowledged records: stream %d had reached offset %d, and has gone back."
        .formatted(stream, endOffset);
  }

  public FatalException toException() {
    return new FatalException(
        describe() + " Check the log nodes' folders, or fill a new log with `baton restore`.");
  }
}
