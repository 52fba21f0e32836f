package baton.engine.cluster.quarantine;

import baton.engine.cluster.control.ControlLogWriter;
import baton.engine.cluster.control.Quarantine;
import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.port.Crash;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.wire.MemberChannel;
import baton.engine.cluster.wire.Message;
import java.util.List;

/**
 * The leader's part in quarantining requests that crash workers. It applies crash reports and
 * releases to the {@link Quarantine}, logs each change, and then tells every member.
 */
public final class QuarantineCoordinator {
  private final Telemetry telemetry;
  private final MemberChannel channel;
  private final ControlLogWriter controlLog;
  private Quarantine latest;
  private int uncommittedChanges;
  private Runnable whenCommitted;

  public QuarantineCoordinator(
      Telemetry telemetry, MemberChannel channel, ControlLogWriter controlLog, Quarantine logged) {
    this.telemetry = telemetry;
    this.channel = channel;
    this.controlLog = controlLog;
    latest = logged;
    if (!logged.requests().isEmpty()) {
      announce(logged);
    }
  }

  /** The last that was recorded, though it may not be committed yet. */
  public Quarantine latest() {
    return latest;
  }

  public void crashed(Crash crash) {
    telemetry.notice(
        LifecycleEvent.SUSPECTED_REQUEST,
        "a crash in generation %d found %s running"
            .formatted(
                crash.generation(),
                crash.suspects().stream().map(QuarantineCoordinator::describe).toList()));
    record(latest.after(crash, channel.roster().generation()));
  }

  /** {@code millis} is how long this generation has run batches. */
  public void tick(long millis) {
    if (millis >= Quarantine.MEMORY_MILLIS) {
      record(latest.afterRunningFor(millis));
    }
  }

  public void release(String requestId) {
    record(latest.without(requestId, channel.roster().generation()));
  }

  /** Runs the action once every change so far has been committed and announced. */
  public void onceCommitted(Runnable action) {
    if (uncommittedChanges == 0) {
      action.run();
    } else {
      whenCommitted = action;
    }
  }

  private void record(Quarantine next) {
    if (!next.equals(latest)) {
      Quarantine before = latest;
      latest = next;
      uncommittedChanges++;
      controlLog.record(List.of(next), () -> committed(before, next));
    }
  }

  private void committed(Quarantine before, Quarantine after) {
    noticeEach(LifecycleEvent.QUARANTINED, after, before);
    noticeEach(LifecycleEvent.RELEASED, before, after);
    announce(after);
    if (--uncommittedChanges == 0 && whenCommitted != null) {
      Runnable action = whenCommitted;
      whenCommitted = null;
      action.run();
    }
  }

  private void noticeEach(LifecycleEvent notice, Quarantine in, Quarantine notIn) {
    in.requests().stream()
        .filter(request -> !notIn.holds(request.requestId()))
        .forEach(request -> telemetry.notice(notice, describe(request)));
  }

  private void announce(Quarantine committed) {
    channel.send(BroadcastTree.LEADER, new Message.Quarantined(committed.holds()));
  }

  private static String describe(Crash.Suspect request) {
    return "request " + request.requestId() + " of " + request.workflow();
  }
}
