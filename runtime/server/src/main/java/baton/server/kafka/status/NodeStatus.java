package baton.server.kafka.status;

import java.util.Optional;

/**
 * What a log node says about itself.
 *
 * @param clusterId empty if its disk is
 * @param running whether Kafka has been started on it
 * @param voting false from the loss of its disk until it has a vote again
 * @param serving whether it votes, and its broker takes requests
 * @param pledge empty in a log of more than three nodes
 */
public record NodeStatus(
    String clusterId,
    RaftPosition position,
    Election election,
    boolean running,
    boolean voting,
    boolean serving,
    LogNodeHealth health,
    Holdings holdings,
    Optional<PledgeStatus> pledge,
    QuorumView quorum) {
  public NodeStatus(
      String clusterId,
      RaftPosition position,
      Election election,
      boolean running,
      boolean voting,
      boolean serving,
      LogNodeHealth health,
      Holdings holdings) {
    this(
        clusterId,
        position,
        election,
        running,
        voting,
        serving,
        health,
        holdings,
        Optional.empty(),
        QuorumView.UNKNOWN);
  }

  public NodeStatus withVote(boolean hasVote, RaftPosition at) {
    return new NodeStatus(
        clusterId, at, election, running, hasVote, serving, health, holdings, pledge, quorum);
  }

  public NodeStatus with(Holdings other) {
    return new NodeStatus(
        clusterId, position, election, running, voting, serving, health, other, pledge, quorum);
  }

  public NodeStatus stopped() {
    return new NodeStatus(
        clusterId, position, election, false, voting, serving, health, holdings, pledge, quorum);
  }

  /**
   * What a node with a certificate tells a caller that has shown none: whether it runs, and enough
   * of its pledge for a peer to see when to ask over TLS. It has no ID, address or position.
   */
  NodeStatus forAnyone() {
    return new NodeStatus(
        "",
        RaftPosition.NONE,
        Election.WITHHELD,
        running,
        voting,
        serving,
        LogNodeHealth.ABSENT,
        Holdings.NONE,
        pledge,
        QuorumView.UNKNOWN);
  }

  /** False of what is {@linkplain #forAnyone for anyone}, which must not pass for an empty disk. */
  public boolean isWhole() {
    return !election.equals(Election.WITHHELD);
  }

  /** The latest that the node knows of. The leader is -1 if it knows of none. */
  public record Election(int epoch, int leader) {
    public static final Election NONE = new Election(0, -1);
    private static final Election WITHHELD = new Election(-1, -1);
  }
}
