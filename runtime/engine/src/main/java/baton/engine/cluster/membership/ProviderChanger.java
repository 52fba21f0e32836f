package baton.engine.cluster.membership;

import baton.engine.cluster.control.Roster;
import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.Provider;
import baton.engine.cluster.settings.MembershipSettings;
import baton.engine.cluster.support.Periodic;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.PeerMessage;
import baton.engine.cluster.wire.PeerSender;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Carries operators' changes of {@link Provider}s, one at a time. It keeps asking the current
 * leader until a later generation serves with the change. This worker's own may have ended without
 * its knowledge, so that one proves nothing.
 */
public final class ProviderChanger {
  private static final long TIMEOUT_MILLIS = 20_000;
  private static final int MAX_WAITING = 16;

  /** The roster is logged again with each snapshot, so it must stay small. */
  private static final int MAX_PROVIDERS = 256;

  private static final long UNASKED = Long.MAX_VALUE;

  private record Change(
      String key, List<Provider> next, long giveUpAt, Consumer<Optional<String>> callback) {}

  private final WorkerClock clock;
  private final PeerSender peerSender;
  private final Periodic reminder;
  private final Queue<Change> changes = new ArrayDeque<>();

  /** The generation in which the first change was first asked for. */
  private long askedIn = UNASKED;

  public ProviderChanger(WorkerClock clock, PeerSender peerSender) {
    this.clock = clock;
    this.peerSender = peerSender;
    reminder = new Periodic(clock);
  }

  /**
   * @param next the provider that is to have the key, or none
   * @param callback gets nothing once that is in force, and otherwise a sentence for the operator
   */
  public void change(String key, List<Provider> next, Consumer<Optional<String>> callback) {
    if (changes.size() == MAX_WAITING) {
      callback.accept(Optional.of("This worker is making too many changes already."));
    } else {
      changes.add(new Change(key, next, clock.now() + TIMEOUT_MILLIS, callback));
    }
  }

  /** {@code serving} is the roster under which this worker serves, if it does. */
  public void tick(Optional<Roster> serving, MembershipSettings settings) {
    if (!(changes.peek() instanceof Change change)) {
      return;
    } else if (clock.now() >= change.giveUpAt) {
      finish(Optional.of("The change has not been made yet, and may still be. Ask for it again."));
    } else {
      serving.ifPresent(roster -> advance(change, roster, settings));
    }
  }

  private void advance(Change change, Roster roster, MembershipSettings settings) {
    if (roster.version() < ClusterVersion.V0_4_0) {
      finish(Optional.of("Finish the upgrade with `baton raise-version` first."));
    } else if (roster.generation() > askedIn
        && roster.providersWith(change.key).equals(change.next)) {
      finish(Optional.empty());
    } else if (roster.withProviders(change.key, change.next).providers().size() > MAX_PROVIDERS) {
      finish(Optional.of("A cluster has at most " + MAX_PROVIDERS + " receivers and webhooks."));
    } else if (reminder.isDue(settings.heartbeatMillis())) {
      askedIn = Math.min(askedIn, roster.generation());
      peerSender.send(
          roster.member(BroadcastTree.LEADER),
          new PeerMessage.ChangeProvider(roster.generation(), change.key, change.next));
    }
  }

  private void finish(Optional<String> problem) {
    askedIn = UNASKED;
    changes.remove().callback.accept(problem);
  }
}
