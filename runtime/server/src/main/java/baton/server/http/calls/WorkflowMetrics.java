package baton.server.http.calls;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.waits.RequestTimes;
import baton.server.aborts.RecentAborts;
import baton.server.http.backend.CallGroup;
import baton.steps.program.Program;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Counts and times the answers of each workflow, and keeps its latest aborts. For network threads.
 */
final class WorkflowMetrics {
  private static final Set<SubmissionReply.Status> HAS_RUN =
      EnumSet.of(
          SubmissionReply.Status.COMMITTED,
          SubmissionReply.Status.ABORTED,
          SubmissionReply.Status.READ,
          SubmissionReply.Status.READ_FAILED);

  private record Meters(Counter answers, Counter aborts, Timer latencies) {}

  /** One workflow's calls in one group. The meters are shared, so they are told of all at once. */
  private static final class Tally {
    int answerCount;
    int abortCount;
    String slowestId;
    RequestTimes slowest;
  }

  private final MeterRegistry registry;
  private final RecentAborts aborts;
  private final SlowestCalls slowestCalls;

  /** Only deployed workflows get in, so clients cannot make it grow. */
  private final Map<String, Meters> byWorkflow = new ConcurrentHashMap<>();

  WorkflowMetrics(MeterRegistry registry, RecentAborts aborts, SlowestCalls slowestCalls) {
    this.registry = registry;
    this.aborts = aborts;
    this.slowestCalls = slowestCalls;
  }

  /** The call group must hold only calls, which that program has read. */
  void answered(CallGroup callGroup, Program program, long arrivedNanos) {
    Map<String, Tally> tallies = HashMap.newHashMap(1);
    for (int i = 0; i < callGroup.submissions().size(); i++) {
      if (callGroup.reply(i) instanceof SubmissionReply reply && HAS_RUN.contains(reply.status())) {
        Submission.Call call = (Submission.Call) callGroup.submissions().get(i);
        String workflow = program.workflowOf(call.call());
        add(tallies.computeIfAbsent(workflow, _ -> new Tally()), workflow, call, reply);
      }
    }
    tallies.forEach((workflow, tally) -> record(workflow, tally, arrivedNanos));
  }

  private void add(Tally tally, String workflow, Submission.Call call, SubmissionReply reply) {
    tally.answerCount++;
    if (reply.status() == SubmissionReply.Status.ABORTED
        || reply.status() == SubmissionReply.Status.READ_FAILED) {
      tally.abortCount++;
      aborts.add(workflow, call, reply);
    }
    if (reply.times() instanceof RequestTimes times
        && (tally.slowest == null || times.committedNanos() - tally.slowest.committedNanos() > 0)) {
      tally.slowest = times;
      tally.slowestId = call.requestId();
    }
  }

  private void record(String workflow, Tally tally, long arrivedNanos) {
    Meters known = byWorkflow.get(workflow);
    Meters meters = known != null ? known : byWorkflow.computeIfAbsent(workflow, this::register);
    meters.answers.increment(tally.answerCount);
    if (tally.abortCount > 0) {
      meters.aborts.increment(tally.abortCount);
    }
    if (tally.slowest != null) {
      meters.latencies.record(tally.slowest.committedNanos() - arrivedNanos, TimeUnit.NANOSECONDS);
      slowestCalls.offer(workflow, tally.slowestId, arrivedNanos, tally.slowest, System.nanoTime());
    }
  }

  private Meters register(String workflow) {
    return new Meters(
        Counter.builder("baton.workflow.answers")
            .description("Replies of this worker that say a call committed or aborted")
            .tag("workflow", workflow)
            .register(registry),
        Counter.builder("baton.workflow.aborts")
            .description("Replies of this worker that say a call aborted")
            .tag("workflow", workflow)
            .register(registry),
        Timer.builder("baton.workflow.latency")
            .description("From the arrival of a call to its commit; of a batch, only the slowest")
            .tag("workflow", workflow)
            .serviceLevelObjectives(HttpMetrics.BUCKETS)
            .register(registry));
  }
}
