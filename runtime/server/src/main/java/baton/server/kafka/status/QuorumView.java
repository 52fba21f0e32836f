package baton.server.kafka.status;

import baton.server.net.Address;
import java.util.List;
import java.util.Map;

/**
 * What a log node knows of the nodes that elect Kafka's controller, and of its own place among
 * them.
 *
 * @param directory the ID that its disk got when it was formatted. A vote belongs to that ID.
 * @param voters the directory of each node that has a vote, by this node's controller log
 * @param mark how far that log must come before it has all that this disk may have forgotten
 * @param addresses where it looks for each node, and where it is itself
 */
public record QuorumView(
    String directory,
    Map<Integer, String> voters,
    RaftPosition mark,
    List<Address> addresses,
    ControllerHistory history) {
  /** A node of 0.2.1 says none of this. */
  public static final QuorumView UNKNOWN =
      new QuorumView("", Map.of(), RaftPosition.NONE, List.of(), ControllerHistory.NONE);

  /** Whether it looks for that node at another address than this. */
  public boolean misplaces(int node, Address address) {
    return node < addresses.size() && !addresses.get(node).equals(address);
  }
}
