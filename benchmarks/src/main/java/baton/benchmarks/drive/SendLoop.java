package baton.benchmarks.drive;

import io.netty.channel.EventLoop;
import java.net.URI;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** One thread's sending: gathers requests into batches, and sends each until it is answered. */
final class SendLoop implements LoadBalancer.Listener {
  private record Retry(long dueNanos, HttpBatch batch) {}

  private static final long FIRST_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MIN_TICK_NANOS = TICK_NANOS / 20;
  private static final int MAX_DOUBLINGS = 4;
  private static final int MIN_BATCHES_IN_A_WIDE_WINDOW = 50;

  private final EventLoop loop;
  private final LoadBalancer workers;
  private final PriorityQueue<Retry> retries =
      new PriorityQueue<>(Comparator.comparingLong(Retry::dueNanos));
  private List<DriverRequest> gathered = new ArrayList<>();
  private long gatheringSinceNanos;
  private int inFlight;
  private long progressNanos;

  private RequestSource source;
  private SendOptions options;
  private Future<?> ticker;
  private CompletableFuture<Long> done;

  SendLoop(EventLoop loop, List<URI> urls, int maxCalls, Protocol protocol) {
    this.loop = loop;
    workers = new LoadBalancer(loop, urls, maxCalls, protocol, this);
  }

  CompletableFuture<Long> start(RequestSource newSource, SendOptions newOptions) {
    CompletableFuture<Long> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          source = newSource;
          options = newOptions;
          done = result;
          progressNanos = System.nanoTime();
          ticker = loop.schedule(this::tick, 0, TimeUnit.NANOSECONDS);
        });
    return result;
  }

  private void tick() {
    try {
      long now = System.nanoTime();
      workers.watch(now);
      if (inFlight == 0) {
        progressNanos = now;
      }
      while (workers.canSend() && !retries.isEmpty() && retries.peek().dueNanos() <= now) {
        workers.send(retries.poll().batch(), now);
      }
      while (gather(now) && workers.canSend()) {
        workers.send(new HttpBatch(gathered, options.batchSize() == 1, now), now);
        gathered = new ArrayList<>(gathered.size());
      }
      if (inFlight == 0
          ? source.isExhausted(now)
          : now - progressNanos > options.timeout().toNanos()) {
        finish();
      } else if (!done.isDone()) {
        ticker = loop.schedule(this::tick, nanosUntilNextTick(), TimeUnit.NANOSECONDS);
      }
    } catch (RuntimeException | Error failure) {
      failed(failure);
    }
  }

  /**
   * A request that waits for no company is sent when it is due, or half a tick would pass for
   * latency.
   */
  private long nanosUntilNextTick() {
    boolean isPunctual =
        options.linger().isZero() && inFlight < options.inFlight() && workers.canSend();
    return isPunctual
        ? Math.clamp(source.nanosUntilDue(System.nanoTime()), MIN_TICK_NANOS, TICK_NANOS)
        : TICK_NANOS;
  }

  /** Returns whether a batch is ready. */
  private boolean gather(long now) {
    if (gathered.isEmpty()) {
      gatheringSinceNanos = now;
    }
    while (gathered.size() < options.batchSize() && inFlight < options.inFlight()) {
      DriverRequest request = source.next(now);
      if (request == null) {
        break;
      }
      gathered.add(request);
      inFlight++;
    }
    return gathered.size() == options.batchSize()
        || (!gathered.isEmpty()
            && now - gatheringSinceNanos >= options.linger().toNanos()
            && !waitsForRoom());
  }

  /**
   * Streamed replies free a full window a few places at a time. To send each few would break the
   * load into ever smaller batches, so a batch that is a small part of the window fills first.
   */
  private boolean waitsForRoom() {
    return !options.linger().isZero()
        && inFlight >= options.inFlight()
        && options.inFlight() >= MIN_BATCHES_IN_A_WIDE_WINDOW * options.batchSize();
  }

  @Override
  public void answered(int count, long nowNanos) {
    inFlight -= count;
    progressNanos = nowNanos;
  }

  @Override
  public void lost(HttpBatch batch) {
    long now = System.nanoTime();
    if (!options.retries()) {
      batch.requests().forEach(request -> request.refused(now));
      inFlight -= batch.requests().size();
      progressNanos = now;
      return;
    }
    batch.requests().forEach(request -> request.retried(now));
    long backoff = FIRST_BACKOFF_NANOS << Math.min(batch.attempts(), MAX_DOUBLINGS);
    long jittered = ThreadLocalRandom.current().nextLong(backoff / 2, backoff * 3 / 2);
    retries.add(new Retry(now + jittered, batch.again()));
  }

  @Override
  public void failed(Throwable failure) {
    ticker.cancel(false);
    done.completeExceptionally(failure);
  }

  private void finish() {
    ticker.cancel(false);
    workers.hangUp();
    retries.forEach(retry -> gathered.addAll(retry.batch().requests()));
    retries.clear();
    gathered.forEach(DriverRequest::abandoned);
    long abandoned = gathered.size();
    gathered.clear();
    inFlight = 0;
    done.complete(abandoned);
  }
}
