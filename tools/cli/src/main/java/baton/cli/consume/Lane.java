package baton.cli.consume;

import baton.Records;
import baton.client.Call;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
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
  private Place place;

  /** Every record from the place up to this has been fetched. Offsets may have gaps. */
  private Place fetchedEnd;

  // The call that is under way. The future is null if there is none.
  private CompletableFuture<Target.Answer> answer;
  private List<Pending> sent;
  private Place sentEnd;
  private Pending skipped;

  /** The last call, if it only asked for the place. Otherwise null. */
  private Call<?> placeQuery;

  Lane(Target target, int partition, Place place, Consumer<String> notes) {
    this.target = target;
    this.partition = partition;
    this.notes = notes;
    this.place = place;
    fetchedEnd = place;
  }

  Place place() {
    return place;
  }

  long fetchedBytes() {
    return fetchedBytes;
  }

  boolean isFull() {
    return fetchedBytes >= FULL_BYTES;
  }

  boolean isBusy() {
    return answer != null;
  }

  /** Takes all the records up to that place. */
  void add(List<Pending> records, Place end) {
    fetched.addAll(records);
    fetchedBytes += records.stream().mapToLong(Pending::bytes).sum();
    fetchedEnd = end;
  }

  void awaitAnswer() {
    if (answer != null) {
      var _ = Target.await(answer);
    }
  }

  /**
   * Takes an answer if one has come, and sends the next call, which tells when it has ended.
   *
   * @return where the consumer is, if a restore, a new name or another process has put it somewhere
   *     else. That ends the lane
   */
  Optional<Target.Reached> advance(Runnable answered) {
    if (answer != null && answer.isDone()) {
      Target.Answer outcome = Target.await(answer);
      answer = null;
      if (outcome instanceof Target.Reached reached
          && !(reached.hasBegun() && reached.place().mayBe(sentEnd))) {
        return Optional.of(reached);
      }
      take(outcome);
    }
    if (answer == null && place.offset() < fetchedEnd.offset()) {
      send();
      var _ = answer.whenComplete((_, _) -> answered.run());
    }
    return Optional.empty();
  }

  /**
   * A restore moves the place back, and only an answer shows that. The query keeps its ID while the
   * lane is idle, so the cluster stores one reply for it. A restore that takes away any earlier
   * call takes away that reply too, and the query then runs anew.
   */
  void checkPlaceIfIdle() {
    if (answer == null && place.offset() == fetchedEnd.offset()) {
      placeQuery = placeQuery == null ? target.newPlaceQuery(partition) : placeQuery;
      sent = List.of();
      sentEnd = place;
      skipped = null;
      answer = target.send(placeQuery);
    }
  }

  /** The next query has a new ID. */
  void forgetQuery() {
    placeQuery = null;
  }

  private void send() {
    forgetQuery();
    sent = new ArrayList<>();
    sentEnd = fetchedEnd;
    long bytes = 0;
    for (Pending each : fetched) {
      bytes += each.bytes();
      if (each.error() != null || sent.size() == recordsInACall || bytes > Pending.MAX_BYTES) {
        sentEnd = each.place();
        break;
      }
      sent.add(each);
    }
    skipped = sentEnd.offset() == place.offset() ? fetched.getFirst() : null;
    if (skipped == null) {
      answer = target.send(Records.Action.RUN, partition, place, sentEnd, sent, null);
    } else {
      sentEnd = new Place(place.offset() + 1, skipped.place().epoch());
      answer = target.send(Records.Action.SKIP, partition, place, sentEnd, sent, skipped.error());
    }
  }

  private void take(Target.Answer outcome) {
    switch (outcome) {
      case Target.Reached reached -> moveTo(reached.place());
      case Target.Unanswered(_, boolean hasExpired) when hasExpired && placeQuery != null ->
          forgetQuery();
      case Target.Unanswered(String reason, _) ->
          notes.accept(
              "Partition %d waits at offset %d: %s.".formatted(partition, place.offset(), reason));
      case Target.Failed(String error) when sent.isEmpty() -> throw target.refusal(error);
      case Target.Failed(String error) when sent.size() == 1 -> {
        Pending failed = Pending.failed(fetched.getFirst().place(), error);
        fetchedBytes += failed.bytes() - fetched.removeFirst().bytes();
        fetched.addFirst(failed);
      }
      case Target.Failed _ -> recordsInACall = sent.size() / 2;
    }
  }

  private void moveTo(Place reached) {
    if (skipped != null) {
      notes.accept(
          "Offset %d of partition %d has failed: %s"
              .formatted(place.offset(), partition, skipped.error()));
    }
    recordsInACall = Math.min(MAX_RECORDS_IN_A_CALL, Math.max(recordsInACall, 2 * sent.size()));
    while (!fetched.isEmpty() && fetched.getFirst().place().offset() < reached.offset()) {
      fetchedBytes -= fetched.removeFirst().bytes();
    }
    place = reached;
  }
}
