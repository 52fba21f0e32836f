package baton.engine.scheduler.origin;

import static baton.engine.scheduler.common.Invariants.require;

import baton.engine.batch.ClientRequest;
import baton.engine.scheduler.wire.ActorMessage;
import baton.engine.scheduler.wire.ActorOutbox;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * The heavy requests of one origin that wait for one slow host. That host is sent only what it runs
 * in the target time of {@link AdmissionWindow}. The rest wait here, where their clients are known.
 * So clients take turns, what nobody awaits is dropped, and what would wait too long for other
 * clients is refused. None of them has had any effect. See journal page 341.
 */
final class HeavyQueue {
  /** One runs while the next is on its way. */
  private static final int MIN_SENT = 2;

  /** Twice what a slow host takes on at once. */
  private static final int MAX_SENT = 8;

  private static final class Entry {
    final OpenRequest request;
    final ActorMessage.Join join;
    final long sinceNanos;
    boolean isWithdrawn;

    Entry(OpenRequest request, ActorMessage.Join join, long sinceNanos) {
      this.request = request;
      this.join = join;
      this.sinceNanos = sinceNanos;
    }

    ClientRequest client() {
      return request.client;
    }
  }

  /** One client's entries, the oldest first. It is never empty. */
  private static final class Line {
    final ArrayDeque<Entry> entries = new ArrayDeque<>(1);

    /** When it began, or last had a turn. */
    long sinceNanos;

    Line(long sinceNanos) {
      this.sinceNanos = sinceNanos;
    }
  }

  private final int slowHost;
  private final ActorOutbox outbox;
  private final Consumer<OpenRequest> handedBack;

  /** By client. The one whose turn is next comes first. */
  private final LinkedHashMap<Long, Line> lines = new LinkedHashMap<>();

  /** The entries of all lines, the oldest first. */
  private final LinkedHashSet<Entry> waiting = new LinkedHashSet<>();

  private final List<Entry> sent = new ArrayList<>();
  private boolean hasSentNewest;

  /** How long the last client to give up had waited. Zero if none has since the last turn. */
  private long patienceNanos;

  private long lastEndNanos;
  private long lastGapNanos;

  /**
   * The shorter of the last two gaps between results, since one long run is no overload. Zero until
   * there are two.
   */
  private long turnNanos;

  /** {@code handedBack} must tell the request's client to retry. */
  HeavyQueue(int slowHost, ActorOutbox outbox, Consumer<OpenRequest> handedBack, long nowNanos) {
    this.slowHost = slowHost;
    this.outbox = outbox;
    this.handedBack = handedBack;
    lastEndNanos = nowNanos;
  }

  boolean isEmpty() {
    return sent.isEmpty() && waiting.isEmpty();
  }

  void add(OpenRequest request, ActorMessage.Join join, long nowNanos) {
    Entry entry = new Entry(request, join, nowNanos);
    lines.computeIfAbsent(entry.client().client(), _ -> new Line(nowNanos)).entries.add(entry);
    waiting.add(entry);
    sendMore(nowNanos);
  }

  /** The request has run, or the slow host has given it back. */
  void ended(OpenRequest request, boolean hasRun, long nowNanos) {
    require(sent.removeIf(entry -> entry.request == request), "only a request that was sent ends");
    if (hasRun) {
      long gapNanos = Math.max(1, nowNanos - lastEndNanos);
      turnNanos = Math.min(gapNanos, lastGapNanos);
      lastGapNanos = gapNanos;
      lastEndNanos = nowNanos;
    }
    sendMore(nowNanos);
  }

  /** Hands back what nobody awaits, and what would wait too long. */
  void sweep(long nowNanos) {
    for (Entry entry : sent) {
      if (!entry.isWithdrawn && isAbandoned(entry, nowNanos)) {
        entry.isWithdrawn = true;
        outbox.send(slowHost, new ActorMessage.Withdraw(entry.request.age));
      }
    }
    long aheadNanos = 0;
    for (Line line : List.copyOf(lines.values())) {
      while (line.entries.peek() instanceof Entry first
          && (isAbandoned(first, nowNanos) || waitsTooLong(line, aheadNanos, nowNanos))) {
        remove(first);
        handBack(first, nowNanos);
      }
      aheadNanos += line.entries.isEmpty() ? 0 : turnNanos;
    }
  }

  private void sendMore(long nowNanos) {
    int maxCount =
        turnNanos == 0
            ? MIN_SENT
            : Math.clamp(AdmissionWindow.TARGET_NANOS / turnNanos, MIN_SENT, MAX_SENT);
    while (sent.size() < maxCount && !waiting.isEmpty()) {
      Entry inTurn = lines.firstEntry().getValue().entries.element();
      Entry next = goesFirst(waiting.getLast(), inTurn, nowNanos) ? waiting.getLast() : inTurn;
      remove(next);
      if (isAbandoned(next, nowNanos)) {
        handBack(next, nowNanos);
        continue;
      } else if (lines.remove(next.client().client()) instanceof Line line) {
        line.sinceNanos = nowNanos;
        lines.put(next.client().client(), line);
      }
      hasSentNewest = next != inTurn;
      patienceNanos = 0;
      sent.add(next);
      outbox.send(slowHost, next.join);
    }
  }

  /**
   * While there is a backlog, every other turn goes to a newcomer. Otherwise clients that wait for
   * less than the queue takes would each give up just as their turn had come. A newcomer also gets
   * the turn after a client has given up, unless the other has outlasted that one. It is one turn
   * only, or the rest would be held until they gave up too.
   */
  private boolean goesFirst(Entry newest, Entry inTurn, long nowNanos) {
    long waitedNanos = nowNanos - inTurn.sinceNanos;
    return (!hasSentNewest || waitedNanos <= patienceNanos)
        && waitedNanos > AdmissionWindow.TARGET_NANOS
        && nowNanos - newest.sinceNanos < waitedNanos / 2;
  }

  private void handBack(Entry entry, long nowNanos) {
    if (!entry.client().isAwaited()) {
      patienceNanos = nowNanos - entry.sinceNanos;
    }
    handedBack.accept(entry.request);
  }

  /** It must be the first or the last of its line. */
  private void remove(Entry entry) {
    waiting.remove(entry);
    ArrayDeque<Entry> entries = lines.get(entry.client().client()).entries;
    Entry removed = entries.getFirst() == entry ? entries.removeFirst() : entries.removeLast();
    require(removed == entry, "a request leaves its line at either end");
    if (entries.isEmpty()) {
      lines.remove(entry.client().client());
    }
  }

  /**
   * A short wait is no sign of overload, so a client that sends and leaves is still served. A write
   * waits longer, since it is of use without its reply.
   */
  private static boolean isAbandoned(Entry entry, long nowNanos) {
    long waitedNanos = nowNanos - entry.sinceNanos;
    return (entry.request.submission().isRead()
            ? waitedNanos > AdmissionWindow.TARGET_NANOS
            : isLong(waitedNanos, entry))
        && !entry.client().isAwaited();
  }

  private static boolean waitsTooLong(Line line, long aheadNanos, long nowNanos) {
    Entry first = line.entries.element();
    return isLong(nowNanos - line.sinceNanos, first)
        && aheadNanos / 1_000_000 > first.client().maxWaitMillis();
  }

  private static boolean isLong(long waitedNanos, Entry entry) {
    return waitedNanos / 1_000_000 > entry.client().maxWaitMillis() / 2;
  }
}
