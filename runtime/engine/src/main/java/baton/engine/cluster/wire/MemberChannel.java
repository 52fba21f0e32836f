package baton.engine.cluster.wire;

import baton.engine.cluster.control.Roster;
import baton.engine.cluster.layout.BroadcastTree;
import java.util.List;

/**
 * How the parts of one member of a generation reach the others. A message is never handled during
 * the call that sends it, even if it is for this worker.
 */
public interface MemberChannel {
  Roster roster();

  BroadcastTree tree();

  int self();

  List<Integer> children();

  /** May be to this worker. */
  void send(int worker, Message message);

  /** To the parent, or from the root to the leader's own part. */
  void sendUp(Message.Upward message);
}
