package baton.server.archive;

/** The log no longer keeps what a reader needs. */
public final class Trimmed extends RuntimeException {
  public Trimmed(String message) {
    super(message);
  }
}
