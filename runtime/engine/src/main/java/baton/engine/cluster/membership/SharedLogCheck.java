package baton.engine.cluster.membership;

import baton.engine.cluster.control.ControlRecord;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.ClusterVersion;
import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Streams;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.wire.PeerMessage;
import baton.engine.cluster.wire.PeerSender;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Keeps the workers of a copy of the log apart from those of the original, though they have the
 * same keys and know each other's addresses. A worker believes that another leads, or lets it join,
 * only on the word of its own log. A message whose check fails to read is dropped, and comes again.
 */
public final class SharedLogCheck {
  private static final int MAX_KNOWN_PROCESSES = 4_096;

  /** The checks share their threads with all other jobs. */
  private static final int MAX_CHECKS_AT_ONCE = 32;

  private final ClusterMember self;
  private final Telemetry telemetry;
  private final Jobs jobs;
  private final Log log;
  private final PeerSender peerSender;

  /** The processes that are known to use this log, oldest first. */
  private final SequencedSet<ClusterMember> known = new LinkedHashSet<>();

  private final Set<ClusterMember> beingChecked = new HashSet<>();

  public SharedLogCheck(
      ClusterMember self, Telemetry telemetry, Jobs jobs, Log log, PeerSender peerSender) {
    this.self = self;
    this.telemetry = telemetry;
    this.jobs = jobs;
    this.log = log;
    this.peerSender = peerSender;
  }

  /**
   * The members of a roster in this log need no proof. If this is the copy, the original's do not
   * ask to join, since their log lacks its claims.
   */
  public void heardOf(Roster roster) {
    roster.members().forEach(this::remember);
  }

  /** Runs that if this worker's log has that leader's claim. */
  public void ifClaimed(long generation, ClusterMember leader, Runnable follow) {
    if (generation >= 0) {
      check(
          leader,
          () -> {
            byte[] bytes = log.read(Streams.CONTROL, new long[] {generation}).getFirst();
            return ControlRecord.from(new Log.Entry(generation, bytes))
                    instanceof ControlRecord.Claim claim
                && claim.claimant().equals(leader);
          },
          isClaimed -> {
            if (isClaimed) {
              follow.run();
            }
          });
    }
  }

  /**
   * Runs that if the joiner uses this log. One of another log is told that nobody here leads it, so
   * it claims its own. A release that knows of no proof is believed, while it may still join.
   */
  public void ifProven(PeerMessage.Join join, Runnable admit) {
    ClusterMember joiner = join.candidate().member();
    if (known.contains(joiner) || joiner.newestVersion() < ClusterVersion.V0_4_1) {
      admit.run();
    } else if (join.proofEnd() > JoinProof.NONE) {
      check(
          joiner,
          () -> new JoinProof(joiner, self).endsAt(join.proofEnd(), log),
          isProven -> {
            if (isProven) {
              remember(joiner);
              admit.run();
            } else {
              telemetry.notice(
                  LifecycleEvent.IDENTITY_IN_USE,
                  "%s at %s may not join, since it uses another copy of this cluster's log"
                      .formatted(joiner.name(), joiner.address()));
              peerSender.send(joiner, new PeerMessage.NotLeading(join.generation()));
            }
          });
    }
  }

  private void check(ClusterMember other, Supplier<Boolean> read, Consumer<Boolean> done) {
    if (beingChecked.size() < MAX_CHECKS_AT_ONCE && beingChecked.add(other)) {
      jobs.attempt(
          read,
          verdict -> {
            beingChecked.remove(other);
            done.accept(verdict);
          },
          () -> beingChecked.remove(other));
    }
  }

  private void remember(ClusterMember process) {
    known.addLast(process);
    if (known.size() > MAX_KNOWN_PROCESSES) {
      known.removeFirst();
    }
  }
}
