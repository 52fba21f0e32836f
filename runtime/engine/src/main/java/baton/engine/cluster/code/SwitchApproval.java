package baton.engine.cluster.code;

import baton.engine.cluster.control.Snapshot;
import baton.engine.cluster.support.Periodic;
import baton.engine.cluster.support.Timeouts;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.PeerMessage;
import baton.engine.cluster.wire.PeerMessage.SearchReport.Finding;
import baton.engine.cluster.wire.PeerSender;
import java.util.function.Consumer;

/**
 * Decides, on the leader, whether the code may change at a snapshot. If the deploy needs a {@link
 * StateSearch}, the worker that reviewed it must say so, since only that one has seen the whole
 * state. Its silence counts as a no.
 */
public final class SwitchApproval {
  private final WorkerClock clock;
  private final PeerSender peerSender;
  private final String reviewerAddress;
  private final PeerMessage.Deploy request;
  private final Periodic reminder;

  /** Null unless an answer is awaited. */
  private PeerMessage.FinishSearch question;

  private Consumer<Boolean> decided;
  private Timeouts timeouts;
  private long heardAt;

  public SwitchApproval(
      WorkerClock clock,
      PeerSender peerSender,
      String reviewerAddress,
      PeerMessage.Deploy request) {
    this.clock = clock;
    this.peerSender = peerSender;
    this.reviewerAddress = reviewerAddress;
    this.request = request;
    reminder = new Periodic(clock);
  }

  /** Calls back once, with whether the switch may happen. */
  public void ask(Snapshot last, Timeouts timeouts, Consumer<Boolean> decided) {
    if (!request.needsSearch()) {
      decided.accept(true);
      return;
    }
    this.timeouts = timeouts;
    this.decided = decided;
    question = new PeerMessage.FinishSearch(request.code().hash(), last);
    heardAt = clock.now();
    tick();
  }

  public void tick() {
    if (question == null) {
      return;
    } else if (clock.now() - heardAt > timeouts.silenceMillis()) {
      decide(false);
    } else if (reminder.isDue(timeouts.heartbeatMillis())) {
      peerSender.send(reviewerAddress, question);
    }
  }

  public void told(PeerMessage.SearchReport report) {
    if (question != null
        && question.codeHash().equals(report.codeHash())
        && question.snapshot().number() == report.snapshotNumber()) {
      heardAt = clock.now();
      if (report.finding() != Finding.SEARCHING) {
        decide(report.finding() == Finding.PASSED);
      }
    }
  }

  private void decide(boolean isAllowed) {
    question = null;
    decided.accept(isAllowed);
  }
}
