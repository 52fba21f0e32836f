package baton.benchmarks.drive;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The load generator: a few {@link SendLoop}s, each with its own thread, that send to the same
 * workers. It does one job at a time.
 */
public final class Driver implements AutoCloseable {
  private static final int MAX_CONNECTIONS = 16_384;
  private static final int MAX_STREAMS_IN_A_SENDER = 16_000;

  private final EventLoopGroup loops;
  private final List<SendLoop> senders = new ArrayList<>();

  public Driver(List<URI> workers, int threads) {
    this(workers, threads, Protocol.USUAL);
  }

  public Driver(List<URI> workers, int threads, Protocol protocol) {
    int maxCalls = protocol.usesHttp2() ? MAX_STREAMS_IN_A_SENDER : MAX_CONNECTIONS / threads;
    loops = EventLoops.start(threads, "sender");
    loops.forEach(loop -> senders.add(new SendLoop((EventLoop) loop, workers, maxCalls, protocol)));
  }

  public int senderCount() {
    return senders.size();
  }

  /**
   * Gives each source a sender. The result is how many requests were abandoned without an answer.
   */
  public CompletableFuture<Long> start(List<? extends RequestSource> sources, SendOptions options) {
    CompletableFuture<Long> abandoned = CompletableFuture.completedFuture(0L);
    for (int i = 0; i < sources.size(); i++) {
      var sender = senders.get(i).start(sources.get(i), options.sharedBy(sources.size()));
      abandoned = abandoned.thenCombine(sender, Long::sum);
    }
    return abandoned;
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
