package baton.lognode;

import baton.server.kafka.status.NodeStatus;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the operator what to do once most nodes have lost their disks, and with them their votes.
 * Kafka would go on trying to elect a controller for ever, in silence.
 */
final class LostMajority {
  static final int POLL_MILLIS = 2_000;
  static final String ADVICE =
      "Most log nodes have lost their disks. If those are gone for good, leave them running on"
          + " their empty folders, and restart the one that has its disk after `baton trust-disk`.";

  private static final Logger LOG = LoggerFactory.getLogger(LogNode.class);
  private static final int POLLS_BETWEEN_REMINDERS = 5;

  private final Peers peers;
  private int lostPolls;

  LostMajority(Peers peers) {
    this.peers = peers;
  }

  /** One look is too little, since new disks take a moment to get their votes. */
  void poll() throws IOException {
    List<Optional<NodeStatus>> nodes = peers.askAll(POLL_MILLIS);
    List<NodeStatus> heard = nodes.stream().flatMap(Optional::stream).toList();
    List<NodeStatus> counted =
        heard.size() == nodes.size() ? RejoinCheck.withListedVotes(heard) : heard;
    long lostCount = counted.stream().filter(n -> !n.voting()).count();
    lostPolls = 2 * lostCount >= nodes.size() ? lostPolls + 1 : 0;
    if (lostPolls % POLLS_BETWEEN_REMINDERS == 2) {
      OptionalInt chosen =
          heard.size() == nodes.size() ? RejoinCheck.soleVoterAmong(heard) : OptionalInt.empty();
      LOG.warn(
          "{}{}",
          ADVICE,
          chosen.isPresent()
              ? " That is the node at " + peers.addressOf(chosen.getAsInt()) + "."
              : "");
    }
  }
}
