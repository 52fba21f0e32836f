package baton.engine.cluster.port;

/** A stream had reached that end, and now lacks acknowledged records below it. */
public record LostRecords(int stream, long endOffset) {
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
