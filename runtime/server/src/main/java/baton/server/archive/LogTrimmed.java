package baton.server.archive;

/** The log no longer keeps what a reader needs. */
public final class LogTrimmed extends RuntimeException {
  public LogTrimmed(String message) {
    super(message);
  }
}
