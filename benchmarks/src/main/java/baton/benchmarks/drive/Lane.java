package baton.benchmarks.drive;

import com.fasterxml.jackson.databind.JsonNode;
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

/** One thread's sending: gathers errands into parcels, and sends each until it is answered. */
final class Lane implements Workers.Listener {
  private record Retry(long dueNanos, Parcel parcel) {}

  private static final long FIRST_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final int MOST_DOUBLINGS = 4;

  private final EventLoop loop;
  private final Workers workers;
  private final PriorityQueue<Retry> retries =
      new PriorityQueue<>(Comparator.comparingLong(Retry::dueNanos));
  private List<Errand> gathered = new ArrayList<>();
  private long gatheringSinceNanos;
  private int inFlight;
  private long progressNanos;

  private Source source;
  private Pace pace;
  private Future<?> ticker;
  private CompletableFuture<Long> done;

  Lane(EventLoop loop, List<URI> urls, int mostConnections) {
    this.loop = loop;
    workers = new Workers(loop, urls, mostConnections, this);
  }

  CompletableFuture<Long> start(Source newSource, Pace newPace) {
    CompletableFuture<Long> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          source = newSource;
          pace = newPace;
          done = result;
          progressNanos = System.nanoTime();
          ticker = loop.scheduleWithFixedDelay(this::tick, 0, 1, TimeUnit.MILLISECONDS);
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
        workers.send(retries.poll().parcel(), now);
      }
      while (gather(now) && workers.canSend()) {
        workers.send(new Parcel(gathered, pace.batchSize() == 1), now);
        gathered = new ArrayList<>(gathered.size());
      }
      if (inFlight == 0
          ? source.isExhausted(now)
          : now - progressNanos > pace.patience().toNanos()) {
        finish();
      }
    } catch (RuntimeException | Error failure) {
      failed(failure);
    }
  }

  /** Returns whether a parcel is ready. */
  private boolean gather(long now) {
    if (gathered.isEmpty()) {
      gatheringSinceNanos = now;
    }
    while (gathered.size() < pace.batchSize() && inFlight < pace.inFlight()) {
      Errand errand = source.next(now);
      if (errand == null) {
        break;
      }
      gathered.add(errand);
      inFlight++;
    }
    return gathered.size() == pace.batchSize()
        || (!gathered.isEmpty() && now - gatheringSinceNanos >= pace.linger().toNanos());
  }

  @Override
  public boolean replied(Parcel parcel, List<JsonNode> replies) {
    long now = System.nanoTime();
    List<Errand> refused = new ArrayList<>();
    for (int i = 0; i < replies.size(); i++) {
      Errand errand = parcel.errands().get(i);
      if (Wire.isRetry(replies.get(i))) {
        refused.add(errand);
      } else {
        inFlight--;
        progressNanos = now;
        errand.answered(replies.get(i), now);
      }
    }
    if (!refused.isEmpty()) {
      lost(parcel.only(refused));
    }
    return refused.size() < replies.size();
  }

  @Override
  public void lost(Parcel parcel) {
    long now = System.nanoTime();
    parcel.errands().forEach(errand -> errand.retried(now));
    long backoff = FIRST_BACKOFF_NANOS << Math.min(parcel.attempts(), MOST_DOUBLINGS);
    long jittered = ThreadLocalRandom.current().nextLong(backoff / 2, backoff * 3 / 2);
    retries.add(new Retry(now + jittered, parcel.again()));
  }

  @Override
  public void failed(Throwable failure) {
    ticker.cancel(false);
    done.completeExceptionally(failure);
  }

  private void finish() {
    ticker.cancel(false);
    workers.hangUp();
    retries.forEach(retry -> gathered.addAll(retry.parcel().errands()));
    retries.clear();
    gathered.forEach(Errand::abandoned);
    long abandoned = gathered.size();
    gathered.clear();
    inFlight = 0;
    done.complete(abandoned);
  }
}
