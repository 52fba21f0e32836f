package baton.engine.cluster.port;

import baton.steps.bytes.Tag;
import java.util.List;

/**
 * A stream had reached that end, and now lacks acknowledged records below it.
 *
 * @param samples of records that it held, by which to tell them from others at the same offsets
 */
public record LostRecords(int stream, long endOffset, List<Sample> samples) {
  public record Sample(@Tag(1) long offset, @Tag(2) int checksum) {}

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
