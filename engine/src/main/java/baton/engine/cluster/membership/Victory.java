package baton.engine.cluster.membership;

import baton.engine.cluster.control.History;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.port.Member;
import java.util.List;

/** A claim has counted. The history ends with it, and nobody else can add to it. */
public sealed interface Victory {
  History history();

  /** By an outsider, who must first find out who is alive. One that has served is in a hurry. */
  record Cold(History history, boolean hasServed) implements Victory {}

  /** By a member, who goes on with the others, itself first, less those that failed. */
  record Failover(History history, List<Member> survivors) implements Victory {}

  /** By a member of a generation that drained for a planned change. */
  record Planned(History history, Roster plan) implements Victory {}
}
