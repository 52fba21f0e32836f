package baton.cli.remote;

import baton.client.BatonClient;
import baton.client.Call;
import baton.client.Expired;
import baton.client.InDoubt;
import baton.client.Rejected;
import baton.client.Reply;
import baton.command.UsageException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;

/**
 * Makes a job's calls, many at a time, and reports their replies in the job's order. It keeps no
 * record of its own: a call that ran before is sent again, and gets its first reply.
 */
final class JobRunner {
  private static final long MAX_UNANSWERED_CHARACTERS = 64 << 20;
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A paced job that has fallen behind makes up for no more than this. */
  private static final long CATCH_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Tells whether the entity of an item is known to exist now. */
  interface Existence {
    boolean test(String className, BulkJob.Item item) throws IOException, InterruptedException;
  }

  private record Sent(int index, Future<Reply> reply) {}

  private final BulkJob job;
  private final BatonClient client;
  private final Existence existence;
  private final BitSet earlier;
  private final PrintWriter out;
  private final PrintWriter err;
  private final ProgressBar progress;
  private final Double rate;
  private final boolean hasNoHeading;
  private final ArrayDeque<Sent> unanswered = new ArrayDeque<>();
  private final LongAdder answered = new LongAdder();
  private long unansweredCharacters;
  private volatile boolean isOver;
  private long nextSendNanos;
  private long committed;
  private long aborted;
  private long gone;

  /**
   * @param earlier the indexes of the calls that have run already
   * @param rate in calls a second, or null
   * @param hasNoHeading whether the user has said that the first line is a key
   */
  JobRunner(
      BulkJob job,
      BatonClient client,
      Existence existence,
      BitSet earlier,
      Double rate,
      boolean hasNoHeading,
      PrintWriter out,
      PrintWriter err) {
    this.job = job;
    this.client = client;
    this.existence = existence;
    this.earlier = earlier;
    this.rate = rate;
    this.hasNoHeading = hasNoHeading;
    this.out = out;
    this.err = err;
    progress = new ProgressBar(err, job.items().size());
  }

  /**
   * Returns whether nothing aborted, and every key of a file had its entity. The calls that ran
   * before are all answered before any other is sent. So if lines have moved in the file, that
   * shows before one can run under a second ID.
   */
  boolean run(AdminClient cluster) throws IOException, InterruptedException {
    BitSet rest = (BitSet) earlier.clone();
    rest.flip(0, job.items().size());
    double perSecond = rate == null ? Double.POSITIVE_INFINITY : rate;
    nextSendNanos = System.nanoTime();
    try {
      sendAll(earlier, Double.POSITIVE_INFINITY);
      if (job.isNumbered()) {
        PinnedLines.require(job, cluster);
      }
      if (rest.get(0) && mayBeHeading(job.items().getFirst())) {
        sendAll(rest.get(0, 1), perSecond);
        rest.clear(0);
      }
      sendAll(rest, perSecond);
    } finally {
      isOver = true;
      progress.end(answered.sum(), aborted);
    }
    ObjectNode summary = ArgumentText.JSON.createObjectNode().put("job", job.name());
    print(summary.put("committed", committed).put("aborted", aborted).put("gone", gone));
    return aborted == 0 && (gone == 0 || job.items().getFirst().line() == 0);
  }

