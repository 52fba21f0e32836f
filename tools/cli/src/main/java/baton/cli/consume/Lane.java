package baton.cli.consume;

import baton.Records;
import baton.client.Call;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Sends one partition's records, with one call at a time. A call that fails is tried with half as
 * many records, and a record that fails alone is listed. So no record is listed for another's
 * fault, or for a limit that only many of them pass together.
 */
final class Lane {
  private static final int MAX_RECORDS_IN_A_CALL = 1_000;

  /** Enough for the next call while one is under way. */
  private static final int FULL_BYTES = 2 * Pending.MAX_BYTES;

  private final Target target;
  private final int partition;
  private final Consumer<String> notes;
  private final Deque<Pending> fetched = new ArrayDeque<>();
  private long fetchedBytes;
  private int recordsInACall = MAX_RECORDS_IN_A_CALL;

  /** The consumer's, as far as is known. */
  private long offset;

  /** Every record from the offset up to this has been fetched. Offsets may have gaps. */
  private long fetchedEnd;

  // The call that is under way. The future is null if there is none.
  private CompletableFuture<Target.Answer> answer;
  private List<Pending> sent;
  private long sentEnd;
  private Pending skipped;

  /** The last call, if it only asked for the offset. Otherwise null. */
  private Call<?> offsetQuery;

  Lane(Target target, int partition, long offset, Consumer<String> notes) {
    this.target = target;
    this.partition = partition;
    this.notes = notes;
    this.offset = offset;
    fetchedEnd = offset;
  }

  long offset() {
    return offset;
  }

  /** The offset to fetch next. It jumps if another process has moved the consumer. */
  long fetchedEnd() {
    return fetchedEnd;
  }

  boolean isFull() {
    return fetchedBytes >= FULL_BYTES;
  }

  boolean isBusy() {
    return answer != null;
  }

  /** Takes all the records up to that offset. */
  void add(List<Pending> records, long endOffset) {
    fetched.addAll(records);
    fetchedBytes += records.stream().mapToLong(Pending::bytes).sum();
    fetchedEnd = endOffset;
  }

  /** Takes an answer if one has come, and sends the next call, which tells when it has ended. */
  void advance(Runnable answered) {
    if (answer != null && answer.isDone()) {
      take(Target.await(answer));
      answer = null;
    }
    if (answer == null && offset < fetchedEnd) {
      send();
      var _ = answer.whenComplete((_, _) -> answered.run());
    }
  }

  /**
   * A restore moves the offset back, and only an answer shows that. The query keeps its ID while
   * the lane is idle, so the cluster stores one reply however long that lasts. A restore that takes
   * away any earlier call takes away that reply too, and the query then runs anew.
   */
  void checkOffsetIfIdle() {
    if (answer == null && offset == fetchedEnd) {
      offsetQuery = offsetQuery == null ? target.newOffsetQuery(partition) : offsetQuery;
      sent = List.of();
      skipped = null;
      answer = target.send(offsetQuery);
    }
  }

  private void send() {
    offsetQuery = null;
    sent = new ArrayList<>();
    sentEnd = fetchedEnd;
    long bytes = 0;
    for (Pending each : fetched) {
      bytes += each.bytes();
      if (each.error() != null || sent.size() == recordsInACall || bytes > Pending.MAX_BYTES) {
        sentEnd = each.offset();
        break;
      }
      sent.add(each);
    }
    skipped = sentEnd == offset ? fetched.getFirst() : null;
    if (skipped == null) {
      answer = target.send(Records.Action.RUN, partition, offset, sentEnd, sent, null);
    } else {
      sentEnd = offset + 1;
      answer = target.send(Records.Action.SKIP, partition, offset, sentEnd, sent, skipped.error());
    }
  }

  private void take(Target.Answer outcome) {
    switch (outcome) {
      case Target.Reached reached -> moveTo(reached.offset());
      case Target.Unanswered(_, boolean hasExpired) when hasExpired && offsetQuery != null ->
          offsetQuery = null;
      case Target.Unanswered(String reason, _) ->
          notes.accept("Partition %d waits at offset %d: %s.".formatted(partition, offset, reason));
      case Target.Failed(String error) when sent.isEmpty() -> throw target.refusal(error);
      case Target.Failed(String error) when sent.size() == 1 -> {
        Pending failed = Pending.failed(fetched.getFirst().offset(), error);
        fetchedBytes += failed.bytes() - fetched.removeFirst().bytes();
        fetched.addFirst(failed);
      }
      case Target.Failed _ -> recordsInACall = sent.size() / 2;
    }
  }

  private void moveTo(long reached) {
    if (skipped != null && reached == sentEnd) {
      notes.accept(
          "Offset %d of partition %d has failed: %s".formatted(offset, partition, skipped.error()));
    }
    recordsInACall = Math.min(MAX_RECORDS_IN_A_CALL, Math.max(recordsInACall, 2 * sent.size()));
    // It lies behind what was fetched after a restore, and beyond it if another process is ahead.
    boolean isElsewhere = reached < offset || reached > fetchedEnd;
    while (!fetched.isEmpty() && (isElsewhere || fetched.getFirst().offset() < reached)) {
      fetchedBytes -= fetched.removeFirst().bytes();
    }
    fetchedEnd = isElsewhere ? reached : fetchedEnd;
    offset = reached;
  }
}
