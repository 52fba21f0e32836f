package baton.server.worker;

import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.WorkerStatus;
import baton.engine.cluster.admission.ReplyListener;
import baton.engine.cluster.control.DeployedCode;
import baton.server.aborts.AbortTracer;
import baton.server.aborts.AbortedRequest;
import baton.server.aborts.ClusterAborts;
import baton.server.http.backend.Admin;
import baton.server.http.backend.Backend;
import baton.server.http.backend.CallGroup;
import baton.server.spans.Spans;
import baton.steps.calls.Catalogue;
import baton.steps.program.Program;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Takes call groups from the HTTP threads to the engine thread. HTTP bounds their bytes. */
final class WorkerBackend implements Backend {
  /**
   * Calls wait through a change of generation, so a short one leaves a worker ready. Otherwise each
   * join or leave would take every worker out of the load balancer at once.
   */
  private static final Duration LONGEST_READY_PAUSE = Duration.ofSeconds(5);

  private final EngineThread engine;
  private final Departure departure;
  private final CodeVersions codeVersions;
  private final Admin admin;
  private final ClusterAborts aborts;
  private final AbortTracer tracer;
  private final Spans spans;
  private final AtomicInteger inInbox = new AtomicInteger();
  private final StallDetector stalls = new StallDetector();
  private final RecentCalls recentCalls;

  WorkerBackend(
      EngineThread engine,
      Departure departure,
      CodeVersions codeVersions,
      WorkerAdmin admin,
      ClusterAborts aborts,
      AbortTracer tracer,
      Spans spans) {
    this.spans = spans;
    this.aborts = aborts;
    this.tracer = tracer;
    this.admin = admin;
    recentCalls = admin.purger().recentCalls();
    this.engine = engine;
    this.departure = departure;
    this.codeVersions = codeVersions;
  }

  RecentCalls recentCalls() {
    return recentCalls;
  }

  @Override
  public Program program() {
    return codeVersions.program();
  }

  @Override
  public boolean hasRunOtherCode() {
    return codeVersions.hasEarlier();
  }

  @Override
  public boolean mayHaveLoggedUnrecorded(String workflow) {
    return codeVersions.mayHaveLoggedUnrecorded(workflow);
  }

  @Override
  public CompletableFuture<List<Catalogue>> cataloguesAt(List<Long> positions) {
    return codeVersions.cataloguesAt(positions);
  }

  @Override
  public long logTimeMillis() {
    return engine.logTimeMillis();
  }

  @Override
  public boolean isReady() {
    return engine.hasServedWithin(LONGEST_READY_PAUSE)
        && !isDraining()
        && !stalls.isStalled(System.nanoTime());
  }

  @Override
  public boolean isResting() {
    return engine.status() instanceof WorkerStatus status && status.isResting();
  }

  @Override
  public boolean isDraining() {
    return departure.hasBegun()
        || (engine.status() instanceof WorkerStatus status
            && status.isResting()
            && status.room() == 0);
  }

  @Override
  public boolean hasCaughtUp() {
    return engine.status() instanceof WorkerStatus status && status.hasCaughtUp();
  }

  @Override
  public void probed() {
    departure.probed();
  }

  /** One call group may overshoot the room. */
  @Override
  public boolean hasRoom() {
    WorkerStatus status = engine.status();
    return status != null && inInbox.get() < status.room();
  }

  @Override
  public boolean shedsPost(long waitedMillis) {
    return !engine.headroom().admits(inInbox.get(), waitedMillis);
  }

  @Override
  public boolean submit(CallGroup callGroup) {
    if (!hasRoom()) {
      return false;
    }
    int count = callGroup.submissions().size();
    inInbox.addAndGet(count);
    stalls.submitted(count, System.nanoTime());
    recentCalls.offer(callGroup.submissions().getFirst());
    engine.post(
        worker -> {
          worker.submit(
              callGroup.client(),
              callGroup.submissions(),
              callGroup.readWith(),
              callGroup.waitedMillis(),
              new Answers(callGroup),
              callGroup::isAwaited);
          engine.renewHeadroom(worker);
          inInbox.addAndGet(-count);
        });
    return true;
  }

  @Override
  public Admin admin() {
    return admin;
  }

  @Override
  public Spans spans() {
    return spans;
  }

  @Override
  public ClusterAborts aborts() {
    return aborts;
  }

  @Override
  public CompletableFuture<AbortTracer.Trace> trace(AbortedRequest request) {
    return tracer.trace(request);
  }

  @Override
  public List<Long> deployPositions() {
    return codeVersions.code().ancestors().stream()
        .map(DeployedCode.Ancestor::endPosition)
        .toList();
  }

  private final class Answers implements ReplyListener {
    private final CallGroup callGroup;

    Answers(CallGroup callGroup) {
      this.callGroup = callGroup;
    }

    @Override
    public void answered(int[] indexes, SubmissionReply[] replies) {
      boolean hasReply = false;
      for (int i = 0; i < replies.length && !hasReply; i++) {
        hasReply = replies[i] != null;
      }
      stalls.answered(replies.length, hasReply, System.nanoTime());
      callGroup.answer(indexes, replies);
    }

    @Override
    public void refuseAll(int count) {
      stalls.answered(count, /* hasReply= */ false, System.nanoTime());
      callGroup.refuse();
    }
  }
}
