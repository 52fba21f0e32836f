package baton.server.kafka.status;

import java.util.Map;
import java.util.Set;

/**
 * What one of three log nodes has pledged, and what it holds of the others. A node that gives a
 * peer its pledge decides nothing with the third node until that peer has given the pledge back.
 *
 * @param serial is drawn anew at each start of the node, and whenever {@code holder} changes
 * @param holder the node that has this node's pledge, one of the constants, or {@link
 *     #tentativelyTo} a node
 * @param missing the nodes that this one takes for down
 * @param receipts for each peer, what this node has made of the last that it heard from it
 */
public record PledgeStatus(
    long serial, int holder, Set<Integer> missing, Map<Integer, Receipt> receipts) {
  /** The node has pledged nothing, or asks to have its pledge back. */
  public static final int NOBODY = -1;

  /** The node is starting. Whatever it pledged before it stopped still binds it. */
  public static final int AS_BEFORE = -2;

  /** Stands for the holder of a pledge that may be broken. 0.3.0 takes it for {@link #NOBODY}. */
  public static int tentativelyTo(int node) {
    return AS_BEFORE - 1 - node;
  }

  /**
   * @param held whether that peer's pledge is relied on
   */
  public record Receipt(long serial, boolean held) {
    public static final Receipt NONE = new Receipt(0, false);
  }

  /** Tentatively or not. */
  public boolean isGivenTo(int node) {
    return holder == node || holder == tentativelyTo(node);
  }

  public Receipt receiptFor(int node) {
    return receipts.getOrDefault(node, Receipt.NONE);
  }
}