  private void sendAll(BitSet indexes, double perSecond) throws IOException, InterruptedException {
    // What waits through an outage runs all at once afterwards, so it is a second's calls at most.
    CallWindow window = new CallWindow(Math.max(1, (int) perSecond));
    long intervalNanos = (long) Math.ceil(1e9 / perSecond);
    for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
      awaitRoom(window, index);
      awaitTurn(intervalNanos);
      window.noteSent();
      long sentNanos = System.nanoTime();
      Future<Reply> reply =
          sendAt(index).whenComplete((_, _) -> window.noteEnded(System.nanoTime() - sentNanos));
      unanswered.add(new Sent(index, reply));
      unansweredCharacters += job.items().get(index).characters();
    }
    while (!unanswered.isEmpty()) {
      settleOldest(TICK_NANOS);
    }
  }

  /**
   * An entity takes its second ID only once a namesake's call is seen to hold the usual one. A
   * conflict alone is no proof, since the entity itself may have been called with other arguments.
   * The ID is used by then, so sending the namesakes' calls runs nothing.
   */
  private CompletableFuture<Reply> sendAt(int index) {
    Call<?> call = job.callAt(index);
    return afterConflict(
        send(call),
        conflict -> {
          CompletableFuture<Reply> holder = CompletableFuture.failedFuture(conflict);
          for (Call<?> namesake : job.namesakesAt(index)) {
            holder = afterConflict(holder, _ -> client.submitForReply(namesake));
          }
          return holder.thenCompose(_ -> send(call.withId(job.secondIdAt(index))));
        });
  }

  private static CompletableFuture<Reply> afterConflict(
      CompletableFuture<Reply> reply, Function<Throwable, CompletableFuture<Reply>> next) {
    // A copy wraps its failure, as each later stage does.
    return reply
        .copy()
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof Rejected rejected
                        && rejected.reason().equals("conflict")
                    ? next.apply(failure)
                    : CompletableFuture.failedFuture(failure));
  }

  /**
   * A call may wait behind the job's others for any time, so it fails only if none of those has
   * been answered meanwhile. The bar counts replies as they come, since one slow call holds up the
   * report of all after it.
   */
  private CompletableFuture<Reply> send(Call<?> call) {
    long answeredBefore = answered.sum();
    return client
        .submitForReply(call)
        .whenComplete((reply, _) -> answered.add(reply == null ? 0 : 1))
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof InDoubt && answered.sum() > answeredBefore && !isOver
                    ? send(call)
                    : CompletableFuture.failedFuture(failure));
  }

  private void awaitRoom(CallWindow window, int index) throws IOException, InterruptedException {
    while (unanswered.peek() instanceof Sent oldest
        && (window.isFull()
            || index >= CallWindow.endFrom(oldest.index())
            || unansweredCharacters > MAX_UNANSWERED_CHARACTERS
            || oldest.reply().isDone())) {
      settleOldest(TICK_NANOS);
    }
  }

  private void awaitTurn(long intervalNanos) throws IOException, InterruptedException {
    for (long early; (early = nextSendNanos - System.nanoTime()) > 0; ) {
      settleOldest(Math.min(early, TICK_NANOS));
    }
    nextSendNanos = Math.max(nextSendNanos, System.nanoTime() - CATCH_UP_NANOS) + intervalNanos;
  }

  /** Takes no longer than that. */
  private void settleOldest(long patienceNanos) throws IOException, InterruptedException {
    progress.update(answered.sum(), aborted);
    Sent oldest = unanswered.peek();
    if (oldest == null) {
      TimeUnit.NANOSECONDS.sleep(patienceNanos);
      return;
    }
    BulkJob.Item item = job.items().get(oldest.index());
    try {
      count(item, oldest.reply().get(patienceNanos, TimeUnit.NANOSECONDS));
      unanswered.remove();
      unansweredCharacters -= item.characters();
    } catch (TimeoutException notYet) {
      // The caller asks again, once the progress has been shown.
    } catch (ExecutionException failure) {
      throw new UsageException("Stopped at " + item + ": " + explain(failure.getCause()), failure);
    }
  }

  private void count(BulkJob.Item item, Reply reply) throws IOException, InterruptedException {
    JsonNode error = reply.json().path("error");
    if (reply.hasResult()) {
      committed++;
    } else if (isGone(item, error)) {
      noteGone(item);
    } else {
      aborted++;
      ObjectNode line = ArgumentText.JSON.createObjectNode();
      line = item.key() == null ? line.put("line", item.line()) : line.put("key", item.key());
      if (item.subclass() != null) {
        line.put("class", item.subclass());
      }
      print(line.set("error", error));
    }
  }

  /** The same error comes of a workflow that deletes its entity, looks for it, and is undone. */
  private boolean isGone(BulkJob.Item item, JsonNode error)
      throws IOException, InterruptedException {
    return item.key() != null
        && error.path("type").asText().equals("baton.NotFound")
        && error.path("message").asText().equals(job.classOf(item) + "/" + item.key())
        && error.path("trace").isEmpty()
        && !existence.test(job.classOf(item), item);
  }

  /** Only its entity shows that a file's first line is a key, so its call precedes the others. */
  private boolean mayBeHeading(BulkJob.Item item) {
    return !hasNoHeading
        && item.key() != null
        && item.line() > 0
        && item.line() == job.items().getFirst().line();
  }

  /** In a file, such a key may be a mistake, so each is named. */
  private void noteGone(BulkJob.Item item) {
    if (mayBeHeading(item)) {
      throw new UsageException(
          "Nothing was run. The file begins at %s, but this job found no %s/%s. If that is a heading, remove it. If that entity is gone, add --no-heading. If it has been created since, use another --job."
              .formatted(item, job.className(), PrintedText.ofKey(item.key())));
    }
    gone++;
    if (item.line() > 0) {
      progress.erase();
      err.printf(
          "baton: %s: there is no %s/%s, so it got no call.%n",
          item, job.className(), PrintedText.ofKey(item.key()));
    }
  }

  private void print(JsonNode line) {
    progress.erase();
    out.println(PrintedText.ofJson(line));
  }

  private static String explain(Throwable failure) {
    return switch (failure) {
      case Rejected rejected when rejected.reason().equals("conflict") ->
          "this job has made another call there before. Resume with the same workflow and arguments, and with each line in its place, or use another --job for what is left.";
      case Rejected rejected -> "the call was rejected: " + rejected.getMessage() + ".";
      case Expired _ ->
          "the job's request IDs have expired, so the cluster cannot tell what has run. Use a new UUIDv7 as --job for what is left.";
      case InDoubt inDoubt ->
          "there was " + inDoubt.getMessage() + ". The same command resumes the job.";
      default -> throw new IllegalStateException(failure);
    };
  }
}
