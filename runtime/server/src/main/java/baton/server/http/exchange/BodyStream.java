package baton.server.http.exchange;

import java.io.IOException;

/** The body of a response that has no set length. One thread, never its connection's, writes it. */
public interface BodyStream {
  /**
   * Blocks until the kernel has taken it. Fails, and hangs up, if the client is gone or does not
   * read.
   */
  void write(byte[] bytes, int length) throws IOException;

  /**
   * Returns at once, and has no deadline. {@code onEnd} runs on any thread, once the kernel has
   * taken it all or the stream has ended. Nothing else may be written until then.
   */
  void writeAsync(byte[] bytes, Runnable onEnd);

  boolean isOpen();

  /** Hangs up without a last chunk, so the client cannot take what it has for the whole. */
  void abort();
}
