package baton.lognode;

import baton.server.kafka.status.NodeStatus;
import baton.server.kafka.status.PledgeStatus;
import baton.server.kafka.status.PledgeStatus.Receipt;
import baton.server.kafka.status.RaftPosition;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * What a node has made of one peer's {@link Pledge}. It holds the pledge once its own controller's
 * log has all that the peer may have decided with the third node. From then on nothing is decided
 * without this node, so it vouches for that peer, whatever disk that comes back on.
 *
 * @param due how far the peer had come when it was first heard to give the pledge
 * @param isHeldIfKept whether the pledge is tentative, and would otherwise be held
 */
record HeldPledge(Receipt receipt, RaftPosition due, boolean isHeldIfKept) {
  static final HeldPledge NONE = new HeldPledge(Receipt.NONE, RaftPosition.NONE, false);

  /**
   * Takes the peer's statuses in the order in which it gave them.
   *
   * @param own empty unless this node's controller runs, and has made up for any old disk
   */
  HeldPledge heard(int self, NodeStatus peer, Optional<RaftPosition> own) {
    if (peer.pledge().isEmpty()) {
      return NONE;
    }
    PledgeStatus theirs = peer.pledge().get();
    if (!theirs.isGivenTo(self)) {
      boolean wasKept = isHeldIfKept && theirs.serial() == Pledge.serialAfterKept(receipt.serial());
      boolean held = (receipt.held() || wasKept) && theirs.holder() == PledgeStatus.AS_BEFORE;
      return new HeldPledge(new Receipt(theirs.serial(), held), RaftPosition.NONE, false);
    }
    RaftPosition needed = theirs.serial() == receipt.serial() ? due : reachOf(peer);
    boolean hasAll = own.filter(position -> position.reaches(needed)).isPresent();
    return theirs.holder() == self
        ? new HeldPledge(new Receipt(theirs.serial(), receipt.held() || hasAll), needed, false)
        : new HeldPledge(new Receipt(theirs.serial(), false), needed, hasAll);
  }

  /** A vote can be forgotten too, so every election that the peer knows of must be over. */
  private static RaftPosition reachOf(NodeStatus peer) {
    return Collections.max(List.of(peer.position(), new RaftPosition(peer.election().epoch(), 0)));
  }
}
