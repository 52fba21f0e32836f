package baton.benchmarks.drive;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Posts encoded bodies to {@code /v1/batch}, to each worker in turn. Unlike {@link Driver}, it
 * neither parses a response nor hangs up on a slow one. Any thread may use it.
 */
public final class BatchClient implements AutoCloseable {
  /** The status is {@link #BROKEN} if the connection failed first. */
  public record Response(int status, byte[] body, long receivedNanos) {}

  public static final int BROKEN = 0;

  /** The idle connections from one event loop to one worker. Only that loop touches them. */
  private record Pool(EventLoop loop, URI worker, ArrayDeque<DriverConnection> idle) {}

  private final EventLoopGroup loops;
  private final List<Pool> pools = new ArrayList<>();
  private final AtomicInteger turn = new AtomicInteger();

  public BatchClient(List<URI> workers, int threads) {
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    var daemons = new DefaultThreadFactory("batch-client", true);
    loops = new MultiThreadIoEventLoopGroup(threads, daemons, NioIoHandler.newFactory());
    loops.forEach(
        loop ->
            workers.forEach(url -> pools.add(new Pool((EventLoop) loop, url, new ArrayDeque<>()))));
  }

  public CompletableFuture<Response> post(byte[] body) {
    Pool pool = pools.get(Math.floorMod(turn.getAndIncrement(), pools.size()));
    CompletableFuture<Response> response = new CompletableFuture<>();
    pool.loop.execute(() -> send(pool, body, response));
    return response;
  }

  private static void send(Pool pool, byte[] body, CompletableFuture<Response> response) {
    while (!pool.idle.isEmpty() && !pool.idle.peek().isOpen()) {
      pool.idle.pop();
    }
    DriverConnection connection =
        pool.idle.isEmpty() ? new DriverConnection(pool.loop, pool.worker) : pool.idle.pop();
    connection.send(
        HttpEncoding.batchRequest(body, false),
        new CallCarrier.Listener() {
          @Override
          public void received(CallCarrier.Head head, ByteBuf content, boolean isLast) {
            if (isLast) {
              pool.idle.push(connection);
              response.complete(
                  new Response(head.status(), ByteBufUtil.getBytes(content), System.nanoTime()));
            }
          }

          @Override
          public void broken() {
            response.complete(new Response(BROKEN, new byte[0], System.nanoTime()));
          }
        });
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
