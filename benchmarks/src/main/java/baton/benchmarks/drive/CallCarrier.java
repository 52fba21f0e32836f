package baton.benchmarks.drive;

import io.netty.buffer.ByteBuf;

/** A connection to a worker. Each call on it ends once: with its last part, or broken. */
interface CallCarrier {
  /** {@code hasLines} is whether the body has a line for each reply of a batch. */
  record Head(int status, boolean hasLines) {
    Head(int status, CharSequence contentType) {
      this(status, status == 200 && HttpEncoding.JSON_LINES.contentEquals(contentType));
    }
  }

  interface Listener {
    /**
     * A part of the response has come. The body holds all that has not been read, so what the
     * listener leaves there comes again with the next part.
     */
    void received(Head head, ByteBuf body, boolean isLast);

    void broken();
  }

  boolean isOpen();

  void send(HttpEncoding.Request request, Listener listener);

  /** Hangs up, which breaks every call on it. */
  void abort();
}
