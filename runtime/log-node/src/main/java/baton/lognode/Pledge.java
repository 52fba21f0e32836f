package baton.lognode;

import static baton.server.kafka.status.PledgeStatus.AS_BEFORE;
import static baton.server.kafka.status.PledgeStatus.NOBODY;

import baton.server.kafka.status.NodeStatus;
import baton.server.kafka.status.PledgeStatus;
import baton.server.kafka.status.PledgeStatus.Receipt;
import baton.server.kafka.status.RaftPosition;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * One of three nodes' pledge to a peer, the holder, that its controller will ignore the third node.
 * Then every majority that this node is part of includes the holder, which so knows all that this
 * node's disk could forget, and can vouch for it at a restart ({@link HeldPledge}).
 *
 * <p>The rule is that a controller listens to one peer only while the other is known not to hold
 * its pledge. Nothing here is kept on a disk, which may be old, and nothing depends on a clock.
 *
 * <p>A <em>tentative</em> pledge binds nobody: the first message from the third node breaks it. But
 * a run that dies before that has behaved as if it had ignored that node. If the next run can show
 * this, by the {@link PledgeMarker}, the holder takes the pledge for a binding one.
 *
 * @param serial tells a receipt for the present {@code holder} from a late one
 * @param ignored the nodes whose messages the controller must drop
 * @param mark that of the {@link RejoinCheck} with which this node started
 */
record Pledge(int self, long serial, int holder, Set<Integer> ignored, RaftPosition mark) {
  static final int NODE_COUNT = 3;

  /** A starting node cannot know what it has pledged, so it ignores both until they have said. */
  static Pledge atStart(int self, long serial) {
    Set<Integer> others = Set.of((self + 1) % NODE_COUNT, (self + 2) % NODE_COUNT);
    return new Pledge(self, serial, AS_BEFORE, others, RaftPosition.NONE);
  }

  /** The serial with which a run starts if the last one has kept that tentative pledge. */
  static long serialAfterKept(long tentativeSerial) {
    return ~tentativeSerial;
  }

  /** The node that is neither this one nor that peer. */
  int besides(int peer) {
    return NODE_COUNT - self - peer;
  }

  /** Whether that starting node can do without hearing the third, given that peer's status. */
  static boolean isHeld(int giver, NodeStatus peer) {
    return peer.pledge().filter(theirs -> theirs.receiptFor(giver).held()).isPresent();
  }

  /** The node has heard every other, and asks for any pledge back. */
  Pledge admitted(RaftPosition newMark, long newSerial) {
    return new Pledge(self, newSerial, NOBODY, ignored, newMark);
  }

  /** The node has heard only the peer that vouches for it, so its pledge goes on. */
  Pledge admittedBy(int peer, RaftPosition newMark, long newSerial) {
    return new Pledge(self, newSerial, peer, Set.of(besides(peer)), newMark);
  }

  /** The operator's word replaces that of the peers. */
  Pledge trusted(long newSerial) {
    return new Pledge(self, newSerial, NOBODY, Set.of(), mark);
  }

  /** A node that is still behind cannot tell the holder how far it once had come. */
  boolean canBeGivenTo(int peer, RaftPosition own) {
    return (holder == NOBODY || isTentative()) && !ignored.contains(peer) && own.reaches(mark);
  }

  boolean isTentative() {
    return holder < AS_BEFORE;
  }

  /** The marker must be set, and the controller watched, before anybody is told. */
  Pledge givenTentativelyTo(int peer, long newSerial) {
    return new Pledge(self, newSerial, PledgeStatus.tentativelyTo(peer), ignored, mark);
  }

  /** The controller must ignore the third node before anybody is told. */
  Pledge givenTo(int peer, long newSerial) {
    return new Pledge(self, newSerial, peer, Set.of(besides(peer)), mark);
  }

  /** If this node and the third were both behind, they could outvote the holder. */
  boolean canBeRecalled(RaftPosition own, RaftPosition third) {
    return holder >= 0 && (own.reaches(mark) || third.reaches(mark));
  }

  /**
   * The mark comes down if none of the three is there any more, as when the holder has lost its
   * disk. Nobody could ever reach it, and a fresh start of this node would take the lower one too.
   */
  Pledge loweredTo(List<RaftPosition> all) {
    RaftPosition furthest = Collections.max(all);
    return furthest.reaches(mark) ? this : new Pledge(self, serial, holder, ignored, furthest);
  }

  /** The third node stays ignored until the holder has answered. */
  Pledge recalled(long newSerial) {
    return new Pledge(self, newSerial, NOBODY, ignored, mark);
  }

  Pledge heard(int peer, NodeStatus status) {
    Receipt release = new Receipt(serial, false);
    if (peer == holder
        || status.pledge().filter(theirs -> theirs.receiptFor(self).equals(release)).isEmpty()) {
      return this;
    }
    Set<Integer> fewer = new HashSet<>(ignored);
    fewer.remove(besides(peer));
    return new Pledge(self, serial, holder, Set.copyOf(fewer), mark);
  }
}
