package baton.server.http.watch;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.state.BytesKey;
import baton.server.http.backend.Backend;
import baton.server.http.backend.CallGroup;
import baton.server.http.exchange.BodyStream;
import baton.steps.program.Program;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * A worker's watches. Each distinct read is repeated as an ordinary one, however many clients watch
 * it. Any thread may call this, and all of its state belongs to a thread of its own.
 */
public final class WatchTable implements AutoCloseable {
  /** Anybody may be able to sign in, so one user must not take all the places. */
  public static final int MAX_FOR_A_USER = 100;

  private static final long TICK_MILLIS = 25;
  private static final int TICKS_FOR_A_SWEEP = 10;

  /** This bounds what watches cost the cluster. Beyond it, the distinct reads take turns. */
  private static final int MAX_READS_IN_A_TICK = 64;

  /** No connection has this number. All watches together get the turns of one client. */
  private static final long CLIENT = Long.MAX_VALUE;

  /** A call's bytes mean something only to the program that encoded them. */
  /** It is comparable for the same reason as its call. */
  private record Key(Program program, BytesKey call) implements Comparable<Key> {
    @Override
    public int compareTo(Key other) {
      return call.compareTo(other.call);
    }
  }

  private final Backend backend;
  private final Semaphore places;

  /** By subject. A user who has no watch has no entry. */
  private final Map<String, Integer> countsOfUsers = new ConcurrentHashMap<>();

  private final WatchBuffers buffers;
  private final Counter readCount;
  private final EventExecutor thread =
      new DefaultEventExecutor(new DefaultThreadFactory("watches", true));

  /** The first has gone longest without a read. */
  private final SequencedMap<Key, WatchedRead> reads = new LinkedHashMap<>();

  private boolean isTicking;
  private long tickCount;

  /** {@code timeout} is how long a client may take over one event. */
  public WatchTable(
      Backend backend,
      MeterRegistry registry,
      int maxWatchers,
      long maxBufferedBytes,
      Duration timeout) {
    this.backend = backend;
    places = new Semaphore(maxWatchers);
    Gauge.builder("baton.watch.watchers", () -> maxWatchers - places.availablePermits())
        .description("Open streams of watches")
        .register(registry);
    readCount =
        Counter.builder("baton.watch.reads")
            .description("Reads that were repeated for watches")
            .register(registry);
    Counter evictions =
        Counter.builder("baton.watch.evictions")
            .description("Watchers that were disconnected for not reading")
            .register(registry);
    buffers =
        new WatchBuffers(maxBufferedBytes, timeout.toNanos(), this::post, evictions::increment);
  }

  /** Whether the reply, which may be null, has a read's result or its exception. */
  public static boolean hasRun(SubmissionReply reply) {
    return reply != null
        && (reply.status() == SubmissionReply.Status.READ
            || reply.status() == SubmissionReply.Status.READ_FAILED);
  }

  public boolean hasRoom() {
    return places.availablePermits() > 0;
  }

  /** The user is a subject, or null for a client that has not signed in. */
  public boolean hasRoomFor(String user) {
    return user == null || countsOfUsers.getOrDefault(user, 0) < MAX_FOR_A_USER;
  }

  /** Sends the first reply and then each change, or hangs up if the last place has just gone. */
  public void add(
      Program program, byte[] call, SubmissionReply first, BodyStream stream, String user) {
    if (!places.tryAcquire()) {
      stream.abort();
      return;
    } else if (user != null && countsOfUsers.merge(user, 1, Integer::sum) > MAX_FOR_A_USER) {
      givePlaceBack(user);
      stream.abort();
      return;
    }
    Key key = new Key(program, new BytesKey(call));
    post(
        () -> {
          long now = System.nanoTime();
          reads
              .computeIfAbsent(key, _ -> new WatchedRead(buffers, now))
              .add(stream, () -> givePlaceBack(user), first, now);
          if (!isTicking) {
            scheduleTick();
          }
        });
  }

  private void givePlaceBack(String user) {
    if (user != null) {
      countsOfUsers.compute(user, (_, count) -> count == 1 ? null : count - 1);
    }
    places.release();
  }

  private void scheduleTick() {
    isTicking = !reads.isEmpty();
    if (isTicking) {
      var _ = thread.schedule(this::tick, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void tick() {
    scheduleTick();
    long now = System.nanoTime();
    if (++tickCount % TICKS_FOR_A_SWEEP == 0) {
      sweep(now);
    }
    Program program = backend.program();
    List<Key> due =
        reads.entrySet().stream()
            .filter(each -> each.getKey().program() == program && each.getValue().isDue(now))
            .limit(MAX_READS_IN_A_TICK)
            .map(Map.Entry::getKey)
            .toList();
    due.forEach(key -> readAgain(key, now));
  }

  /** A watch that this worker cannot keep current is closed, so that its client connects again. */
  private void sweep(long now) {
    buffers.evictOverdue(now);
    reads.forEach(
        (key, read) -> {
          boolean isOver =
              backend.isDraining() || key.program() != backend.program() || read.isFailing(now);
          read.dropWatchers(isOver);
          read.sendHeartbeats(now);
        });
    reads.values().removeIf(WatchedRead::isEmpty);
  }

  /** Each read is a call group of its own, so that a slow one holds up no other. */
  private void readAgain(Key key, long now) {
    WatchedRead read = reads.get(key);
    reads.putLast(key, read);
    read.readBegan(now);
    readCount.increment();
    CallGroup callGroup =
        new CallGroup(
            CLIENT,
            List.of(Submission.Call.read(key.call().bytes())),
            key.program().catalogue(),
            all -> post(() -> read.readEnded(all.reply(0), System.nanoTime())));
    if (!backend.submit(callGroup)) {
      callGroup.retryRest();
    }
  }

  private void post(Runnable task) {
    try {
      thread.execute(task);
    } catch (RejectedExecutionException closed) {
      // The server has closed, and every stream with it.
    }
  }

  @Override
  public void close() {
    thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
