package baton.engine.cluster.quarantine;

import baton.engine.batch.Submission;
import baton.engine.cluster.admission.AdmissionQueue;
import baton.engine.cluster.control.Quarantine;
import baton.engine.cluster.control.Quarantine.Hold;
import baton.engine.cluster.port.Crash;
import baton.engine.cluster.wire.MemberChannel;
import baton.engine.cluster.wire.Message;
import baton.steps.calls.CallBytes;
import baton.steps.calls.InternalCall;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A member's copy of the quarantine, for one generation. It has the listed requests refused, and
 * sends this worker's crash report and operators' releases to the leader.
 */
public final class QuarantineView {
  private final MemberChannel channel;
  private final AdmissionQueue admission;
  private final CrashReports crashes;
  private final Map<String, Consumer<ReleaseResult>> awaitedReleases = new HashMap<>();
  private final Function<byte[], String> workflowOf;
  private List<Hold> holds = List.of();
  private long servingMillis;

  /** {@code workflowOf} names the workflow of a call. It is used only while batches run. */
  public QuarantineView(
      MemberChannel channel,
      AdmissionQueue admission,
      CrashReports crashes,
      Function<byte[], String> workflowOf) {
    this.channel = channel;
    this.admission = admission;
    this.crashes = crashes;
    this.workflowOf = workflowOf;
  }

  /** Call it before this worker reports that it is restored. */
  public void start() {
    crashes.generationBegan(channel.roster().members());
    refuseThoseInTheirTerm();
    crashes.unlogged().ifPresent(crash -> channel.sendUp(new Message.Crashed(crash)));
  }

  /** The leader lets batches run, which it does only once it has logged every report. */
  public void reportsLogged() {
    crashes.logged();
  }

  /** {@code millis} is how long this worker has served in this generation. */
  public void tick(long millis) {
    servingMillis = millis;
    if (!holds.isEmpty()) {
      refuseThoseInTheirTerm();
    }
  }

  /**
   * False while a worker that has left may still report a crash. A failover is quicker than a
   * restart, so a request that fills heaps would otherwise kill one worker after another before the
   * first could name it.
   */
  public boolean allowsHeavyRequests() {
    return !crashes.isReportAwaited();
  }

  /** Those whose term is over in this generation are still listed. */
  public List<Crash.Suspect> requests() {
    return holds.stream().map(Hold::request).toList();
  }

  public void changed(List<Hold> logged) {
    holds = logged;
    refuseThoseInTheirTerm();
    for (String requestId : List.copyOf(awaitedReleases.keySet())) {
      if (!isListed(requestId)) {
        awaitedReleases.remove(requestId).accept(ReleaseResult.RELEASED);
      }
    }
  }

  /** Only while this worker serves. Calls back once. */
  public void release(String requestId, Consumer<ReleaseResult> callback) {
    if (!isListed(requestId)) {
      callback.accept(ReleaseResult.NOT_QUARANTINED);
    } else if (awaitedReleases.putIfAbsent(requestId, callback) == null) {
      channel.sendUp(new Message.Release(requestId));
    } else {
      callback.accept(ReleaseResult.IN_DOUBT);
    }
  }

  public void close() {
    awaitedReleases.values().forEach(callback -> callback.accept(ReleaseResult.IN_DOUBT));
    awaitedReleases.clear();
  }

  private boolean isListed(String requestId) {
    return holds.stream().anyMatch(hold -> hold.request().requestId().equals(requestId));
  }

  private void refuseThoseInTheirTerm() {
    Set<String> names = new HashSet<>();
    Set<String> workflows = new HashSet<>();
    // A short term must not end before a worker that the request may have killed can say so.
    long leastTermMillis =
        crashes.isAnyMissing(Quarantine.FIRST_TERM_MILLIS) ? Quarantine.FIRST_TERM_MILLIS : 0;
    for (Hold hold : holds) {
      boolean isInTerm = servingMillis < Math.max(leastTermMillis, hold.termMillis());
      if (isInTerm && hold.isForWorkflow()) {
        workflows.add(hold.request().workflow());
      } else if (isInTerm) {
        names.add(hold.request().requestId());
      }
    }
    admission.refuse(
        call ->
            (!names.isEmpty() && names.contains(nameOf(call)))
                || (!workflows.isEmpty() && workflows.contains(workflowOf.apply(call.call()))));
  }

  private static String nameOf(Submission.Call call) {
    if (call.isRead()) {
      return CallBytes.nameOfRead(call.call());
    }
    return InternalCall.isInternal(call.call())
        ? InternalCall.stableName(call.requestId())
        : CallBytes.nameOfCall(call.requestId());
  }
}
