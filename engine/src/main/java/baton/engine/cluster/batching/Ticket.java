package baton.engine.cluster.batching;

import baton.engine.batch.Reply;
import baton.engine.batch.Submission;
import java.util.List;
import java.util.function.Consumer;

/** Submissions that came together and are answered together, though maybe not in one batch. */
final class Ticket {
  /** Some of a ticket's submissions. */
  record Slice(Ticket ticket, int from, int to) {
    int size() {
      return to - from;
    }

    List<Submission> submissions() {
      return ticket.submissions.subList(from, to);
    }
  }

  private static final int OVERHEAD_BYTES = 64;

  final List<Submission> submissions;
  final Reply[] replies;
  final Consumer<Reply[]> callback;
  final long admittedMillis;
  final long bytes;
  int unresolved;

  Ticket(List<Submission> submissions, Consumer<Reply[]> callback, long admittedMillis) {
    this.submissions = submissions;
    this.callback = callback;
    this.admittedMillis = admittedMillis;
    replies = new Reply[submissions.size()];
    unresolved = submissions.size();
    long total = 0;
    for (Submission submission : submissions) {
      total +=
          OVERHEAD_BYTES + (submission instanceof Submission.Call call ? call.call().length : 0);
    }
    bytes = total;
  }
}
