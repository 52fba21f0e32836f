package baton.engine.cluster.health;

import baton.engine.cluster.control.Roster;
import baton.engine.cluster.layout.BroadcastTree;
import baton.engine.cluster.wire.PeerMessage;
import baton.engine.cluster.wire.PeerSender;
import java.util.BitSet;
import java.util.function.BooleanSupplier;

/**
 * Finds out for the leader whether a worker has the only copy of some partition, as it has for a
 * while after a failover. Without that worker, everybody would wait for a restore from the log.
 */
public final class StandbyCoverage {
  private final PeerSender peerSender;
  private final Roster roster;
  private final BooleanSupplier haveOwnersState;

  /** The partitions whose standbys have said that they lack them. */
  private final BitSet lacking = new BitSet();

  public StandbyCoverage(PeerSender peerSender, Roster roster, BooleanSupplier haveOwnersState) {
    this.peerSender = peerSender;
    this.roster = roster;
    this.haveOwnersState = haveOwnersState;
  }

  public void told(PeerMessage.OnDisk answer) {
    BitSet missing = (BitSet) roster.assignments().get(answer.from()).standby().clone();
    lacking.andNot(missing);
    missing.andNot(answer.partitions());
    lacking.or(missing);
  }

  void askAbout(int worker) {
    roster.assignments().stream()
        .filter(each -> each.standby().intersects(ownedBy(worker)))
        .forEach(
            each ->
                peerSender.send(
                    each.member(),
                    new PeerMessage.DiskQuery(roster.generation(), BroadcastTree.LEADER)));
  }

  boolean hasOnlyCopy(int worker) {
    return haveOwnersState.getAsBoolean() && lacking.intersects(ownedBy(worker));
  }

  private BitSet ownedBy(int worker) {
    return roster.assignments().get(worker).owned();
  }
}
