package baton.server.http.calls;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.server.aborts.RecentAborts;
import baton.server.http.backend.CallGroup;
import baton.steps.program.Program;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Counts the answers of each workflow, and keeps its latest aborts. For network threads. */
final class WorkflowMetrics {
  private record Counters(Counter answers, Counter aborts) {}

  private final MeterRegistry registry;
  private final RecentAborts aborts;

  /** Only deployed workflows get in, so clients cannot make it grow. */
  private final Map<String, Counters> byWorkflow = new ConcurrentHashMap<>();

  WorkflowMetrics(MeterRegistry registry, RecentAborts aborts) {
    this.registry = registry;
    this.aborts = aborts;
  }

  /** The call group must hold only calls, which that program has read. */
  void answered(CallGroup callGroup, Program program) {
    // A batch mostly calls one workflow, so each run of calls to it is counted at once.
    String current = null;
    Counters counters = null;
    int uncounted = 0;
    for (int i = 0; i < callGroup.submissions().size(); i++) {
      SubmissionReply reply = callGroup.reply(i);
      boolean hasAborted = reply != null && reply.status() == SubmissionReply.Status.ABORTED;
      if (hasAborted || (reply != null && reply.status() == SubmissionReply.Status.COMMITTED)) {
        Submission.Call call = (Submission.Call) callGroup.submissions().get(i);
        String workflow = program.workflowOf(call.call());
        if (!workflow.equals(current)) {
          count(counters, uncounted);
          current = workflow;
          counters = countersOf(workflow);
          uncounted = 0;
        }
        uncounted++;
        if (hasAborted) {
          counters.aborts.increment();
          aborts.add(workflow, call, reply);
        }
      }
    }
    count(counters, uncounted);
  }

  private static void count(Counters counters, int answers) {
    if (answers > 0) {
      counters.answers.increment(answers);
    }
  }

  private Counters countersOf(String workflow) {
    Counters known = byWorkflow.get(workflow);
    return known != null ? known : byWorkflow.computeIfAbsent(workflow, this::register);
  }

  private Counters register(String workflow) {
    return new Counters(
        Counter.builder("baton.workflow.answers")
            .description("Replies of this worker that say a call committed or aborted")
            .tag("workflow", workflow)
            .register(registry),
        Counter.builder("baton.workflow.aborts")
            .description("Replies of this worker that say a call aborted")
            .tag("workflow", workflow)
            .register(registry));
  }
}
