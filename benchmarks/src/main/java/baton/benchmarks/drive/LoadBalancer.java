package baton.benchmarks.drive;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * One sender's view of the workers, doing what a load balancer would. It takes turns among them,
 * and leaves out one that fails or falls silent until its {@code /readyz} says yes.
 */
final class LoadBalancer {
  interface Listener {
    /** Returns whether any reply was final. */
    boolean replied(HttpBatch batch, int status, ByteBuf body);

    void lost(HttpBatch batch);

    void failed(Throwable failure);
  }

  private static final long WATCH_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long OVERTAKEN_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long FIRST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int MAX_DOUBLINGS = 3;

  private final EventLoop loop;
  private final int maxCalls;
  private final boolean usesHttp2;
  private final Listener listener;
  private final List<Worker> all;
  private final List<Worker> healthy;
  private int turn;
  private int calls;
  private long watchedNanos = System.nanoTime();
  private long newestAnsweredSentNanos = System.nanoTime();
  private long newestAnsweredWaitNanos;

  LoadBalancer(EventLoop loop, List<URI> urls, int maxCalls, boolean usesHttp2, Listener listener) {
    this.usesHttp2 = usesHttp2;
    this.loop = loop;
    this.maxCalls = maxCalls;
    this.listener = listener;
    all = urls.stream().map(Worker::new).toList();
    healthy = new ArrayList<>(all);
    turn = ThreadLocalRandom.current().nextInt(all.size());
  }

  boolean canSend() {
    return calls < maxCalls && !healthy.isEmpty();
  }

  void send(HttpBatch batch, long now) {
    turn = (turn + 1) % healthy.size();
    Worker worker = healthy.get(turn);
    new Exchange(worker, batch, now).send(HttpEncoding.request(batch));
  }

  void watch(long now) {
    if (now - watchedNanos >= WATCH_EVERY_NANOS) {
      watchedNanos = now;
      all.forEach(worker -> worker.watch(now));
    }
  }

  /** Reports every open call as lost. */
  void hangUp() {
    all.forEach(Worker::hangUp);
  }

  private final class Worker {
    final URI url;
    final ArrayDeque<CallCarrier> idle = new ArrayDeque<>();
    CallCarrier multiplexed;
    final Set<Exchange> open = new LinkedHashSet<>();
    boolean excluded;
    long answeredNanos = System.nanoTime();

    Worker(URI url) {
      this.url = url;
    }

    void watch(long now) {
      if (open.isEmpty()) {
        if (excluded) {
          new Exchange(this, null, now).send(HttpEncoding.READINESS);
        }
      } else if (isStuck(open.iterator().next(), now)) {
        hangUp();
      }
    }

    /**
     * A slow cluster is slow everywhere, but a frozen worker is passed by calls sent well after.
     * With no such calls to tell by, a timeout decides, and grows so that slow work ends too.
     */
    boolean isStuck(Exchange oldest, long now) {
      long silentNanos = now - Math.max(answeredNanos, oldest.sentNanos);
      if (silentNanos < 2 * newestAnsweredWaitNanos) {
        return false; // Where a batch takes seconds, every worker is silent for as long.
      }
      if (oldest.batch == null || newestAnsweredSentNanos - oldest.sentNanos > OVERTAKEN_NANOS) {
        return silentNanos > SILENCE_NANOS;
      }
      return silentNanos > FIRST_TIMEOUT_NANOS << Math.min(oldest.batch.attempts(), MAX_DOUBLINGS);
    }

    void hangUp() {
      List.copyOf(open).forEach(exchange -> exchange.connection.abort());
    }

    void exclude(boolean value) {
      if (value != excluded) {
        excluded = value;
        healthy.clear();
        all.stream().filter(worker -> !worker.excluded).forEach(healthy::add);
      }
    }

    CallCarrier connection() {
      if (usesHttp2) {
        if (multiplexed == null || !multiplexed.isOpen()) {
          multiplexed = new MultiplexedCarrier(loop, url);
        }
        return multiplexed;
      }
      while (!idle.isEmpty()) {
        CallCarrier connection = idle.pop();
        if (connection.isOpen()) {
          return connection;
        }
      }
      return new DriverConnection(loop, url);
    }

    void keepOrClose(CallCarrier connection) {
      if (idle.size() * all.size() < maxCalls) {
        idle.push(connection);
      } else {
        connection.abort();
      }
    }
  }

  /** One HTTP call. Without a batch, it asks whether the worker is ready. */
  private final class Exchange implements CallCarrier.Listener {
    final Worker worker;
    final HttpBatch batch;
    final long sentNanos;
    final CallCarrier connection;

    Exchange(Worker worker, HttpBatch batch, long sentNanos) {
      this.worker = worker;
      this.batch = batch;
      this.sentNanos = sentNanos;
      connection = worker.connection();
    }

    void send(HttpEncoding.Request request) {
      calls++;
      worker.open.add(this);
      connection.send(request, this);
    }

    @Override
    public void responded(int status, ByteBuf body) {
      end();
      if (!usesHttp2) {
        worker.keepOrClose(connection);
      }
      if (batch == null) {
        worker.exclude(status != 200);
        return;
      }
      try {
        if (listener.replied(batch, status, body)) {
          worker.answeredNanos = System.nanoTime();
          if (sentNanos - newestAnsweredSentNanos > 0) {
            newestAnsweredSentNanos = sentNanos;
            newestAnsweredWaitNanos = worker.answeredNanos - sentNanos;
          }
          worker.exclude(false);
        } else {
          worker.exclude(true);
        }
      } catch (RuntimeException | Error failure) {
        listener.failed(failure);
      }
    }

    @Override
    public void broken() {
      end();
      worker.exclude(true);
      if (batch != null) {
        listener.lost(batch);
      }
    }

    private void end() {
      calls--;
      worker.open.remove(this);
    }
  }
}
