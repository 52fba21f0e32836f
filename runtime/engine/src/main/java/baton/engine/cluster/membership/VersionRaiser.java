package baton.engine.cluster.membership;

import baton.engine.cluster.control.Roster;
import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.settings.MembershipSettings;
import baton.engine.cluster.support.Periodic;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.PeerMessage;
import baton.engine.cluster.wire.PeerSender;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Carries an operator's request to raise the cluster version. It keeps asking the current leader
 * until a generation serves at that version, and so survives changes of generation.
 */
public final class VersionRaiser {
  private static final long TIMEOUT_MILLIS = 20_000;
  private static final int MAX_CALLERS = 16;

  /** The message is a sentence for the operator. */
  public record Result(boolean isDone, String message) {}

  private final WorkerClock clock;
  private final PeerSender peerSender;
  private final Periodic reminder;
  private final List<Consumer<Result>> callbacks = new ArrayList<>();
  private long giveUpAt;

  public VersionRaiser(WorkerClock clock, PeerSender peerSender) {
    this.clock = clock;
    this.peerSender = peerSender;
    reminder = new Periodic(clock);
  }

  public void raise(Consumer<Result> callback) {
    if (callbacks.size() == MAX_CALLERS) {
      callback.accept(new Result(false, "This worker is raising the cluster version already."));
      return;
    }
    callbacks.add(callback);
    giveUpAt = clock.now() + TIMEOUT_MILLIS;
  }

  /** {@code serving} is the roster under which this worker serves, if it does. */
  public void tick(Optional<Roster> serving, MembershipSettings settings) {
    if (callbacks.isEmpty()) {
      return;
    }
    serving.ifPresent(roster -> advance(roster, settings));
    if (clock.now() >= giveUpAt) {
      finish(false, "The cluster version has not risen yet, and may still. See `baton status`.");
    }
  }

  private void advance(Roster roster, MembershipSettings settings) {
    Optional<String> obstacle = roster.obstacleToRise(settings.expectedWorkers());
    if (roster.version() == roster.newestVersion()) {
      finish(
          true,
          "The cluster version is " + roster.version() + ", the newest that its workers support.");
    } else if (obstacle.isPresent()) {
      finish(false, obstacle.get());
    } else if (reminder.isDue(settings.heartbeatMillis())) {
      peerSender.send(
          roster.member(BroadcastTree.LEADER), new PeerMessage.RaiseVersion(roster.generation()));
    }
  }

  private void finish(boolean isDone, String message) {
    callbacks.forEach(callback -> callback.accept(new Result(isDone, message)));
    callbacks.clear();
  }
}
