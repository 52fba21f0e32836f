package baton.server.http.exchange;

/** The memory for responses that have been made and have not left. Any thread may ask. */
public interface ResponseRoom {
  /** Whether a response of about that size may be made now. If so, {@link #made} must follow. */
  boolean reserve(long bytes);

  /** From now on, its connection accounts for that response. */
  void made(long bytes);
}
