package baton.benchmarks.drive;

import com.fasterxml.jackson.databind.JsonNode;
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
 * One lane's view of the workers, doing what a load balancer would. It takes turns among them, and
 * leaves out one that fails or falls silent until its {@code /readyz} says yes.
 */
final class Workers {
  interface Listener {
    /** Returns whether any reply was final. */
    boolean replied(Parcel parcel, List<JsonNode> replies);

    void lost(Parcel parcel);

    void failed(Throwable failure);
  }

  private static final long WATCH_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long OVERTAKEN_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long FIRST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int MOST_DOUBLINGS = 3;

  private final EventLoop loop;
  private final int mostCalls;
  private final Listener listener;
  private final List<Worker> all;
  private final List<Worker> healthy;
  private int turn;
  private int calls;
  private long watchedNanos = System.nanoTime();
  private long newestAnsweredSentNanos = System.nanoTime();
  private long newestAnsweredWaitNanos;

  Workers(EventLoop loop, List<URI> urls, int mostCalls, Listener listener) {
    this.loop = loop;
    this.mostCalls = mostCalls;
    this.listener = listener;
    all = urls.stream().map(Worker::new).toList();
    healthy = new ArrayList<>(all);
    turn = ThreadLocalRandom.current().nextInt(all.size());
  }

  boolean canSend() {
    return calls < mostCalls && !healthy.isEmpty();
  }

  void send(Parcel parcel, long now) {
    turn = (turn + 1) % healthy.size();
    Worker worker = healthy.get(turn);
    new Exchange(worker, parcel, now).send(Wire.request(worker.url, parcel));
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
    final ArrayDeque<Connection> idle = new ArrayDeque<>();
    final Set<Exchange> open = new LinkedHashSet<>();
    boolean shunned;
    long answeredNanos = System.nanoTime();

    Worker(URI url) {
      this.url = url;
    }

    void watch(long now) {
      if (open.isEmpty()) {
        if (shunned) {
          new Exchange(this, null, now).send(Wire.readiness(url));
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
      if (oldest.parcel == null || newestAnsweredSentNanos - oldest.sentNanos > OVERTAKEN_NANOS) {
        return silentNanos > SILENCE_NANOS;
      }
      return silentNanos
          > FIRST_TIMEOUT_NANOS << Math.min(oldest.parcel.attempts(), MOST_DOUBLINGS);
    }

    void hangUp() {
      List.copyOf(open).forEach(exchange -> exchange.connection.abort());
    }

    void shun(boolean value) {
      if (value != shunned) {
        shunned = value;
        healthy.clear();
        all.stream().filter(worker -> !worker.shunned).forEach(healthy::add);
      }
    }

    Connection connection() {
      while (!idle.isEmpty()) {
        Connection connection = idle.pop();
        if (connection.isOpen()) {
          return connection;
        }
      }
      return new Connection(loop, url);
    }
  }

  /** One HTTP call. Without a parcel, it asks whether the worker is ready. */
  private final class Exchange implements Connection.Listener {
    final Worker worker;
    final Parcel parcel;
    final long sentNanos;
    final Connection connection;

    Exchange(Worker worker, Parcel parcel, long sentNanos) {
      this.worker = worker;
      this.parcel = parcel;
      this.sentNanos = sentNanos;
      connection = worker.connection();
    }

    void send(ByteBuf request) {
      calls++;
      worker.open.add(this);
      connection.send(request, this);
    }

    @Override
    public void responded(int status, ByteBuf body) {
      end();
      if (worker.idle.size() * all.size() < mostCalls) {
        worker.idle.push(connection);
      } else {
        connection.abort();
      }
      if (parcel == null) {
        worker.shun(status != 200);
        return;
      }
      try {
        if (listener.replied(parcel, Wire.replies(parcel, status, body))) {
          worker.answeredNanos = System.nanoTime();
          if (sentNanos - newestAnsweredSentNanos > 0) {
            newestAnsweredSentNanos = sentNanos;
            newestAnsweredWaitNanos = worker.answeredNanos - sentNanos;
          }
          worker.shun(false);
        } else {
          worker.shun(true);
        }
      } catch (RuntimeException | Error failure) {
        listener.failed(failure);
      }
    }

    @Override
    public void broken() {
      end();
      worker.shun(true);
      if (parcel != null) {
        listener.lost(parcel);
      }
    }

    private void end() {
      calls--;
      worker.open.remove(this);
    }
  }
}
