package baton.benchmarks.drive;

import com.fasterxml.jackson.core.JsonParser;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.io.IOException;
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
 * and leaves out one that fails or falls silent until its {@code /readyz} says yes. One that
 * refuses is asked the same, and stays in if it is only busy.
 */
final class LoadBalancer {
  interface Listener {
    /** That many requests have had their final replies. */
    void answered(int count, long nowNanos);

    /** Its requests were refused, or their connection broke. */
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
  private final Protocol protocol;
  private final Listener listener;
  private final List<Worker> all;
  private final List<Worker> healthy;
  private int turn;
  private int calls;
  private long watchedNanos = System.nanoTime();
  private long newestAnsweredSentNanos = System.nanoTime();
  private long newestAnsweredWaitNanos;

  LoadBalancer(EventLoop loop, List<URI> urls, int maxCalls, Protocol protocol, Listener listener) {
    this.protocol = protocol;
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
    new Exchange(worker, batch, now).send(HttpEncoding.request(batch, protocol.streams(), now));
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
    boolean hasRefused;
    boolean isAsked;
    long answeredNanos = System.nanoTime();

    Worker(URI url) {
      this.url = url;
    }

    void watch(long now) {
      if (!open.isEmpty() && isStuck(open.iterator().next(), now)) {
        hangUp();
      } else if ((excluded || hasRefused) && !isAsked) {
        hasRefused = false;
        isAsked = true;
        new Exchange(this, null, now).send(HttpEncoding.READINESS);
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
      if (protocol.usesHttp2()) {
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
    private final ResponseParser parser;
    private List<DriverRequest> refused = new ArrayList<>();
    private int answeredCount;
    private long receivedNanos;

    Exchange(Worker worker, HttpBatch batch, long sentNanos) {
      this.worker = worker;
      this.batch = batch;
      this.sentNanos = sentNanos;
      connection = worker.connection();
      parser =
          batch == null
              ? null
              : new ResponseParser(batch.requests().size(), batch.single(), this::read);
    }

    void send(HttpEncoding.Request request) {
      calls++;
      worker.open.add(this);
      connection.send(request, this);
    }

    @Override
    public void received(CallCarrier.Head head, ByteBuf body, boolean isLast) {
      if (isLast) {
        end();
        if (!protocol.usesHttp2()) {
          worker.keepOrClose(connection);
        }
      }
      if (batch == null) {
        worker.exclude(head.status() != 200);
        return;
      }
      try {
        deliver(head, body, isLast);
      } catch (RuntimeException | Error failure) {
        listener.failed(failure);
      }
    }

    private void deliver(CallCarrier.Head head, ByteBuf body, boolean isLast) {
      int answeredBefore = answeredCount;
      receivedNanos = System.nanoTime();
      parser.received(head, body, isLast);
      if (answeredCount > answeredBefore) {
        listener.answered(answeredCount - answeredBefore, receivedNanos);
        worker.answeredNanos = receivedNanos;
        if (sentNanos - newestAnsweredSentNanos >= 0) {
          newestAnsweredSentNanos = sentNanos;
          newestAnsweredWaitNanos = receivedNanos - sentNanos;
        }
      }
      worker.hasRefused |= isLast && answeredCount == 0;
      handBack(isLast);
    }

    private void read(int entry, JsonParser json) throws IOException {
      DriverRequest request = batch.requests().get(entry);
      if (request.read(json, receivedNanos)) {
        answeredCount++;
      } else {
        refused.add(request);
      }
    }

    /** Reports what was refused, and at the end also what has had no reply. */
    private void handBack(boolean hasEnded) {
      for (int entry = 0; hasEnded && entry < batch.requests().size(); entry++) {
        if (!parser.hasSeen(entry)) {
          refused.add(batch.requests().get(entry));
        }
      }
      if (!refused.isEmpty()) {
        listener.lost(batch.only(refused));
        refused = new ArrayList<>();
      }
    }

    @Override
    public void broken() {
      end();
      worker.exclude(true);
      if (batch != null) {
        handBack(true);
      }
    }

    private void end() {
      calls--;
      worker.open.remove(this);
      worker.isAsked &= batch != null;
    }
  }
}
