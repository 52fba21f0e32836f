package baton.cli.remote;

import baton.client.BatonClient;
import baton.client.Expired;
import baton.client.InDoubt;
import baton.client.Rejected;
import baton.client.Reply;
import baton.command.UsageException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.PrintWriter;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;

/**
 * Makes a job's calls, many at a time, and reports their replies in the job's order. It keeps no
 * record of its own: a call that ran before is sent again, and gets its first reply.
 */
final class JobRunner {
  /** As many as the client sends at once. */
  private static final int MAX_UNANSWERED = 32_000;

  private static final long MAX_UNANSWERED_CHARACTERS = 64 << 20;
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A paced job that has fallen behind makes up for no more than this. */
  private static final long CATCH_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final int GONE_LINES_SHOWN = 5;

  /**
   * How far an earlier run of the job came.
   *
   * @param count of the first items, which have all run, or nearly all
   * @param position any reply up to this one was given before this run began
   */
  record Earlier(int count, long position) {}

  private record Sent(BulkJob.Item item, Future<Reply> reply) {}

  private final BulkJob job;
  private final BatonClient client;
  private final Earlier earlier;
  private final PrintWriter out;
  private final PrintWriter err;
  private final ProgressBar progress;
  private final long intervalNanos;
  private final int window;
  private final ArrayDeque<Sent> unanswered = new ArrayDeque<>();
  private final LongAdder answered = new LongAdder();
  private long unansweredCharacters;
  private long nextSendNanos = System.nanoTime();
  private long committed;
  private long aborted;
  private long gone;

  /** The rate is in calls a second, or null. */
  JobRunner(
      BulkJob job,
      BatonClient client,
      Earlier earlier,
      Double rate,
      PrintWriter out,
      PrintWriter err) {
    this.job = job;
    this.client = client;
    this.earlier = earlier;
    this.out = out;
    this.err = err;
    progress = new ProgressBar(err, job.items().size());
    intervalNanos = rate == null ? 0 : (long) Math.ceil(1e9 / rate);
    // What waits through an outage runs all at once afterwards, so it is a second's calls at most.
    window = rate == null ? MAX_UNANSWERED : Math.clamp(rate.longValue(), 1, MAX_UNANSWERED);
  }

  /**
   * Returns whether nothing aborted. The calls that ran before are all answered before any other is
   * sent. So if lines have moved in the file, that shows before one can run under a second ID.
   */
  boolean run() throws InterruptedException {
    try {
      sendAll(job.items().subList(0, earlier.count()));
      sendAll(job.items().subList(earlier.count(), job.items().size()));
    } finally {
      progress.end(answered.sum(), aborted);
    }
    ObjectNode summary = ArgumentText.JSON.createObjectNode().put("job", job.name());
    print(summary.put("committed", committed).put("aborted", aborted).put("gone", gone));
    return aborted == 0;
  }

  private void sendAll(List<BulkJob.Item> items) throws InterruptedException {
    for (BulkJob.Item item : items) {
      awaitTurn();
      unanswered.add(
          new Sent(item, client.submitForReply(job.callOf(item)).thenApply(this::noteAnswered)));
      unansweredCharacters += item.characters();
    }
    while (!unanswered.isEmpty()) {
      settleOldest(TICK_NANOS);
    }
  }

  /**
   * The bar counts replies as they come, since one slow call holds up the report of all after it.
   */
  private Reply noteAnswered(Reply reply) {
    answered.increment();
    return reply;
  }

  private void awaitTurn() throws InterruptedException {
    while (unanswered.size() >= window
        || unansweredCharacters > MAX_UNANSWERED_CHARACTERS
        || (!unanswered.isEmpty() && unanswered.peek().reply().isDone())) {
      settleOldest(TICK_NANOS);
    }
    for (long early; (early = nextSendNanos - System.nanoTime()) > 0; ) {
      settleOldest(Math.min(early, TICK_NANOS));
    }
    nextSendNanos = Math.max(nextSendNanos, System.nanoTime() - CATCH_UP_NANOS) + intervalNanos;
  }

  /** Takes no longer than that. */
  private void settleOldest(long patienceNanos) throws InterruptedException {
    progress.update(answered.sum(), aborted);
    Sent oldest = unanswered.peek();
    if (oldest == null) {
      TimeUnit.NANOSECONDS.sleep(patienceNanos);
      return;
    }
    try {
      count(oldest.item(), oldest.reply().get(patienceNanos, TimeUnit.NANOSECONDS));
      unansweredCharacters -= unanswered.remove().item().characters();
    } catch (TimeoutException notYet) {
      // The caller asks again, once the progress has been shown.
    } catch (ExecutionException failure) {
      throw new UsageException(
          "Stopped at " + oldest.item() + ": " + explain(failure.getCause()), failure);
    }
  }

  private void count(BulkJob.Item item, Reply reply) {
    if (!reply.isRead() && reply.position() <= earlier.position()) {
      nextSendNanos -=
          intervalNanos; // It has not run again, so it does not count against the rate.
    }
    JsonNode error = reply.json().path("error");
    if (reply.hasResult()) {
      committed++;
    } else if (item.key() != null
        && error.path("type").asText().equals("baton.NotFound")
        && error.path("message").asText().equals(job.className() + "/" + item.key())) {
      noteGone(item);
    } else {
      aborted++;
      ObjectNode line = ArgumentText.JSON.createObjectNode();
      line = item.key() == null ? line.put("line", item.line()) : line.put("key", item.key());
      print(line.set("error", error));
    }
  }

  /** In a file, such a key may be a heading or a mistake, so the first few are named. */
  private void noteGone(BulkJob.Item item) {
    if (++gone <= GONE_LINES_SHOWN && item.line() > 0) {
      progress.erase();
      err.printf(
          "baton: %s: there is no %s/%s, so it counts as gone.%n",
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
