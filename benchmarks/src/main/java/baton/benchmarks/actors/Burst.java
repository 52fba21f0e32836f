package baton.benchmarks.actors;

import baton.engine.batch.ClientRequest;
import baton.engine.batch.RequestAnswer;
import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.steps.program.Program;
import baton.workloads.WorkloadCall;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Calls that the shards take as they have room, and the replies. Any thread may use it. */
final class Burst {
  private record Sent(int index, Submission submission, long nanos) implements ClientRequest {}

  final CompletableFuture<Void> answered = new CompletableFuture<>();
  private final List<Submission.Call> calls;
  private final SubmissionReply[] replies;
  private final long[] waitNanos;
  private final AtomicInteger takenCount = new AtomicInteger();
  private final AtomicInteger answeredCount = new AtomicInteger();

  Burst(List<Submission.Call> calls) {
    this.calls = calls;
    replies = new SubmissionReply[calls.size()];
    waitNanos = new long[calls.size()];
    if (calls.isEmpty()) {
      answered.complete(null);
    }
  }

  static List<Submission.Call> encode(Program program, List<WorkloadCall> calls) {
    return calls.parallelStream().map(call -> encode(program, call)).toList();
  }

  private static Submission.Call encode(Program program, WorkloadCall call) {
    byte[] bytes = program.catalogue().encode(call.type(), call.key(), call.method(), call.args());
    return new Submission.Call(call.id(), bytes);
  }

  /** At most that many. */
  List<ClientRequest> take(int count, long nowNanos) {
    int from = takenCount.getAndUpdate(taken -> Math.min(calls.size(), taken + count));
    ClientRequest[] taken = new ClientRequest[Math.min(count, calls.size() - from)];
    Arrays.setAll(taken, i -> new Sent(from + i, calls.get(from + i), nowNanos));
    return Arrays.asList(taken);
  }

  void note(List<RequestAnswer> answers, long nowNanos) {
    for (RequestAnswer answer : answers) {
      Sent sent = (Sent) answer.request();
      replies[sent.index] = answer.reply();
      waitNanos[sent.index] = nowNanos - sent.nanos;
    }
    if (!answers.isEmpty() && answeredCount.addAndGet(answers.size()) == calls.size()) {
      answered.complete(null);
    }
  }

  /** Call it once all are answered. */
  SubmissionReply reply(int index) {
    return replies[index];
  }

  /** From when a shard took a call to its answer. Call it once all are answered. */
  double waitMillisAt(double share) {
    long[] sorted = waitNanos.clone();
    Arrays.sort(sorted);
    return sorted[(int) (share * (sorted.length - 1))] / 1e6;
  }
}
