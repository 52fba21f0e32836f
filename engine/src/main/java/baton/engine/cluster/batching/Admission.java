package baton.engine.cluster.batching;

import baton.engine.batch.Reply;
import baton.engine.batch.Submission;
import baton.engine.cluster.batching.Ticket.Slice;
import baton.engine.cluster.port.Settings;
import baton.engine.cluster.support.Environment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The submissions that this worker owes an answer. It outlives generations: whatever was in a batch
 * when one ends is queued again, which request IDs make safe, so a failover is only a wait.
 */
public final class Admission {
  private final Environment environment;
  private final ArrayDeque<Slice> queued = new ArrayDeque<>();
  private final ArrayDeque<List<Slice>> taken = new ArrayDeque<>();
  private int queuedCount;
  private int offeredCount;
  private int heldCount;
  private long heldBytes;
  private Quotas quotas;

  public Admission(Environment environment) {
    this.environment = environment;
    quotas = Quotas.of(environment.settings, 1);
  }

  public void generationBegan(int workerCount) {
    quotas = Quotas.of(environment.settings, workerCount);
  }

  /**
   * How many more submissions it would take. A long wait is no reason to refuse what the next batch
   * has room for, since a batch that is short of work takes nearly as long as a full one.
   */
  public int room() {
    Settings settings = environment.settings;
    if (heldBytes >= settings.maxHeldBytes) {
      return 0;
    }
    boolean isStale = oldestWaitMillis() > settings.maxQueueMillis;
    int mostQueued = isStale ? quotas.shareCount() : quotas.queueCount();
    return Math.max(0, Math.min(mostQueued - queuedCount, settings.maxHeldSubmissions - heldCount));
  }

  public void admit(List<Submission> submissions, Consumer<Reply[]> callback) {
    Ticket ticket = new Ticket(submissions, callback, environment.realMillis());
    queued.add(new Slice(ticket, 0, submissions.size()));
    queuedCount += submissions.size();
    heldCount += submissions.size();
    heldBytes += ticket.bytes;
    if (queuedCount >= quotas.queueCount()) {
      environment.count("queues_filled", 1);
    }
  }

  /** Whether more is waiting than this worker's share of a full batch. */
  public boolean hasBacklog() {
    return queuedCount > quotas.shareCount();
  }

  public int queuedCount() {
    return queuedCount;
  }

  public int heldCount() {
    return heldCount;
  }

  public void tick() {
    while (offeredCount == 0 && oldestWaitMillis() > environment.settings.giveUpMillis) {
      handBack(queued.remove());
    }
  }

  /** Queues again everything that is in a batch. */
  public void generationEnded() {
    while (!taken.isEmpty()) {
      for (Slice slice : taken.removeLast().reversed()) {
        queued.addFirst(slice);
        queuedCount += slice.size();
        environment.count("submissions_requeued", slice.size());
      }
    }
    offeredCount = 0;
  }

  /** Tells every waiting client to try elsewhere. No batch may be holding any. */
  public void handBackAll() {
    while (!queued.isEmpty()) {
      handBack(queued.remove());
    }
  }

  boolean hasUnoffered() {
    return queuedCount > offeredCount;
  }

  /** Promises that many submissions to the next {@link #take}. */
  int offer() {
    long bytes = 0;
    offeredCount = 0;
    for (Slice slice : queued) {
      if (bytes > quotas.pieceBytes() || offeredCount >= quotas.pieceCount()) {
        break;
      }
      offeredCount += slice.size();
      bytes += slice.ticket().bytes * slice.size() / slice.ticket().submissions.size();
    }
    offeredCount = Math.min(offeredCount, quotas.pieceCount());
    if (offeredCount < Math.min(queuedCount, quotas.batchCount())) {
      environment.count("pieces_capped", 1);
    }
    return offeredCount;
  }

  /** Unless the count is zero, one later call of {@link #answer} belongs to this one. */
  List<Submission> take(int count) {
    offeredCount = 0;
    queuedCount -= count;
    List<Submission> submissions = new ArrayList<>(count);
    List<Slice> slices = new ArrayList<>();
    while (submissions.size() < count) {
      Slice slice = queued.remove();
      int end = Math.min(slice.to(), slice.from() + count - submissions.size());
      if (end < slice.to()) {
        queued.addFirst(new Slice(slice.ticket(), end, slice.to()));
      }
      slices.add(new Slice(slice.ticket(), slice.from(), end));
      submissions.addAll(slices.getLast().submissions());
    }
    if (count > 0) {
      taken.add(slices);
    }
    return submissions;
  }

  /** Answers the oldest piece that was taken. */
  void answer(List<Reply> replies) {
    int next = 0;
    for (Slice slice : taken.remove()) {
      for (int i = slice.from(); i < slice.to(); i++) {
        slice.ticket().replies[i] = replies.get(next++);
      }
      resolve(slice);
    }
    environment.count("submissions_answered", replies.size());
  }

  private long oldestWaitMillis() {
    return queued.isEmpty()
        ? 0
        : environment.realMillis() - queued.getFirst().ticket().admittedMillis;
  }

  private void handBack(Slice slice) {
    queuedCount -= slice.size();
    environment.count("submissions_handed_back", slice.size());
    resolve(slice);
  }

  private void resolve(Slice slice) {
    Ticket ticket = slice.ticket();
    heldCount -= slice.size();
    ticket.unresolved -= slice.size();
    if (ticket.unresolved == 0) {
      heldBytes -= ticket.bytes;
      ticket.callback.accept(ticket.replies);
    }
  }
}
