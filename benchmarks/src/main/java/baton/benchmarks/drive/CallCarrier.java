package baton.benchmarks.drive;

import io.netty.buffer.ByteBuf;

/** A connection to a worker. Each call on it ends in exactly one callback. */
interface CallCarrier {
  interface Listener {
    void responded(int status, ByteBuf body);

    void broken();
  }

  boolean isOpen();

  void send(HttpEncoding.Request request, Listener listener);

  /** Hangs up, which breaks every call on it. */
  void abort();
}
