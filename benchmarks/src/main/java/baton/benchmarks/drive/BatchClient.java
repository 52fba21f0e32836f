package baton.benchmarks.drive;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Posts encoded bodies to {@code /v1/batch}, to each worker in turn. Unlike {@link Driver}, it
 * neither parses a response nor hangs up on a slow one. Any thread may use it.
 */
public final class BatchClient implements AutoCloseable {
  /** Hears one response, on an event loop. */
  public interface Receiver {
    /** Takes a whole body that has no lines, or else some whole lines. */
    void received(Part part);

    /** The response has ended, or its connection has failed. */
    void ended();
  }

  /** A part of a response, and when it came. */
  public record Part(int status, boolean hasLines, byte[] bytes, long receivedNanos) {
    /** Whether it only says that the whole batch should be sent again. */
    public boolean isRefusal() {
      return ResponseParser.isRefusal(status);
    }

    /** Gives the listener each reply of a batch of that size. Offsets count within the bytes. */
    public void forEachReply(int count, ResponseParser.Listener listener) {
      new ResponseParser(count, false, listener)
          .received(new CallCarrier.Head(status, hasLines), Unpooled.wrappedBuffer(bytes), true);
    }
  }

  /** The idle connections from one event loop to one worker. Only that loop touches them. */
  private record Pool(EventLoop loop, URI worker, ArrayDeque<DriverConnection> idle) {}

  private final boolean streams;
  private final EventLoopGroup loops;
  private final List<Pool> pools = new ArrayList<>();
  private final AtomicInteger turn = new AtomicInteger();

  public BatchClient(List<URI> workers, int threads, boolean streams) {
    this.streams = streams;
    loops = EventLoops.start(threads, "batch-client");
    loops.forEach(
        loop ->
            workers.forEach(url -> pools.add(new Pool((EventLoop) loop, url, new ArrayDeque<>()))));
  }

  /** {@code waitedMillis} is the time since its first attempt. */
  public void post(byte[] body, long waitedMillis, Receiver receiver) {
    Pool pool = pools.get(Math.floorMod(turn.getAndIncrement(), pools.size()));
    HttpEncoding.Request request = HttpEncoding.batchRequest(body, streams, waitedMillis);
    pool.loop.execute(() -> send(pool, request, receiver));
  }

  private static void send(Pool pool, HttpEncoding.Request request, Receiver receiver) {
    while (!pool.idle.isEmpty() && !pool.idle.peek().isOpen()) {
      pool.idle.pop();
    }
    DriverConnection connection =
        pool.idle.isEmpty() ? new DriverConnection(pool.loop, pool.worker) : pool.idle.pop();
    connection.send(
        request,
        new CallCarrier.Listener() {
          @Override
          public void received(CallCarrier.Head head, ByteBuf content, boolean isLast) {
            byte[] whole = new byte[ResponseParser.wholeBytesIn(head, content, isLast)];
            if (whole.length > 0 || (isLast && !head.hasLines())) {
              content.readBytes(whole);
              receiver.received(new Part(head.status(), head.hasLines(), whole, System.nanoTime()));
            }
            if (isLast) {
              pool.idle.push(connection);
              receiver.ended();
            }
          }

          @Override
          public void broken() {
            receiver.ended();
          }
        });
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
